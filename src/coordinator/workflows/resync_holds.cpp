#include "coordinator/workflows/resync_holds.h"

#include <fmt/ranges.h>

namespace tidemark::coordinator {

bool hold_points_before_resyncs(JournaledGroup& group, GroupDraft& draft) {
  const OfferedPoints& points = group.copies.get_points();
  if (!points.list_unknown_streams().empty()) return false;
  const Gsn held_gsn = from_proto(draft.state->resync_hold_gsn());
  const auto replacing_starts = points.list_range_starts(pb::GAP_REASON_REPLACED_BLOCKS, held_gsn);
  auto starts = points.list_range_starts(pb::GAP_REASON_CACHE_LOSS, held_gsn);
  starts.insert(replacing_starts.begin(), replacing_starts.end());
  if (starts.empty()) return false;
  // The holds of one resync fit into a transaction. The next pass continues.
  const Gsn first_gsn = starts.begin()->first;
  HostSet hosts;
  for (const auto& [gsn, host] : starts) hosts.insert(host);
  TIDEMARK_PROBE("coordinator_point_before_resync_held");
  const std::vector<Bookmark> unconfirmed_holds = list_indefinite_holds(group.store, pb::HOLD_CAUSE_RESYNC);
  for (Hold& hold :
       plan_newest_holds(group.get_snapshot(), pb::HOLD_CAUSE_RESYNC, hosts, get_previous_gsn(first_gsn))) {
    // The resyncs of two hosts can follow one point.
    const auto has_same_point = [&hold](const Bookmark& bookmark) {
      return from_proto(bookmark->point().gsn()) == hold.cut.get_point().gsn;
    };
    hold.is_indefinite = replacing_starts.contains(first_gsn) || std::ranges::any_of(unconfirmed_holds, has_same_point);
    hold_point(group, draft, hold);
  }
  *draft.state.edit_value().mutable_resync_hold_gsn() = to_proto(first_gsn);
  return true;
}

std::string describe_unconfirmed_resyncs(const GroupStore& store) {
  std::vector<std::string> names;
  for (const Bookmark& bookmark : list_held_bookmarks(store)) {
    if (bookmark->cause() == pb::HOLD_CAUSE_RESYNC && bookmark->is_held_indefinitely())
      names.push_back(bookmark->name());
  }
  if (names.empty()) return "";
  return fmt::format(
      "a host has lost power or returned with a disk that may be old, and its resync has replaced replicated "
      "blocks, which bookmarks={0} hold. Check the application's data, and roll back if it is outdated. Then confirm "
      "with `tidemark "
      "bookmark delete {1} {2}`",
      fmt::join(names, ","), store.get_group_name(), names.front());
}

}  // namespace tidemark::coordinator
