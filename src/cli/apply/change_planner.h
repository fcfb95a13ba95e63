// Derives the commands that make a site match a group file. It does no I/O.
#pragma once

#include "cli/apply/group_file.h"
#include "control/admin/admin_request.h"

namespace tidemark::cli {

struct SiteState {
  ExistingGroups groups;
  // By HOST:VOLUME: why the volume cannot be protected, or an empty string.
  std::map<std::string, std::string> host_volumes;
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
