#include "coordinator/workflows/resync_holds.h"

namespace tidemark::coordinator {

bool hold_points_before_resyncs(GroupContext& group, GroupDraft& draft) {
  const OfferedPoints& points = group.copies.get_points();
  if (!points.list_unknown_streams().empty()) return false;
  const auto starts = points.list_range_starts(pb::GAP_REASON_CACHE_LOSS, from_proto(draft.state->resync_hold_gsn()));
  if (starts.empty()) return false;
  // The holds of one resync fit into a transaction. The next pass continues.
  const Gsn first_gsn = starts.begin()->first;
  HostSet hosts;
  for (const auto& [gsn, host] : starts) hosts.insert(host);
  TIDEMARK_PROBE("coordinator_point_before_resync_held");
  for (const Hold& hold : plan_newest_holds(group, pb::HOLD_CAUSE_RESYNC, hosts, get_previous_gsn(first_gsn))) {
    hold_point(group, draft, hold);
  }
  *draft.state.edit_value().mutable_resync_hold_gsn() = to_proto(first_gsn);
  return true;
}

}  // namespace tidemark::coordinator
