// Records the content that no other place is known to have. A change of sites consults these records, and not the
// group's state, before it discards a journal's heads or overwrites a standby disk. It does no I/O.
#pragma once

#include "coordinator/group_snapshot.h"
#include "coordinator/group_store.h"

namespace tidemark::coordinator {

// Whether a client may have written to the failed-over volumes since the hosts last served the group.
bool has_failed_over_writes(const GroupSnapshot& group);
// Call it after the streams are fenced, and before a failover changes the served streams. Its revert records hide the
// earlier writes from the summaries.
void record_failed_over_writes(const GroupSnapshot& group, GroupDraft& draft);

// Whether the hosts serve the group, or were fenced by a failover that a restore from a backup has lost.
bool precedes_failover(const pb::GroupSpec& spec, const pb::CoordinatorState& state);

// Whether the standby hosts may still have the content that they handed over, although this journal has never had it.
bool may_standby_disks_be_newer(const GroupSnapshot& group);
// Call it before a failover fences the hosts. The recorded hosts get no follow target until `standby add --overwrite`.
void record_newer_standby_hosts(const GroupSnapshot& group, GroupDraft& draft);
bool has_newer_standby_host(const pb::CoordinatorState& state, const pb::StreamSpec& stream);

}  // namespace tidemark::coordinator
