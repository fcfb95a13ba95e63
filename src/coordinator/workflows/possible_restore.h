// After `site recover`, nothing shows whether the disks are current or from a backup, until each stream's host has
// continued it. Another host's later synchronous writes must be served in the first case, and may depend on lost writes
// in the second. So only the operator can choose the cut of such a failover.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Brings Retention.possible_restore up to date with what the streams have received since `site recover`.
void update_possible_restore(JournaledGroup& group, GroupDraft& draft);

// Fails if a failover at `latest` would omit acknowledged writes only because of a possible restore.
Status check_final_cut_is_certain(const GroupSnapshot& group, const HostSet& excluded_hosts);
// The same, after update_possible_restore on a draft that is discarded.
Status check_current_final_cut_is_certain(JournaledGroup& group, const HostSet& excluded_hosts);

// Returns a warning if a restore may have removed synchronous writes of `stream_ids`.
std::optional<std::string> describe_possible_restore(const GroupSnapshot& group, std::vector<StreamId> stream_ids);

}  // namespace tidemark::coordinator
