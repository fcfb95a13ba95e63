// Decides whether a copy that is not the primary may start a new view.
#pragma once

#include <optional>
#include <string>

#include "recovery/copy_context.h"
#include "recovery/replication/copy_role.h"
#include "recovery/replication/reconciliation_poll.h"

namespace tidemark {

struct ViewProposal {
  pb::CopySet copy_set;  // Its history_id is new if the stream restarts from empty.
  std::string reason;
  bool is_salvage = false;                         // The copy is known to lack committed data.
  bool discards_damaged_tail = false;              // The salvaged copy is the intact prefix of a damaged log.
  std::optional<uint64_t> marked_overlay_version;  // Present if the view begins from a disk.
};

// False if the stream is new, or its creation was interrupted.
bool was_history_served(const CopyContext& context, const pb::CopySet& copy_set);

// Each proposal makes this appliance the primary, and is valid only while the stored set still equals `copy_set`.

// For a reconciled member.
ViewProposal propose_takeover(const CopyContext& context, const pb::CopySet& copy_set, Takeover takeover);

// For a stream without a copy set: proposes an empty one on the first appliance of the placement that is up.
Task<Result<std::optional<ViewProposal>>> propose_creation(CopyContext& context);

// For a member that is not reconciled, or a copy outside the set whose primary is silent. Polls the other copies, and
// returns nullopt if one of them should be the primary. If no member can hold everything that was committed, the most
// recent copy of all continues the stream. The error names a copy that it waits for.
Task<Result<std::optional<ViewProposal>>> propose_reconciliation(CopyContext& context, pb::CopySet copy_set,
                                                                 pb::GetCopyProgress::Reply own_answer);

// For a copy with a later view than `copy_set`, which is from a restored etcd and may name any members. Polls every
// appliance, and proposes that the most recent copy continue alone. kStaleEpoch if another copy has continued in an
// epoch that `own_summary` lacks, whose points that would erase. kUnavailable if `own_state` cannot rule out that a
// salvage has discarded that epoch instead.
Task<Result<std::optional<ViewProposal>>> propose_later_view(CopyContext& context, pb::CopySet copy_set,
                                                             pb::CopyProgress own_progress,
                                                             pb::StreamSummary own_summary,
                                                             pb::StoredCopyState own_state);
// For a copy set from an accepted etcd snapshot, whose members may have left it since. Polls every appliance.
Task<Status> check_view_is_latest(CopyContext& context, uint64_t view);
// Whether another member answers a poll as reconciled.
Task<bool> has_reconciled_member(CopyContext& context, pb::CopySet copy_set);

// Asks `member` for its progress, which also tells it that this appliance is not the primary of `view`.
Task<ReplyResult<pb::GetCopyProgress>> poll_member(CopyContext& context, std::string member, uint64_t view);

}  // namespace tidemark
