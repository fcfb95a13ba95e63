#include "config/table_reader.h"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/units.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumFileBytes = 4 * kMebibyte;
constexpr size_t kMaximumReportedErrorCount = 10;

Result<std::string> read_configuration_text(const std::string& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string text(kMaximumFileBytes + 1, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!stream.is_open() || stream.bad()) {
    const int error_number = errno;
    return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                      "cannot read the configuration file {}: {}", path, std::strerror(error_number));
  }
  text.resize(stream.gcount());
  if (text.size() > kMaximumFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{}: a configuration file is limited to {}", path,
                      format_size(kMaximumFileBytes));
  }
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    return make_error(ErrorCode::kInvalidArgument, "{}:1: the encoding is UTF-16; save the file as UTF-8", path);
  return text;
}

// Returns the key that line `line_number` assigns, as an error prefix, or an empty string.
std::string describe_assigned_key(const std::string& text, size_t line_number) {
  std::istringstream lines(text);
  std::string line;
  for (size_t index = 0; index < line_number; ++index) std::getline(lines, line);
  const size_t start = line.find_first_not_of(" \t");
  const size_t end = line.find_first_not_of("abcdefghijklmnopqrstuvwxyz_", start);
  if (start == end || line.find('=') == std::string::npos) return "";
  return line.substr(start, end - start) + ": ";
}

Result<toml::table> parse_document(const std::string& path, const std::string& text) {
  try {
    return toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    const std::string key_prefix = describe_assigned_key(text, line_number);
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}not valid TOML: {}{}", path, line_number, key_prefix,
                      error.description(),
                      key_prefix.empty()
                          ? ""
                          : R"(; write key = "value", with quotes around anything but an integer, true or false)");
  }
}

}  // namespace

Status TableReader::read_file(const std::string& path, const Visitor& visitor) {
  ASSIGN_OR_RETURN(const std::string text, read_configuration_text(path));
  ASSIGN_OR_RETURN(const toml::table table, parse_document(path, text));
  std::error_code error;
  Document document{.path = path, .directory = std::filesystem::absolute(path, error).parent_path()};
  if (error) return make_error(ErrorCode::kIoError, "cannot resolve {}: {}", path, error.message());
  TableReader(document, table, "").visit_table(visitor);
  if (document.errors.empty()) return {};
  document.errors.resize(std::min(document.errors.size(), kMaximumReportedErrorCount));
  return make_error(ErrorCode::kInvalidArgument, "{}", fmt::join(document.errors, "\n"));
}

void TableReader::read_text(std::string_view key, std::string& target, KeyPresence presence,
                            const TextConverter& converter) {
  const toml::node* node = find_node(key, presence);
  if (node != nullptr) target = convert_node(key, *node, converter).value_or(target);
}

std::optional<std::string> TableReader::read_scalar(std::string_view key, const TextConverter& converter) {
  const toml::node* node = find_node(key, KeyPresence::kOptional);
  if (node == nullptr) return std::nullopt;
  if (!node->is_integer()) return convert_node(key, *node, converter);
  Result<std::string> text = converter(std::to_string(node->as_integer()->get()));
  if (text) return std::move(*text);
  add_error(key, text.error().message);
  return std::nullopt;
}

void TableReader::read_list(std::string_view key, std::vector<std::string>& target, KeyPresence presence,
                            const TextConverter& converter) {
  const toml::node* node = find_node(key, presence);
  if (node == nullptr) return;
  const auto append_element = [&](const toml::node& element) {
    if (auto text = convert_node(key, element, converter)) target.push_back(std::move(*text));
  };
  const toml::array* array = node->as_array();
  if (array == nullptr) return append_element(*node);
  if (array->empty() && presence == KeyPresence::kRequired) add_error(key, "expected at least one element");
  for (const toml::node& element : *array) append_element(element);
}

void TableReader::read_path(std::string_view key, std::string& target, KeyPresence presence) {
  read_text(key, target, presence, [this](const std::string& path) { return resolve_path(path); });
}

void TableReader::read_flag(std::string_view key, bool& target) {
  const toml::node* node = find_node(key, KeyPresence::kOptional);
  if (node == nullptr) return;
  if (!node->is_boolean()) return add_error(key, "expected true or false, without quotes");
  target = node->as_boolean()->get();
}

void TableReader::read_count(std::string_view key, uint32_t& target, ValueRange<uint32_t> range) {
  const toml::node* node = find_node(key, KeyPresence::kOptional);
  if (node == nullptr) return;
  const std::optional<int64_t> count = node->value_exact<int64_t>();
  if (!count || *count < range.minimum || *count > range.maximum) {
    return add_error(key, fmt::format("expected an integer from {} to {}", range.minimum, range.maximum));
  }
  target = static_cast<uint32_t>(*count);
}

template <typename T, typename Parser, typename Formatter>
void TableReader::read_quantity(std::string_view key, T& target, ValueRange<T> range, Parser parse, Formatter format) {
  const toml::node* node = find_node(key, KeyPresence::kOptional);
  if (node == nullptr) return;
  if (!node->is_string() && !node->is_integer()) {
    return add_error(key, fmt::format("expected a string such as \"{}\"", format(target)));
  }
  const std::string text = node->is_string() ? node->as_string()->get() : std::to_string(node->as_integer()->get());
  const Result<T> value = parse(text);
  if (!value) return add_error(key, value.error().message);
  if (*value < range.minimum || *value > range.maximum) {
    return add_error(key,
                     fmt::format("\"{}\" is not from {} to {}", text, format(range.minimum), format(range.maximum)));
  }
  target = *value;
}

void TableReader::read_size(std::string_view key, uint64_t& target, ValueRange<uint64_t> range) {
  read_quantity(key, target, range, parse_size, format_size);
}

void TableReader::read_rate(std::string_view key, uint64_t& target, ValueRange<uint64_t> range) {
  read_quantity(key, target, range, parse_rate, [](uint64_t rate) { return format_size(rate) + "/s"; });
}

void TableReader::read_duration(std::string_view key, Duration& target, ValueRange<Duration> range) {
  read_quantity(key, target, range, parse_duration, format_duration);
}

void TableReader::read_required_table(std::string_view key, const Visitor& visitor) {
  const toml::node* node = find_node(key, KeyPresence::kRequired);
  if (node == nullptr) return;
  if (!node->is_table()) return add_error(key, fmt::format("expected a table, written [{}]", key));
  TableReader(document_, *node->as_table(), fmt::format("{}.", key)).visit_table(visitor);
}

void TableReader::read_table_array(std::string_view key, const Visitor& visitor) {
  const toml::node* node = find_node(key, KeyPresence::kOptional);
  if (node == nullptr) return;
  if (!node->is_array_of_tables()) return add_error(key, fmt::format("expected tables, each written [[{}]]", key));
  for (const toml::node& element : *node->as_array()) {
    TableReader(document_, *element.as_table(), fmt::format("{}.", key)).visit_table(visitor);
  }
}

Result<std::string> TableReader::resolve_path(const std::string& path) const {
  if (path.empty() || path.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument, "a path must not be empty or contain a null character");
  }
  if (path.starts_with('~')) {
    return make_error(ErrorCode::kInvalidArgument, "\"~\" is not expanded in \"{}\"; write the full path", path);
  }
  return (document_.directory / path).string();
}

std::string TableReader::get_location(std::string_view key, size_t index) const {
  const toml::node* node = table_[key][index] ? table_[key][index].node() : table_.get(key);
  return fmt::format("{}:{}", document_.path, (node == nullptr ? table_ : *node).source().begin.line);
}

void TableReader::add_error(std::string_view key, std::string_view problem) {
  const toml::node* node = table_.get(key);
  add_error_at(node == nullptr ? table_ : *node, key, problem);
}

void TableReader::visit_table(const Visitor& visitor) {
  visitor(*this);
  for (const auto& [key, node] : table_) {
    if (known_keys_.contains(key.str())) continue;
    add_error_at(node, key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(known_keys_, ", ")));
    // A misspelled key explains a missing one, so it is reported first.
    std::ranges::rotate(document_.errors, document_.errors.end() - 1);
  }
}

const toml::node* TableReader::find_node(std::string_view key, KeyPresence presence) {
  known_keys_.emplace(key);
  const toml::node* node = table_.get(key);
  if (node == nullptr && presence == KeyPresence::kRequired) add_error(key, "this required key is missing");
  return node;
}

std::optional<std::string> TableReader::convert_node(std::string_view key, const toml::node& node,
                                                     const TextConverter& converter) {
  Result<std::string> text = node.is_string() ? converter(node.as_string()->get())
                                              : make_error(ErrorCode::kInvalidArgument, "expected a string in quotes");
  if (text) return std::move(*text);
  add_error_at(node, key, text.error().message);
  return std::nullopt;
}

void TableReader::add_error_at(const toml::node& node, std::string_view key, std::string_view problem) {
  document_.errors.push_back(
      fmt::format("{}:{}: {}{}: {}", document_.path, node.source().begin.line, key_prefix_, key, problem));
}

}  // namespace tidemark
