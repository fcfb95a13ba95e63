#include "cli/apply/group_file.h"

#include <boost/algorithm/string.hpp>

#include "base/units.h"
#include "config/table_reader.h"
#include "coordinator/commands/arguments.h"

namespace tidemark::cli {
namespace {

// The range of archive_retention depends on retention, so it is read later.
constexpr std::array kSettingKeys = {"mode",           "retention",        "journal_size",    "thinned_size",
                                     "journal_copies", "lag_limit",        "bandwidth_limit", "compression",
                                     "archive",        "archive_retention"};

Result<std::string> convert_volume_selector(const std::string& text) {
  std::vector<std::string> names;
  boost::split(names, text, boost::is_any_of(":"));
  if (names.size() > 2) return make_error(ErrorCode::kInvalidArgument, "{:?} is neither HOST nor HOST:VOLUME", text);
  for (std::string& name : names) boost::trim(name);
  RETURN_IF_ERROR(validate_name("host", names.front()));
  RETURN_IF_ERROR(validate_name("volume", names.back()));
  return boost::join(names, ":");
}

void read_group_settings(TableReader& reader, DeclaredGroup& group) {
  pb::GroupSettings settings = coordinator::get_default_settings();
  for (const std::string key : kSettingKeys) {
    const auto apply_value = [&](const std::string& text) -> Result<std::string> {
      std::string value = boost::trim_copy(text);
      // Only a keyword is converted, because the case of a URL or a unit can matter.
      if (boost::all(value, boost::is_alpha()) || key == "compression") boost::to_lower(value);
      AdminRequest request;
      request.arguments[key] = value;
      ASSIGN_OR_RETURN(settings, coordinator::parse_settings(request, settings));
      return value;
    };
    if (reader.read_scalar(key, apply_value)) group.given_keys.insert(key);
  }
  group.settings = coordinator::format_settings(settings);
}

}  // namespace

Result<std::vector<DeclaredGroup>> load_group_file(const std::string& path) {
  std::vector<DeclaredGroup> groups;
  const auto convert_name = [&](const std::string& name) -> Result<std::string> {
    RETURN_IF_ERROR(validate_name("group", name));
    const auto other = std::ranges::find(groups, name, &DeclaredGroup::name);
    if (other == groups.end()) return name;
    return make_error(ErrorCode::kInvalidArgument, "group={} is also defined at {}", name, other->location);
  };
  const auto read_group = [&](TableReader& reader) {
    DeclaredGroup group{.location = reader.get_location("name")};
    reader.read_text("name", group.name, KeyPresence::kRequired, convert_name);
    std::vector<std::string> selectors;
    reader.read_list("volumes", selectors, KeyPresence::kRequired, convert_volume_selector);
    for (size_t index = 0; index < selectors.size(); ++index)
      group.selectors.push_back({selectors[index], reader.get_location("volumes", index)});
    read_group_settings(reader, group);
    groups.push_back(std::move(group));
  };
  RETURN_IF_ERROR(
      TableReader::read_file(path, [&](TableReader& reader) { reader.read_table_array("group", read_group); }));
  return groups;
}

std::string format_group_file(const ExistingGroups& groups) {
  std::vector<std::string> tables;
  for (const auto& [name, group] : groups) {
    std::string& text = tables.emplace_back(fmt::format("[[group]]\nname = \"{}\"\nvolumes = [\n", name));
    for (const std::string& volume : group.volumes) text += fmt::format("  \"{}\",\n", volume);
    text += "]\n";
    for (const char* key : kSettingKeys) {
      // A JSON string is also a TOML string.
      if (group.settings.contains(key)) text += fmt::format("{} = {}\n", key, serialize_json(group.settings.at(key)));
    }
  }
  return boost::join(tables, "\n");
}

}  // namespace tidemark::cli
