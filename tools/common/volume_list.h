#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tools {

// Only `name` and one of `nbd_uri` and `path` are required.
struct VolumeDescription {
  std::string name;
  std::string group;
  std::string host;
  std::string nbd_uri;
  std::string path;
};

// The path "-" is standard input.
nlohmann::json read_json_file(const std::string& path);

// Parses the `volumes` array of `cluster status`, `image open` or `failover` output.
std::vector<VolumeDescription> parse_volume_list(const nlohmann::json& document);

}  // namespace tools
