#include "cli/command.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace tidemark::cli {
namespace {

template <typename T>
Status discard_value(const Result<T>& result) {
  RETURN_IF_ERROR(result);
  return {};
}

template <typename T>
T parse_validated_value(const std::string& text, Result<T> (*parse)(std::string_view)) {
  if (text.empty()) return {};
  const Result<T> value = parse(text);
  TIDEMARK_CHECK(value.has_value(), "value={} does not match its parameter's type", text);
  return *value;
}

}  // namespace

Status validate_value(const Parameter& parameter, const std::string& value) {
  if (!parameter.choices.empty() && std::ranges::count(parameter.choices, value) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "expected {}, got {:?}", fmt::join(parameter.choices, " or "),
                      value);
  }
  if (value.empty()) return make_error(ErrorCode::kInvalidArgument, "the value is empty");
  switch (parameter.type) {
    case ValueType::kName:
      return validate_name("object", value);
    case ValueType::kCount:
      return discard_value(parse_count(value));
    case ValueType::kSize:
      return discard_value(parse_size(value));
    case ValueType::kRate:
      return discard_value(parse_rate(value));
    case ValueType::kDuration:
      return discard_value(parse_duration(value));
    default:
      return {};
  }
}

std::vector<std::string> Arguments::get_list(const std::string& name) const {
  if (is_given(name)) return values_.at(name);
  if (defaults_.contains(name)) return {defaults_.at(name)};
  return {};
}

std::string Arguments::get_text(const std::string& name) const {
  const std::vector<std::string> values = get_list(name);
  return values.empty() ? "" : values.front();
}

uint64_t Arguments::get_count(const std::string& name) const {
  return parse_validated_value(get_text(name), parse_count);
}
uint64_t Arguments::get_size(const std::string& name) const {
  return parse_validated_value(get_text(name), parse_size);
}
uint64_t Arguments::get_rate(const std::string& name) const {
  return parse_validated_value(get_text(name), parse_rate);
}
Duration Arguments::get_duration(const std::string& name) const {
  return parse_validated_value(get_text(name), parse_duration);
}

std::vector<Parameter> list_parameters(const Command& command) {
  std::vector<Parameter> parameters = command.parameters;
  parameters.push_back({"--json", ValueType::kFlag, "Print the result, or the error, as one JSON object"});
  parameters.push_back({"--help", ValueType::kFlag, "Print this help"});
  return parameters;
}

}  // namespace tidemark::cli
