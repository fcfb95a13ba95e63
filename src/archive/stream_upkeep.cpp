#include "archive/stream_upkeep.h"

#include "archive/intervals.h"
#include "object_store/store_url.h"
#include "protocol/group_lock.h"
#include "protocol/stream_summary.h"

namespace tidemark::archive {

bool has_lockable_archive(const pb::GroupSettings& settings) {
  return !parse_store_url(settings.archive().url()).value_or(StoreUrl()).bucket.empty();
}

ObjectLock get_object_lock(const pb::GroupSettings& settings, WallTime now) {
  if (!settings.has_lock() || !has_lockable_archive(settings)) return {};
  return {get_lock_start_time(settings.lock(), now), get_lock_end_time(settings.lock())};
}

Task<Result<bool>> StreamUpkeep::extend_lock(pb::GroupSettings settings) {
  CO_RETURN_IF_ERROR(co_await writer_.extend_lock(get_object_lock(settings, runtime_.get_wall_time()).end_time));
  co_return false;
}

Task<Result<bool>> StreamUpkeep::expire_objects(pb::GroupSettings settings, std::optional<RetainedPoints> points) {
  const auto view = writer_.get_view();
  const size_t snapshot_count = view->graph.get_snapshots().size();
  // A new snapshot may have replaced a damaged one, or a log without points.
  const bool may_have_replaced_spans = snapshot_count != applied_snapshot_count_ &&
                                       (view->graph.has_damage() || !view->graph.list_superseded_intervals().empty());
  if (points && (points != applied_points_ || may_have_replaced_spans)) {
    std::set<Gsn> kept_gsns = points->snapshot_gsns;
    kept_gsns.insert(points->pinned_gsns.begin(), points->pinned_gsns.end());
    CO_RETURN_IF_ERROR(co_await writer_.expire_spans(points->floor_gsn, std::move(kept_gsns)));
    applied_points_ = std::move(points);
    applied_snapshot_count_ = snapshot_count;
  }
  update_unreadable_kept_gsns();
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now >= deletion_time_ + get_deletion_interval(Duration(settings.retention_us()))) {
    deletion_time_ = now;
    CO_ASSIGN_OR_RETURN(undeletable_bytes_, co_await writer_.delete_garbage(
                                                get_object_lock(settings, runtime_.get_wall_time()).start_time));
  }
  co_return false;
}

void StreamUpkeep::update_unreadable_kept_gsns() {
  if (!applied_points_ || std::exchange(checked_view_, writer_.get_view()) == writer_.get_view()) return;
  unreadable_kept_gsns_.clear();
  const auto& ranges = checked_view_->stream.summary().ranges();
  for (const auto& [gsn, point] : applied_points_->cut_points) {
    const auto range = std::ranges::lower_bound(ranges, point, {}, get_range_last_gsn);
    if (range == ranges.end() || gsn > checked_view_->get_highest_gsn()) continue;  // It is not uploaded yet.
    if (from_proto(range->first().gsn()) > gsn || !checked_view_->graph.get_intact_graph().is_readable(gsn))
      unreadable_kept_gsns_.push_back(gsn);
  }
}

void StreamUpkeep::fill_report(pb::StreamArchiveReport& report) const {
  const StreamView& view = *writer_.get_view();
  report.set_stored_bytes(view.sum_stored_bytes());
  report.set_locked_until_us(view.stream.locked_until_us());
  report.set_undeletable_bytes(undeletable_bytes_);
  report.set_scrub_time_us(writer_.get_scrub_progress().completion_time_us());
  report.set_completed_scrub_id(scrubber_.get_completed_scrub_id());
  const auto& snapshots = view.graph.get_intact_graph().get_snapshots();
  *report.mutable_newest_snapshot_gsn() = to_proto(snapshots.empty() ? Gsn() : snapshots.rbegin()->first);
  const auto& ranges = view.stream.summary().ranges();
  *report.mutable_first_covered_gsn() = to_proto(ranges.empty() ? Gsn() : from_proto(ranges[0].first().gsn()));
  report.clear_unreadable_kept_gsns();
  for (const Gsn gsn : unreadable_kept_gsns_) *report.add_unreadable_kept_gsns() = to_proto(gsn);
  report.clear_damaged_span_count();
  report.clear_damage();
  for (const Span& span : view.stream.spans()) {
    if (span.damage().empty()) continue;
    report.set_damaged_span_count(report.damaged_span_count() + 1);
    report.set_damage(span.damage());
  }
}

}  // namespace tidemark::archive
