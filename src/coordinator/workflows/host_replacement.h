// Assigns the volumes of a failed-over group to hosts with other names, to which the failback then copies them.
#pragma once

#include "coordinator/commands/volume_selection.h"
#include "coordinator/group/stored_group.h"

namespace tidemark::coordinator {

using HostMappings = std::map<std::string, std::string>;

// Parses the argument `hosts`, whose elements are HOST=OTHER_HOST. No name occurs twice on one side.
Result<HostMappings> parse_host_mappings(const AdminRequest& request);

struct HostReplacement {
  HostMappings new_hosts;  // Without those that an earlier command has applied.
  HostInventories inventories;
};

Task<Result<HostReplacement>> plan_host_replacement(StoredGroup& group, AdminRequest request);
// A replaced host refuses writes once it learns of that, and its disks stay untouched.
Status replace_hosts(StoredGroup& group, GroupDraft& draft, const HostReplacement& replacement);

}  // namespace tidemark::coordinator
