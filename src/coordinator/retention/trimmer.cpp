#include "coordinator/retention/trimmer.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cmath>

#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/required_pins.h"
#include "coordinator/retention/disk_space.h"
#include "coordinator/workflows/exclusion_holds.h"
#include "coordinator/workflows/resync_holds.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kIdleInterval = 1s;
constexpr Duration kMinimumInterval = 2ms;
constexpr Duration kMinimumRefreshInterval = 10ms;
// A refresh copies and compares every pin, and there can be hundreds.
constexpr Duration kRefreshIntervalPerPin = 250us;
// The time constant of the growth estimate.
constexpr Duration kGrowthWindow = 250ms;
// The expected time from a copy's report until the copies have released what was trimmed in response.
constexpr Duration kTrimLatency = 60ms;
// The time constant with which the headroom shrinks again after a trim came too late.
constexpr Duration kHeadroomWindow = 2s;
// Each trim is an etcd transaction with all pins of the group, which every appliance of the site receives.
// It is multiplied by the pacing factor.
constexpr Duration kPreferredTrimInterval = 400ms;
// The copies report at least this often per turnover of the journal.
constexpr double kReportsPerTurnover = 128;
// While a disk lacks the free space for its pins, the log of a gap may take this fraction of journal_size.
constexpr uint64_t kGapLogDivisor = 8;

// Returns the GSN up to which a gap that began below `trim_gsn` is known to last, or zero.
Gsn find_known_gap_end(const pb::GroupSpec& spec, const OfferedPoints& points, Gsn trim_gsn) {
  Gsn gap_end;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    if (summary != nullptr && is_active(stream) && !stream.is_joining() &&
        points.get_last_covered_gsn(stream.id()) < trim_gsn) {
      gap_end = std::max(gap_end, from_proto(summary->highest_gsn()));
    }
  }
  return gap_end;
}

}  // namespace

Trimmer::Trimmer(JournaledGroup& group) : group_(group), growth_time_(group.runtime.get_monotonic_time()) {
  tasks_.spawn(trim_continuously());
}

Task<> Trimmer::trim_continuously() {
  while (true) {
    co_await sleep_for(group_.runtime, kMinimumInterval);
    co_await wait_for_signal(group_.runtime, group_.changed, kIdleInterval * get_pacing_factor(group_.appliance));
    if (!group_.copies.get_points().list_unknown_streams().empty()) continue;
    thinner_.sample_point();
    JournalFootprint footprint = group_.copies.get_footprint();
    observe_growth(footprint.retained_bytes);
    const std::optional<TrimTarget> target = choose_target(std::move(footprint));
    if (target && target->cause == TrimCause::kSize) thinner_.confirm_overwrites_below(target->point.gsn);
    // The commit pins the latest point if it passes it. A newer one that was offered meanwhile would be lost.
    std::optional<Semaphore::Reservation> freeze;
    if (target && target->point.gsn > group_.copies.get_points().find_latest_point().value_or(Point{}).gsn) {
      freeze = co_await group_.copies.freeze_points();
    }
    const Status committed = co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
      if (!group_.copies.get_points().list_unknown_streams().empty()) return {};
      if (target && has_offered_pending_bookmark(group_)) return {};
      if (hold_deferred_exclusion(group_, draft)) return {};
      if (target && hold_points_before_resyncs(group_, draft)) return {};
      if (target && add_covering_hosts_to_holds(group_, draft, target->point.gsn)) return {};
      if (target) {
        apply_target(draft, *target);
      } else {
        refresh_retention(draft);
      }
      thinner_.record_overwrites(draft);
      thinner_.drop_points(draft);
      sample_age(draft);
      return {};
    });
    if (!committed) continue;  // This coordinator is about to be destroyed.
    thinner_.finish_transaction();
    if (target && target->cause == TrimCause::kUnreadableLog) {
      group_.record_event("history_thinned",
                          fmt::format("a damaged batch of the only copy prevented a second one, so only kept points "
                                      "and held bookmarks remain before point={}",
                                      target->point.gsn));
    }
    if (target) previous_retained_bytes_ = group_.copies.get_footprint().retained_bytes;
  }
}

void Trimmer::observe_growth(uint64_t retained_bytes) {
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  recent_growth_bytes_ *= std::exp(-to_seconds(now - growth_time_) / to_seconds(kGrowthWindow));
  if (previous_retained_bytes_ && retained_bytes > *previous_retained_bytes_) {
    recent_growth_bytes_ += retained_bytes - *previous_retained_bytes_;
  }
  extra_headroom_bytes_ *= std::exp(-to_seconds(now - growth_time_) / to_seconds(kHeadroomWindow));
  growth_time_ = now;
  previous_retained_bytes_ = retained_bytes;
  const uint64_t size_limit_bytes = group_.store.get_spec()->settings().journal_size_bytes();
  if (retained_bytes > size_limit_bytes) {
    // The copies now delay appends, so the growth understates the demand.
    extra_headroom_bytes_ = std::min<double>(extra_headroom_bytes_ + recent_growth_bytes_ / 2, size_limit_bytes / 2.0);
  }
  const double turnover_seconds = to_seconds(kGrowthWindow) * size_limit_bytes / (recent_growth_bytes_ + 1);
  group_.copies.set_poll_delay(turnover_seconds / kReportsPerTurnover);
}

uint64_t Trimmer::predict_growth_bytes(Duration duration) const {
  return static_cast<uint64_t>(recent_growth_bytes_ * to_seconds(duration) / to_seconds(kGrowthWindow));
}

std::optional<Point> Trimmer::choose_size_target(JournalFootprint footprint) {
  const OfferedPoints& points = group_.copies.get_points();
  std::optional<Point> latest = points.find_latest_point();
  // One that trimming has passed is pinned already.
  const Gsn trim_gsn = from_proto(group_.store.get_retention()->trim_point());
  const bool has_passed_latest = latest && latest->gsn < trim_gsn;
  if (has_passed_latest) latest.reset();
  const std::optional<Point> newest = points.find_newest_label();
  const TrimPace pace{
      .headroom_bytes = predict_growth_bytes(kTrimLatency) + static_cast<uint64_t>(extra_headroom_bytes_),
      .step_bytes = predict_growth_bytes(kPreferredTrimInterval * get_pacing_factor(group_.appliance))};
  const auto spec = group_.store.get_spec();
  uint64_t size_limit_bytes = spec->settings().journal_size_bytes();
  // The log of a gap never offers a point of the group, and the resync that ends the gap may need its space.
  if (has_passed_latest && footprint.retained_bytes <= size_limit_bytes && lacks_space_for_history(group_.copies)) {
    const Gsn gap_end = find_known_gap_end(*spec, points, trim_gsn);
    std::erase_if(footprint.segments, [&](const LogSegment& each) { return each.last_gsn > gap_end; });
    size_limit_bytes /= kGapLogDivisor;
  }
  const std::optional<LogSegment> segment = choose_segment_to_trim(std::move(footprint), size_limit_bytes, pace,
                                                                   latest ? std::optional(latest->gsn) : std::nullopt);
  if (!segment || !newest) return std::nullopt;
  return segment->last_gsn >= newest->gsn ? *newest : Point{segment->last_gsn, segment->last_time};
}

std::optional<Point> Trimmer::find_unreadable_log_end(const JournalFootprint& footprint) const {
  const Gsn trim_gsn = from_proto(group_.store.get_retention()->trim_point());
  for (const LogSegment& segment : footprint.segments) {
    const CopyReport* copy =
        group_.copies.find_copy(segment.stream_id, group_.store.get_copy_set(segment.stream_id)->primary());
    if (copy != nullptr && segment.last_gsn > trim_gsn && from_proto(copy->unreadable_log_gsn()) > trim_gsn &&
        segment.last_gsn >= from_proto(copy->unreadable_log_gsn())) {
      return Point{segment.last_gsn, segment.last_time};
    }
  }
  return std::nullopt;
}

std::optional<Trimmer::TrimTarget> Trimmer::choose_target(JournalFootprint footprint) {
  const auto state = group_.store.get_state();
  // The transaction that ends the standby role pins a GSN of the initial copy; see pb::Activation::seeded_gsns.
  if (!state->has_offered_point() && !group_.store.get_spec()->pairing().is_standby()) {
    if (const auto range = group_.copies.get_points().find_range_at_or_after({})) {
      return TrimTarget{range->first, TrimCause::kInitialCopy};
    }
  }
  const Gsn trim_gsn = from_proto(group_.store.get_retention()->trim_point());
  const std::optional<Point> expired = thinner_.find_expired_point();
  if (expired && expired->gsn > trim_gsn) return TrimTarget{*expired, TrimCause::kAge};
  if (const auto end = find_unreadable_log_end(footprint)) return TrimTarget{*end, TrimCause::kUnreadableLog};
  const std::optional<Point> size_target = choose_size_target(std::move(footprint));
  if (size_target && size_target->gsn > trim_gsn && !thinner_.is_searching_below(size_target->gsn))
    return TrimTarget{*size_target, TrimCause::kSize};
  return std::nullopt;
}

void Trimmer::apply_target(GroupDraft& draft, const TrimTarget& target) {
  const OfferedPoints& points = group_.copies.get_points();
  const bool is_size_limited = target.cause == TrimCause::kSize && draft.state->has_offered_point();
  if (is_size_limited || target.cause == TrimCause::kUnreadableLog) thinner_.keep_points_below(draft, target.point.gsn);
  advance_trim_point(draft.retention.edit_value(), *draft.spec, *draft.state, points, target.point);
  if (target.cause == TrimCause::kInitialCopy) draft.state.edit_value().set_has_offered_point(true);
  if (is_size_limited != draft.state->is_size_limited()) draft.state.edit_value().set_is_size_limited(is_size_limited);
}

void Trimmer::refresh_retention(GroupDraft& draft) {
  const OfferedPoints& points = group_.copies.get_points();
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + kMinimumRefreshInterval + draft.retention->pins_size() * kRefreshIntervalPerPin;
  pb::Retention retention = *draft.retention;
  const JournalFootprint footprint = group_.copies.get_footprint();
  // A stream that was behind the trim point has caught up far enough to release a segment.
  const bool has_passed_segment = std::ranges::any_of(footprint.segments, [&](const LogSegment& segment) {
    return segment.last_gsn <= from_proto(retention.trim_point());
  });
  if (has_passed_segment || must_trim_initial_copies(footprint, draft.spec->settings().journal_size_bytes())) {
    advance_trim_point(retention, *draft.spec, *draft.state, points, {});
  } else {
    replace_required_pins(retention, compute_required_pins(group_.get_snapshot(draft), retention.trim_cut()));
  }
  if (!google::protobuf::util::MessageDifferencer::Equals(retention, *draft.retention) &&
      !hold_points_before_resyncs(group_, draft)) {
    draft.retention.edit_value() = std::move(retention);
  }
}

void Trimmer::sample_age(GroupDraft& draft) {
  const Duration elapsed = group_.store.get_elapsed_time();
  const Duration interval = get_age_sample_interval(Duration(draft.spec->settings().retention_us()));
  const auto& samples = draft.state->age_samples();
  if (!samples.empty() && elapsed < Duration(samples.rbegin()->elapsed_us()) + interval) return;
  const std::optional<Point> newest = group_.copies.get_points().find_newest_label();
  if (!newest || (!samples.empty() && newest->gsn <= from_proto(samples.rbegin()->point().gsn()))) return;
  pb::CoordinatorState& state = draft.state.edit_value();
  const std::vector<KeptPoint> kept_points = list_kept_points(*draft.retention);
  const Gsn oldest_gsn =
      kept_points.empty() ? from_proto(draft.retention->trim_point()) : kept_points.front().point.gsn;
  erase_elements(*state.mutable_age_samples(), [&](const pb::CoordinatorState::AgeSample& sample) {
    return from_proto(sample.point().gsn()) <= oldest_gsn;
  });
  pb::CoordinatorState::AgeSample& sample = *state.add_age_samples();
  sample.set_elapsed_us(elapsed.count());
  *sample.mutable_point() = to_proto(*newest);
}

}  // namespace tidemark::coordinator
