// Decides whether a copy that is not the primary may start a new view.
#pragma once

#include <optional>
#include <string>

#include "recovery/copy/recorded_stream.h"
#include "recovery/replication/copy_role.h"
#include "recovery/replication/reconciliation_poll.h"

namespace tidemark {

struct ViewProposal {
  pb::CopySet copy_set;  // Its history_id is new if the stream restarts from empty.
  std::string reason;
  bool is_salvage = false;             // The copy is known to lack committed data.
  bool discards_damaged_tail = false;  // The salvaged copy is the intact prefix of a damaged log.
  bool has_empty_witness = false;      // A loss of the last writes would be undetected.
  // Of the commit markers and the witnesses. Present if the view begins from a disk.
  std::optional<StreamPosition> marked_position;
};

// False if the stream is new, or its creation was interrupted.
bool was_history_served(const RecordedStream& stream, const pb::CopySet& copy_set);

bool are_members_declared_lost(const RecordedStream& stream);

// Each proposal makes this appliance the primary, and is valid only while the stored set still equals `copy_set`.

// For a reconciled member, which may still be listed as partial.
ViewProposal propose_takeover(const RecordedStream& stream, const pb::CopySet& copy_set, Takeover takeover);

// For a stream without a copy set: proposes an empty one on the first appliance of the placement that is up, or for a
// child stream on its parent's primary.
Task<Result<std::optional<ViewProposal>>> propose_creation(const RecordedStream& stream);

// For a member that is not reconciled, or a copy outside the set whose primary is silent. Polls the other copies, and
// returns nullopt if one of them should be the primary. If no member can hold everything that was committed, the most
// recent copy of all continues the stream. The error names a copy or a witness that it waits for.
Task<Result<std::optional<ViewProposal>>> propose_reconciliation(const RecordedStream& stream, pb::CopySet copy_set,
                                                                 pb::GetCopyProgress::Reply own_answer,
                                                                 pb::StreamSummary own_log);

// Whether another member answers a poll as reconciled.
Task<bool> has_reconciled_member(const RecordedStream& stream, pb::CopySet copy_set);

// Asks `member` for its progress, which also tells it that this appliance is not the primary of `view`.
Task<ReplyResult<pb::GetCopyProgress>> poll_member(const RecordedStream& stream, std::string member, uint64_t view);

}  // namespace tidemark
