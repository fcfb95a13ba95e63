#include "control/admin/admin_request.h"

#include <sstream>

#include "base/units.h"

namespace tidemark {
namespace {

// The list is stored in the group's specification, which every host receives.
constexpr size_t kMaximumCallerProcessesBytes = 16 * kKibibyte;

bool has_expected_type(const Json& value, const ArgumentSpec& spec) {
  if (!spec.is_list) return value.is_string();
  return value.is_array() && std::ranges::all_of(value, [](const Json& element) { return element.is_string(); });
}

bool exceeds_depth(const Json& value, int maximum_depth) {
  return value.is_structured() && std::ranges::any_of(value, [maximum_depth](const Json& element) {
           return maximum_depth == 0 || exceeds_depth(element, maximum_depth - 1);
         });
}

}  // namespace

std::map<std::string, ArgumentSpec> list_argument_specs(const AdminOperation& operation) {
  std::map<std::string, ArgumentSpec> specs;
  const std::string_view path = operation.http_path;
  for (size_t start = path.find('{'); start != std::string_view::npos; start = path.find('{', start + 1)) {
    specs[std::string(path.substr(start + 1, path.find('}', start) - start - 1))] = {};
  }
  std::istringstream words{std::string(operation.arguments)};
  for (std::string word; words >> word;) {
    specs[word.substr(0, word.find_first_of("[?!"))] = {.is_optional = word.ends_with('?') || word.ends_with('!'),
                                                        .is_list = word.contains("[]"),
                                                        .is_flag = word.ends_with('!')};
  }
  return specs;
}

std::optional<std::string> AdminRequest::find_argument(const std::string& name) const {
  const auto value = arguments.find(name);
  if (value == arguments.end() || !value->is_string()) return std::nullopt;
  return value->get<std::string>();
}

std::vector<std::string> AdminRequest::get_list_argument(const std::string& name) const {
  return arguments.value(name, std::vector<std::string>());
}

void add_operation_id(const AdminOperation& operation, Json& arguments, uint64_t operation_id) {
  if (operation.arguments.contains(kOperationIdArgument))
    arguments.emplace(kOperationIdArgument, std::to_string(operation_id));
}

Result<const AdminOperation*> validate_admin_request(const AdminRequest& request) {
  const AdminOperation* operation = find_admin_operation(request.operation);
  if (operation == nullptr) return make_error(ErrorCode::kNotFound, "unknown operation={:?}", request.operation);
  if (!request.arguments.is_object()) return make_error(ErrorCode::kInvalidArgument, "arguments must be a JSON object");
  const std::map<std::string, ArgumentSpec> specs = list_argument_specs(*operation);
  for (const auto& [name, value] : request.arguments.items()) {
    const auto spec = specs.find(name);
    if (spec == specs.end()) {
      return make_error(ErrorCode::kInvalidArgument, "operation={} has no argument={:?}", operation->name, name);
    }
    if (!has_expected_type(value, spec->second)) {
      return make_error(ErrorCode::kInvalidArgument, "argument={} must be {}", name,
                        spec->second.is_list ? "an array of strings" : "a string");
    }
    if (spec->second.is_flag && value != "true" && value != "false") {
      return make_error(ErrorCode::kInvalidArgument, "argument={} must be true or false, got {:?}", name,
                        value.get<std::string>());
    }
  }
  for (const auto& [name, spec] : specs) {
    if (!spec.is_optional && !request.arguments.contains(name)) {
      return make_error(ErrorCode::kInvalidArgument, "operation={} requires argument={}", operation->name, name);
    }
  }
  if (const auto group = request.find_argument("group")) RETURN_IF_ERROR(validate_name("group", *group));
  if (const auto operation_id = request.find_argument(kOperationIdArgument))
    RETURN_IF_ERROR(parse_count(*operation_id));
  if (const auto site = request.find_argument("site"); site && *site != "source" && *site != "recovery") {
    return make_error(ErrorCode::kInvalidArgument, "site={:?} is neither source nor recovery", *site);
  }
  if (serialize_json(request.get_list_argument(kCallerProcessesArgument)).size() > kMaximumCallerProcessesBytes) {
    return make_error(ErrorCode::kInvalidArgument, "argument={} exceeds limit_bytes={}", kCallerProcessesArgument,
                      kMaximumCallerProcessesBytes);
  }
  return operation;
}

std::string serialize_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Result<Json> parse_json_object(std::string_view text) {
  // Copying and serializing recurse, unlike parsing and destruction. With a callback, parsing takes quadratic time.
  constexpr int kMaximumDepth = 32;
  Json value = Json::parse(text, nullptr, false);
  if (!value.is_object() || exceeds_depth(value, kMaximumDepth)) {
    return make_error(ErrorCode::kInvalidArgument, "expected a JSON object nested at most {} levels deep",
                      kMaximumDepth);
  }
  return value;
}

}  // namespace tidemark
