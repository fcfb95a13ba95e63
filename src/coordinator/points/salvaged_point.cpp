#include "coordinator/points/salvaged_point.h"

#include <algorithm>

#include "control/copy_restarts.h"
#include "coordinator/points/pins.h"
#include "coordinator/stream_calls.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kProbeTimeout = 1s;

// A stream that did not restart may have trimmed the point, and keeps trimming.
Task<Result<bool>> is_point_retained(JournaledGroup& group, Gsn point) {
  const auto retention = group.store.get_retention();
  const std::vector<StreamId> stream_ids = group.copies.get_points().list_streams_at(point);
  const auto is_retaining = [&](StreamId stream_id) {
    return get_adoption(*retention, stream_id).suspends_trimming() ||
           get_stream_gsn(retention->trim_cut(), stream_id) <= point;
  };
  if (!std::ranges::all_of(stream_ids, is_retaining)) co_return false;
  pb::ListChangedExtents request;
  *request.mutable_at() = to_proto(point);
  const auto replies = co_await call_primaries(group.appliance, address_to_streams(request, stream_ids), kProbeTimeout);
  if (has_error_code(replies, ErrorCode::kTrimmed)) co_return false;
  CO_RETURN_IF_ERROR(replies);
  co_return true;
}

}  // namespace

Task<Status> pin_salvaged_point(JournaledGroup& group) {
  const auto retention = group.store.get_retention();
  if (std::ranges::none_of(retention->adoptions(),
                           [](const auto& entry) { return entry.second.suspends_trimming(); })) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(group.copies.get_points().list_streams_at(kMaximumGsn)));
  const int64_t revision = group.store.get_retention().revision;
  if (group.copies.get_points().has_restarted_stream()) co_return Status();
  std::optional<Point> point = group.copies.get_points().find_last_common_point();
  if (point) {
    CO_ASSIGN_OR_RETURN(const bool is_retained, co_await is_point_retained(group, point->gsn));
    if (!is_retained) point.reset();
  }
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    const bool is_newest = point && point->gsn > group.copies.get_points().find_latest_point().value_or(Point{}).gsn;
    if (is_newest) {
      // Another restart or trim may have followed the check.
      if (group.store.get_retention().revision != revision) return {};
      TIDEMARK_PROBE("coordinator_salvaged_point_pinned");
      set_pin(draft.retention.edit_value(), make_pin(kLatestPin, *point));
    }
    for (auto& [stream_id, adoption] : *draft.retention.edit_value().mutable_adoptions())
      adoption.clear_suspends_trimming();
    return {};
  });
}

}  // namespace tidemark::coordinator
