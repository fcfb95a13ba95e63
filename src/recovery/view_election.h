// Decides whether a copy that is not the primary may start a new view.
#pragma once

#include <optional>
#include <string>
#include <tuple>

#include "recovery/copy_context.h"

namespace tidemark {

struct ViewProposal {
  pb::CopySet copy_set;  // Its history_id is new if the stream restarts from empty.
  std::string reason;
};

inline auto get_rank(const pb::CopyProgress& progress) {
  return std::tuple(progress.view(), from_proto(progress.position()), progress.overlay_version());
}

// Each proposal makes this appliance the primary, and is valid only while the stored set still equals `copy_set`.

// For a reconciled member. A primary that is unreachable leaves the set.
ViewProposal propose_takeover(const CopyContext& context, const pb::CopySet& copy_set, std::string reason);

// For a copy outside the set: proposes an empty stream if there is no set yet, or if every member is declared lost.
std::optional<ViewProposal> propose_creation(CopyContext& context, const Versioned<pb::CopySet>& copy_set);

// For a member that is not reconciled. Polls the other members, and returns nullopt if one of them should be the
// primary. The error names a member that it waits for.
Task<Result<std::optional<ViewProposal>>> propose_reconciliation(CopyContext& context, pb::CopySet copy_set,
                                                                 pb::CopyProgress own_progress);

// Asks `member` for its progress, which also tells it that this appliance is not the primary of `view`.
Task<ReplyResult<pb::GetCopyProgress>> poll_member(CopyContext& context, std::string member, uint64_t view);

}  // namespace tidemark
