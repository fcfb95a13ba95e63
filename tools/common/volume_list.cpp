#include "common/volume_list.h"

#include <fstream>

#include "common/system.h"

namespace tools {

nlohmann::json read_json_file(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path);
  check_system_call(file ? 0 : -1, "cannot open " + path);
  auto document = nlohmann::json::parse(file, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) throw_error("path={} does not hold a JSON object", path);
  return document;
}

std::vector<VolumeDescription> parse_volume_list(const nlohmann::json& document) {
  std::vector<VolumeDescription> volumes;
  for (const auto& entry : document.value("volumes", nlohmann::json::array())) {
    volumes.push_back({.name = entry.at("name"),
                       .group = entry.value("group", ""),
                       .host = entry.value("host", ""),
                       .nbd_uri = entry.value("nbd_uri", ""),
                       .path = entry.value("path", "")});
  }
  if (volumes.empty()) throw_error("the JSON document has no entries in \"volumes\"");
  return volumes;
}

}  // namespace tools
