#include "coordinator/archiving/archive_status.h"

#include "archive/stream_upkeep.h"
#include "coordinator/archiving/group_definition.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kArchiveLagLimit = 60s;

// Returns the newest point up to which nothing is left to archive, or zero.
Point find_archived_point(RestorableGroup& group) {
  const auto spec = group.store.get_spec();
  if (group.archive.url != spec->settings().archive().url()) return {};
  Point archived = group.archive.defined_point;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (stream.is_joining()) continue;
    const auto report = group.archive.streams.find(stream.id());
    const Point covered = report == group.archive.streams.end() ? Point() : from_proto(report->second.covered_point());
    const Gsn last_gsn = group.copies.get_points().get_last_covered_gsn(stream.id());
    if (!is_active(stream) && covered.gsn >= std::min(from_proto(stream.retired_after()), last_gsn) &&
        group.copies.get_points().find_summary(stream.id()) != nullptr) {
      continue;
    }
    const Point before_stream{from_proto(stream.required_after()), to_wall_time(stream.required_after_time_us())};
    archived = std::ranges::min(archived, std::ranges::max(covered, before_stream, {}, &Point::gsn), {}, &Point::gsn);
  }
  const auto range = group.copies.get_points().find_range_at_or_before(archived.gsn);
  const bool is_in_gap = range && !range->contains(archived.gsn) &&
                         range->last.gsn >= from_proto(group.store.get_retention()->trim_point());
  return is_in_gap ? range->last : archived;
}

std::optional<Duration> measure_lag(CopyMonitor& copies, Point archived) {
  const std::optional<Point> latest = copies.get_points().find_latest_point();
  if (!latest || archived.gsn.is_zero()) return std::nullopt;
  return std::max(latest->time - archived.time, 0us);
}

// Returns the last GSN of each interval by the GSN before it. They do not overlap.
std::map<Gsn, Gsn> list_unreadable_intervals(RestorableGroup& group) {
  const auto spec = group.store.get_spec();
  std::multimap<Gsn, Gsn> intervals;
  for (const auto& [stream_id, report] : group.archive.streams) {
    const pb::StreamSpec* stream = find_stream(*spec, stream_id);
    if (stream == nullptr || stream->is_joining()) continue;
    const Gsn lowest =
        std::max(from_proto(stream->required_after()), from_proto(spec->settings().archive().after_gsn()));
    for (const auto& interval : report.unreadable_intervals()) {
      if (from_proto(interval.last()) <= lowest) continue;
      intervals.emplace(std::max(lowest, from_proto(interval.after())), from_proto(interval.last()));
    }
  }
  std::map<Gsn, Gsn> merged;
  for (const auto& [after, last] : intervals) {
    Gsn& merged_last = merged.empty() || merged.rbegin()->second < after ? merged[after] : merged.rbegin()->second;
    merged_last = std::max(merged_last, last);
  }
  return merged;
}

bool is_lock_overdue(const RestorableGroup& group, WallTime locked_until) {
  const auto spec = group.store.get_spec();
  const WallTime now = group.runtime.get_wall_time();
  return archive::get_object_lock(spec->settings(), now).end_time > std::max(locked_until, now + kArchiveLagLimit) &&
         now - to_wall_time(spec->settings().lock().periods().rbegin()->start_time_us()) > kArchiveLagLimit &&
         group.runtime.get_monotonic_time() - group.archive.start_time > kArchiveLagLimit;
}

}  // namespace

ArchiveUpkeepState combine_archive_reports(const RestorableGroup& group) {
  const ArchiveProgress& progress = group.archive;
  ArchiveUpkeepState state{
      .undeletable_bytes = progress.undeletable_definition_bytes + progress.undeletable_stream_bytes,
      .locked_until = progress.locked_until,
      .is_requested_scrub_complete = progress.completed_scrub_id == progress.scrub_id};
  const auto add_report = [&](const pb::StreamArchiveReport& report) {
    state.stored_bytes += report.stored_bytes();
    state.undeletable_bytes += report.undeletable_bytes();
    state.locked_until = std::min(state.locked_until, to_wall_time(report.locked_until_us()));
    state.scrub_time = std::min(state.scrub_time, to_wall_time(report.scrub_time_us()));
    state.is_requested_scrub_complete &= report.completed_scrub_id() == progress.scrub_id;
    state.damaged_span_count += report.damaged_span_count();
    if (state.damage.empty()) state.damage = report.damage();
    if (state.problem.empty()) state.problem = report.problem();
  };
  state.problem = progress.problem;
  for (const auto& [stream_id, report] : progress.streams) add_report(report);
  for (const auto& [stream_id, report] : progress.retired_streams) add_report(report);
  const auto spec = group.store.get_spec();
  const auto lacks_report = [&](const pb::StreamSpec& stream) {
    return !stream.is_joining() && !progress.streams.contains(stream.id());
  };
  if (progress.streams.empty() || std::ranges::any_of(spec->streams(), lacks_report)) add_report({});
  return state;
}

Json describe_archive(RestorableGroup& group) {
  const auto spec = group.store.get_spec();
  if (spec->settings().archive().url().empty()) return nullptr;
  const ArchiveUpkeepState state = combine_archive_reports(group);
  Json gaps = Json::array();
  for (const auto& [after, last] : list_unreadable_intervals(group)) {
    gaps.push_back({{"after", format_gsn(after)}, {"before", format_gsn(get_next_gsn(last))}});
  }
  const Point archived = find_archived_point(group);
  const std::optional<Duration> lag = measure_lag(group.copies, archived);
  return {{"url", spec->settings().archive().url()},
          {"retention_seconds", to_seconds(get_archive_retention(spec->settings()))},
          {"lag_seconds", lag ? Json(to_seconds(*lag)) : Json()},
          {"bytes", state.stored_bytes},
          {"undeletable_bytes", state.undeletable_bytes},
          {"locked_until",
           state.locked_until > group.runtime.get_wall_time() ? Json(format_time(state.locked_until)) : Json()},
          {"scrub_time", state.scrub_time == WallTime() ? Json() : Json(format_time(state.scrub_time))},
          {"damage_count", state.damaged_span_count},
          {"failing", !state.problem.empty()},
          {"latest_point", archived.gsn.is_zero() ? Json() : Json(format_gsn(archived.gsn))},
          {"gaps", std::move(gaps)}};
}

void add_archive_reasons(RestorableGroup& group, pb::RecoveryReport& report) {
  const ArchiveProgress& progress = group.archive;
  if (progress.url.empty()) return;
  const ArchiveUpkeepState state = combine_archive_reports(group);
  if (state.damaged_span_count != 0) {
    report.add_reasons(
        fmt::format("archive={} has missing or damaged objects, so some of its points may not restore: {}",
                    progress.url, state.damage));
    report.add_history_reasons(*report.reasons().rbegin());
  }
  if (!state.problem.empty())
    return report.add_reasons(fmt::format("writing to archive={} fails: {}", progress.url, state.problem));
  if (is_lock_overdue(group, state.locked_until)) {
    report.add_reasons(
        fmt::format("the objects of archive={} are not yet locked until the group's deadline", progress.url));
    report.add_history_reasons(*report.reasons().rbegin());
  }
  const Duration lag = measure_lag(group.copies, find_archived_point(group))
                           .value_or(group.runtime.get_monotonic_time() - progress.start_time);
  if (lag > kArchiveLagLimit && report.has_latest_point()) {
    report.add_reasons(
        fmt::format("archive={} is more than {} behind", progress.url, format_duration(kArchiveLagLimit)));
  }
}

Gsn get_oldest_unarchived_gsn(RestorableGroup& group) {
  return group.store.get_spec()->settings().archive().url().empty() ? kMaximumGsn : find_archived_point(group).gsn;
}

}  // namespace tidemark::coordinator
