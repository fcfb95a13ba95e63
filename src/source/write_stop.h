// A planned failover or a rollback first stops the hosts' writes, through the specification. If the link is cut then,
// no cancellation can arrive. So the source site decides, like a participant of a two-phase commit:
//
//   WRITE_STOP_UNDECIDED -> WRITE_STOP_CONFIRMED   pb::ConfirmWriteStop; only the recovery site can end the stop now
//   WRITE_STOP_UNDECIDED -> WRITE_STOP_ABORTED     kWriteStopTimeout without contact; the hosts resume, and the
//                                                  workflow can only be cancelled
//
// Either returns to WRITE_STOP_UNDECIDED when the specification no longer requests the stop.
#pragma once

#include "source/group_state.h"

namespace tidemark {

bool requests_write_stop(const pb::GroupSpec& spec);

// Returns the specification that the hosts apply: without a write stop that was aborted.
pb::GroupSpec get_effective_spec(const SourceGroupState& state);

Task<ReplyResult<pb::ConfirmWriteStop>> confirm_write_stop(SourceGroupState& state, pb::ConfirmWriteStop request);

// Returns the status reason for hosts that block clients while the recovery site is unreachable, or an empty string.
std::string describe_blocked_hosts(const SourceGroupState& state);

// Makes the other transitions. Never returns.
Task<> maintain_write_stop(SourceGroupState& state);

}  // namespace tidemark
