// The points that some hosts replicated beyond a failover's cut, while another host was silent.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// Holds the points that have writes which `cut` of `stream_ids` lacks, and lists them in the failover's intent.
void hold_newer_points(GroupContext& group, GroupDraft& draft, const pb::Cut& cut,
                       const std::vector<StreamId>& stream_ids);

// For a failover without a target that excludes hosts which the previous one included. Returns the point that the first
// failover would have served without them, if that is newer and no client has written since. After a write the served
// content must stay, so the intent only names the point's bookmark.
std::optional<Point> select_newer_point(GroupContext& group, GroupDraft& draft);

// Records what select_newer_point needs, in the transaction that resolves a cut which the operator has not chosen.
void record_newer_points(GroupDraft& draft, bool serves_newer_point);

}  // namespace tidemark::coordinator
