#include "cli/table.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <set>

#include "base/units.h"

namespace tidemark::cli {
namespace {

using TextRows = std::vector<std::vector<std::string>>;

bool is_table(const Json& value) { return value.is_array() && !value.empty() && value.front().is_object(); }

std::string format_number(const std::string& field_name, const Json& value) {
  const double number = value.get<double>();
  if (number < 0) return value.dump();
  if (field_name.ends_with("_seconds")) return format_duration(Duration(std::llround(number * 1e6)));
  if (field_name.ends_with("bytes_per_second")) return number == 0 ? "-" : format_size(value.get<uint64_t>()) + "/s";
  return field_name.contains("bytes") ? format_size(value.get<uint64_t>()) : value.dump();
}

// The unit is part of the formatted value, so the label omits it.
std::string get_label(std::string field_name) {
  for (const char* unit : {"_bytes_per_second", "_seconds", "_bytes"}) boost::erase_last(field_name, unit);
  return boost::replace_all_copy(field_name, "_", " ");
}

std::vector<std::string> order_fields(std::set<std::string> fields, const std::vector<std::string>& leading_fields) {
  std::vector<std::string> ordered_fields;
  for (const std::string& field : leading_fields) {
    if (fields.erase(field) != 0) ordered_fields.push_back(field);
  }
  ordered_fields.insert(ordered_fields.end(), fields.begin(), fields.end());
  return ordered_fields;
}

std::set<std::string> collect_fields(const Json& rows) {
  std::set<std::string> fields;
  for (const Json& row : rows) {
    for (const auto& item : row.items()) fields.insert(item.key());
  }
  return fields;
}

std::string align_columns(const TextRows& rows) {
  std::vector<size_t> widths(rows.empty() ? 0 : rows.front().size());
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) line += fmt::format("{:{}}  ", row[index], widths[index]);
    text += boost::trim_right_copy(line) + '\n';
  }
  return text;
}

// Each element of an array gets its own line.
void append_field_rows(TextRows& rows, const std::string& field, const Json& value) {
  std::string label = get_label(field) + ':';
  for (const Json& element : value.is_array() ? value : Json::array({value})) {
    rows.push_back({std::exchange(label, ""), format_value(field, element)});
  }
}

}  // namespace

std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(text, [](unsigned char byte) { return byte != '\n' && std::iscntrl(byte) != 0; }, '?');
  return text;
}

std::string format_value(const std::string& field_name, const Json& value) {
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number()) return format_number(field_name, value);
  if (value.is_string() ? value.get_ref<const std::string&>().empty() : value.empty()) return "-";
  if (value.is_string())
    return replace_control_characters(boost::replace_all_copy(value.get<std::string>(), "\n", " "));
  std::vector<std::string> parts;
  for (const auto& [key, element] : value.items()) {
    parts.push_back(value.is_array() ? format_value(field_name, element)
                                     : replace_control_characters(get_label(key)) + ' ' + format_value(key, element));
  }
  return boost::join(parts, value.is_array() && value.front().is_object() ? "; " : ", ");
}

std::string format_table(const Json& rows, std::vector<std::string> field_names) {
  if (rows.empty()) return "none\n";
  const std::set<std::string> present_fields = collect_fields(rows);
  if (field_names.empty()) field_names.assign(present_fields.begin(), present_fields.end());
  std::erase_if(field_names, [&present_fields](const std::string& field) { return !present_fields.contains(field); });
  TextRows cells(1);
  for (const std::string& field : field_names) cells.front().push_back(boost::to_upper_copy(get_label(field)));
  for (const Json& row : rows) {
    std::vector<std::string>& line = cells.emplace_back();
    for (const std::string& field : field_names) line.push_back(format_value(field, row.value(field, Json())));
  }
  return align_columns(cells);
}

std::string format_object(const Json& object, const std::vector<std::string>& leading_fields) {
  TextRows rows;
  std::vector<std::string> sections;
  for (const std::string& field : order_fields(collect_fields(Json::array({object})), leading_fields)) {
    const Json& value = object[field];
    if (is_table(value)) {
      const std::string title = object.size() > 1 ? get_label(field) + ":\n" : "";
      sections.push_back(title + format_table(value, order_fields(collect_fields(value), leading_fields)));
    } else {
      append_field_rows(rows, field, value);
    }
  }
  if (!rows.empty()) sections.insert(sections.begin(), align_columns(rows));
  return sections.empty() ? "none\n" : boost::join(sections, "\n");
}

}  // namespace tidemark::cli
