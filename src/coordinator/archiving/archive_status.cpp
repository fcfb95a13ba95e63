#include "coordinator/archiving/archive_status.h"

#include "archive/archive_location.h"
#include "archive/stream_upkeep.h"
#include "control/store/keys.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/points/bookmarks.h"
#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kArchiveLagLimit = 60s;
// Release 0.6.0 does not report the lock of its direction.
constexpr uint16_t kPairedLockClusterVersion = 5;

// Returns the point up to which the archive has `stream`, or nullopt if no later offered point needs more of it.
std::optional<Point> find_archived_coverage(RestorableGroup& group, const pb::StreamSpec& stream) {
  if (stream.is_joining()) return std::nullopt;
  const auto report = group.archive.streams.find(stream.id());
  const Point covered = report == group.archive.streams.end() ? Point() : from_proto(report->second.covered_point());
  const OfferedPoints& points = group.copies.get_points();
  const Gsn last_gsn = std::min(points.get_last_covered_gsn(stream.id()),
                                is_active(stream) ? kMaximumGsn : from_proto(stream.retired_after()));
  if ((!is_active(stream) || stream.is_excluded() || !last_gsn.is_zero()) && covered.gsn >= last_gsn &&
      points.find_summary(stream.id()) != nullptr)
    return std::nullopt;
  const Point before_stream{from_proto(stream.required_after()), to_wall_time(stream.required_after_time_us())};
  return std::ranges::max(covered, before_stream, {}, &Point::gsn);
}

// A silent host stops the group's points, but not those of the other hosts.
std::optional<Duration> measure_lag(RestorableGroup& group, Point archived) {
  const std::optional<Point> latest = group.copies.get_points().find_latest_point();
  if (!latest || archived.gsn.is_zero()) return std::nullopt;
  Duration lag = std::max(latest->time - archived.time, 0us);
  const std::map<std::string, Point> host_points = group.copies.get_points().list_untrimmed_host_points(kMaximumGsn);
  const auto spec = group.store.get_spec();
  for (const pb::StreamSpec& stream : spec->streams()) {
    const auto host_point = host_points.find(stream.host());
    if (host_point == host_points.end()) continue;
    const Point defined = group.archive.defined_label;
    const WallTime time = std::min(defined.time, find_archived_coverage(group, stream).value_or(defined).time);
    lag = std::max(lag, host_point->second.time - std::max(time, archived.time));
  }
  return lag;
}

// A stream checks a new hold a few seconds late, but reports the first two conditions together with its coverage.
bool lacks_held_image(const pb::StreamArchiveReport& report, Gsn gsn) {
  const auto contains = [gsn](const pb::StreamArchiveReport::Interval& interval) {
    return from_proto(interval.after()) < gsn && gsn <= from_proto(interval.last());
  };
  return gsn < from_proto(report.first_covered_gsn()) || std::ranges::any_of(report.unreadable_intervals(), contains) ||
         std::ranges::any_of(
             report.unreadable_kept_gsns(), [gsn](const pb::Gsn& kept) { return from_proto(kept) == gsn; });
}

// Returns the points of the held bookmarks that have expired or do not restore.
std::set<Gsn> list_unarchived_holds(RestorableGroup& group) {
  std::set<Gsn> gsns = group.archive.unarchived_hold_gsns;
  const auto retention = group.store.get_retention();
  const auto spec = group.store.get_spec();
  for (const Pin& pin : retention->pins()) {
    if (pin.owner() != pb::PIN_OWNER_BOOKMARK) continue;
    const Bookmark bookmark = group.store.get_bookmark(pin.name());
    const auto lacks_image = [&](StreamId stream_id) {
      const auto report = group.archive.streams.find(stream_id);
      if (report == group.archive.streams.end() ||
          !lacks_held_image(report->second, get_stream_gsn(pin.cut(), stream_id)))
        return false;
      const pb::StreamSpec* stream = find_stream(*spec, stream_id);
      return stream != nullptr && std::ranges::count(pin.excluded_hosts(), stream->host()) == 0;
    };
    if (std::ranges::any_of(list_bookmark_streams(group.copies.get_points(), *bookmark), lacks_image))
      gsns.insert(from_proto(bookmark->point().gsn()));
  }
  const auto& history = group.archive.history;
  std::erase_if(gsns, [&](Gsn gsn) { return gsn.is_zero() || (history && history->is_inherited(gsn)); });
  return gsns;
}

// Ascending, and not adjacent.
std::vector<archive::GsnInterval> list_unreadable_intervals(RestorableGroup& group) {
  const auto spec = group.store.get_spec();
  const auto& history = group.archive.history;
  const auto inherited_intervals = history ? history->list_inherited_intervals() : std::vector<archive::GsnInterval>();
  std::vector<archive::GsnInterval> intervals;
  for (const auto& [stream_id, report] : group.archive.streams) {
    const pb::StreamSpec* stream = find_stream(*spec, stream_id);
    if (stream == nullptr || stream->is_joining()) continue;
    const Gsn lowest =
        std::max(from_proto(stream->required_after()), from_proto(spec->settings().archive().after_gsn()));
    for (const auto& interval : report.unreadable_intervals()) {
      Gsn after = std::max(lowest, from_proto(interval.after()));
      const Gsn last = from_proto(interval.last());
      for (const archive::GsnInterval& inherited : inherited_intervals) {
        if (after < std::min(inherited.after, last)) intervals.push_back({after, std::min(inherited.after, last)});
        after = std::max(after, inherited.last);
      }
      if (after < last) intervals.push_back({after, last});
    }
  }
  for (const Gsn gsn : list_unarchived_holds(group)) intervals.push_back({get_previous_gsn(gsn), gsn});
  return archive::merge_intervals(std::move(intervals));
}

bool is_lock_overdue(const RestorableGroup& group, WallTime locked_until) {
  const auto spec = group.store.get_spec();
  const WallTime now = group.runtime.get_wall_time();
  return archive::get_object_lock(spec->settings(), now).end_time > std::max(locked_until, now + kArchiveLagLimit) &&
         now - to_wall_time(spec->settings().lock().periods().rbegin()->start_time_us()) > kArchiveLagLimit &&
         group.runtime.get_monotonic_time() - group.archive.start_time > kArchiveLagLimit;
}

}  // namespace

Point find_archived_label(RestorableGroup& group, Point limit) {
  const auto spec = group.store.get_spec();
  if (group.archive.url != spec->settings().archive().url()) return {};
  for (const pb::StreamSpec& stream : spec->streams())
    limit = std::ranges::min(limit, find_archived_coverage(group, stream).value_or(limit), {}, &Point::gsn);
  return limit;
}

std::optional<Point> find_last_journal_point(RestorableGroup& group, Point label) {
  if (label.gsn.is_zero()) return label;
  const auto range = group.copies.get_points().find_range_at_or_before(label.gsn);
  if (range && range->contains(label.gsn)) return label;
  if (range && range->last.gsn >= from_proto(group.store.get_retention()->trim_point())) return range->last;
  return std::nullopt;
}

Point find_archived_point(RestorableGroup& group) {
  return find_last_journal_point(group, find_archived_label(group, group.archive.defined_point))
      .value_or(group.archive.last_archived_point);
}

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
  state.locked_until = std::max(state.locked_until, progress.directory_locked_until);
  return state;
}

WallTime get_archive_locked_until(const RestorableGroup& group, const PairedDirection& paired) {
  const WallTime locked_until = combine_archive_reports(group).locked_until;
  const auto spec = group.store.get_spec();
  // In pair epoch 0, the other direction has no point.
  if (!spec->has_pairing() || get_pair_epoch(*spec) == 0) return locked_until;
  if (paired.state && paired.state->has_archive_locked_until_us())
    return std::min(locked_until, to_wall_time(paired.state->archive_locked_until_us()));
  return group.runtime.get_cluster_version().get_message_version() < kPairedLockClusterVersion ? locked_until
                                                                                               : WallTime();
}

Json describe_archive(RestorableGroup& group, const PairedDirection& paired) {
  const auto spec = group.store.get_spec();
  if (spec->settings().archive().url().empty()) return nullptr;
  const ArchiveUpkeepState state = combine_archive_reports(group);
  Json gaps = Json::array();
  for (const auto& [after, last] : list_unreadable_intervals(group)) {
    gaps.push_back({{"after", format_gsn(after)}, {"before", format_gsn(get_next_gsn(last))}});
  }
  const Point archived = find_archived_point(group);
  const std::optional<Duration> lag = measure_lag(group, archived);
  const WallTime locked_until = get_archive_locked_until(group, paired);
  return {{"url", spec->settings().archive().url()},
          {"retention_seconds", to_seconds(get_archive_retention(spec->settings()))},
          {"lag_seconds", lag ? Json(to_seconds(*lag)) : Json()},
          {"bytes", state.stored_bytes},
          {"undeletable_bytes", state.undeletable_bytes},
          {"locked_until", locked_until > group.runtime.get_wall_time() ? Json(format_time(locked_until)) : Json()},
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
  report.set_archive_locked_until_us(to_microseconds(state.locked_until));
  if (state.damaged_span_count != 0) {
    report.add_reasons(
        fmt::format("archive={} has missing or damaged objects, so some of its points may not restore: {}",
                    progress.url, state.damage));
    report.add_history_reasons(*report.reasons().rbegin());
  }
  // After a switchover, a direction still uploads the end of its history.
  const auto add_upload_reason = [&](const std::string& reason) {
    report.add_reasons(reason);
    if (find_archived_point(group).gsn < from_proto(report.latest_point().gsn())) report.add_history_reasons(reason);
  };
  if (!state.problem.empty())
    return add_upload_reason(fmt::format("writing to archive={} fails: {}", progress.url, state.problem));
  const pb::ArchiveLocation own = archive::get_own_location(*group.store.get_spec());
  // Until a fork has a point, `latest` is that of its parent.
  if (own.directory_id() != 0 && report.has_latest_point() && find_archived_point(group).gsn.is_zero()) {
    report.add_reasons(fmt::format("in archive={}, this site's fork id={} has no confirmed point yet", progress.url,
                                   format_id(own.directory_id())));
  } else if (progress.conflicting_directory_id) {
    report.add_reasons(fmt::format(
        "in archive={}, the group's name does not select this site's directory id={}, because another copy of the "
        "deployment has written to id={}; if this site is production, pass its id as --group, and give the group "
        "another "
        "URL or delete the other directory",
        progress.url, format_id(archive::get_directory_id(own)), format_id(*progress.conflicting_directory_id)));
  }
  if (is_lock_overdue(group, state.locked_until)) {
    report.add_reasons(
        fmt::format("the objects of archive={} are not yet locked until the group's deadline", progress.url));
    report.add_history_reasons(*report.reasons().rbegin());
  }
  const Duration lag =
      measure_lag(group, find_archived_point(group)).value_or(group.runtime.get_monotonic_time() - progress.start_time);
  if (lag > kArchiveLagLimit && report.has_latest_point()) {
    add_upload_reason(
        fmt::format("archive={} is more than {} behind", progress.url, format_duration(kArchiveLagLimit)));
  }
}

}  // namespace tidemark::coordinator
