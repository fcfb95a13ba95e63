// Readers of the keys that both the daemons' configurations and the inventory have.
#pragma once

#include <map>

#include "config/node_config.h"
#include "config/table_reader.h"

namespace tidemark {

inline constexpr auto kRequired = KeyPresence::kRequired;
inline constexpr auto kOptional = KeyPresence::kOptional;

TextConverter make_name_converter(std::string_view kind);
void read_site(TableReader& reader, Site& site, KeyPresence presence = kRequired);
// `examines_files` adds the checks that need the volumes' storage.
void read_volumes(TableReader& reader, std::vector<VolumeConfig>& volumes, bool examines_files = true);

template <typename Enum>
void read_choice(TableReader& reader, std::string_view key, Enum& target, KeyPresence presence,
                 const std::map<std::string, Enum>& choices) {
  std::string name;
  reader.read_text(key, name, presence, [&choices](const std::string& text) -> Result<std::string> {
    if (choices.contains(text)) return text;
    std::vector<std::string> names;
    names.reserve(choices.size());
    for (const auto& choice : choices) names.push_back('"' + choice.first + '"');
    return make_error(ErrorCode::kInvalidArgument, "expected {}, got \"{}\"", fmt::join(names, " or "), text);
  });
  if (!name.empty()) target = choices.at(name);
}

}  // namespace tidemark
