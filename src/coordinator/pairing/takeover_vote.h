// The journal's part in the vote on a takeover by the other direction's hosts, which are at this site; see
// source/takeover.h. The vote is pb::CoordinatorState::paired_takeover_id. It does no I/O.
#pragma once

#include "coordinator/group/stored_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Stores or releases the vote, according to `paired.state`. That must be the reply to a request with `reported_id`.
void update_takeover_vote(const PairedDirection& paired, uint64_t reported_id, GroupDraft& draft);

// Stores the vote for a takeover that has skipped it. `draft` commits only if no further one has been committed.
void adopt_forced_takeover(const StoredGroup& group, GroupDraft& draft);

// Returns kFailedPrecondition while the vote is stored, because a failover would be a second writable copy.
Status check_no_paired_takeover(const pb::GroupSpec& spec, const pb::CoordinatorState& state);

}  // namespace tidemark::coordinator
