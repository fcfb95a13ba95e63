// Derives the commands that make a site match a group file. It does no I/O.
#pragma once

#include "cli/apply/group_file.h"
#include "control/admin/admin_request.h"

namespace tidemark::cli {

struct HostVolume {
  std::string problem;          // Why it cannot be protected, or empty.
  std::set<std::string> sites;  // Each site can have a host of one name.
};

struct SiteState {
  ExistingGroups groups;
  std::map<std::string, HostVolume> host_volumes;  // By HOST:VOLUME.
};

struct PlannedChange {
  std::string operation;
  Json arguments;
  std::string description;
  // It removes a group or a volume, or resets a setting that the file omits.
  bool needs_confirmation = false;
};

// Whether plan_changes needs SiteState::host_volumes, which only the hosts' site has.
bool needs_host_volumes(const std::vector<DeclaredGroup>& declared_groups, const ExistingGroups& groups);

// Returns the changes in an order in which each is possible, with every removal as late as possible. An error is
// kInvalidArgument if the file is wrong, and names its line.
Result<std::vector<PlannedChange>> plan_changes(const std::vector<DeclaredGroup>& declared_groups,
                                                const SiteState& site);

}  // namespace tidemark::cli
