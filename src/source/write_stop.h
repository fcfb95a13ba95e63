// A planned failover or a rollback first stops the hosts' writes, through the specification. If the link is cut then,
// no cancellation can arrive. So the source site decides, like a participant of a two-phase commit:
//
//   WRITE_STOP_UNDECIDED -> WRITE_STOP_CONFIRMED   pb::ConfirmWriteStop; the source site no longer aborts by itself
//   WRITE_STOP_UNDECIDED -> WRITE_STOP_PREPARED    pb::ConfirmWriteStop for a rollback. It may still be aborted, until
//                                                  this site has stored its PHASE_OVERWRITE
//   either but CONFIRMED -> WRITE_STOP_ABORTED     kWriteStopTimeout without contact; the hosts resume, and the
//                                                  workflow can only be cancelled
//   any                  -> WRITE_STOP_ABORTED     `group unblock`, for a planned failover
//
// Each returns to WRITE_STOP_UNDECIDED when the specification no longer requests the stop.
#pragma once

#include "source/group_state.h"

namespace tidemark {

bool is_write_stop_aborted(const pb::OrderingRecord& ordering, const pb::GroupSpec& spec);
// Marks the write stop of `spec` as aborted if a host knows that it was, and etcd has lost that. Returns whether so.
bool restore_lost_abort(pb::OrderingRecord& ordering, const pb::GroupSpec& spec, const pb::KnownOrdering& known);

// Returns the specification that the hosts apply: without a write stop that was aborted.
pb::GroupSpec get_effective_spec(const pb::OrderingRecord& ordering, pb::GroupSpec spec);
pb::GroupSpec get_effective_spec(const SourceGroupState& state);

Task<ReplyResult<pb::ConfirmWriteStop>> confirm_write_stop(SourceGroupState& state, pb::ConfirmWriteStop request);

// `group unblock`.
Status check_hosts_are_blocked(const SourceGroupState& state);
Task<Result<Json>> unblock_hosts(SourceGroupState& state, AdminRequest request);

// Returns the status reason for hosts that block clients while the recovery site is unreachable, or an empty string.
std::string describe_blocked_hosts(const SourceGroupState& state);

// Makes the other transitions. Never returns.
Task<> maintain_write_stop(SourceGroupState& state);

}  // namespace tidemark
