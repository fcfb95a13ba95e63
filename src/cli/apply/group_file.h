// The file of `apply` and `group export`; see docs/apply.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::cli {

// The arguments of group.create, in the canonical form of coordinator::format_settings.
using SettingValues = std::map<std::string, std::string>;
using VolumeSet = std::set<std::string>;  // Each is HOST:VOLUME.

struct DeclaredGroup {
  struct Selector {
    std::string text;      // HOST or HOST:VOLUME.
    std::string location;  // FILE:LINE.
  };

  std::string name;
  std::string location;
  std::vector<Selector> selectors;
  SettingValues settings;  // With the defaults.
  std::set<std::string> given_keys;
};

struct ExistingGroup {
  VolumeSet volumes;
  SettingValues settings;
  std::map<std::string, std::string> paired_hosts;  // By production host.
  std::string state;                                // As in `group status`.
  std::string production_site;
  VolumeSet joining_volumes;
  bool is_sync_pending = false;
};

using ExistingGroups = std::map<std::string, ExistingGroup>;

// An error in the content is kInvalidArgument, and names its line.
Result<std::vector<DeclaredGroup>> load_group_file(const std::string& path);
std::string format_group_file(const ExistingGroups& groups);

}  // namespace tidemark::cli
