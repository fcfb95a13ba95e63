#include "coordinator/points/point_resolver.h"

#include <algorithm>

#include "control/group_pacing.h"
#include "control/image_record.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/archiving/archived_resolution.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_errors.h"
#include "coordinator/points/time_resolution.h"
#include "coordinator/retention/lost_trims.h"
#include "coordinator/stream_calls.h"
#include "protocol/pair_epoch.h"
#include "protocol/point_age.h"

namespace tidemark::coordinator {
namespace {

// The wait for a point or time after the latest offered point, which may be in transit.
constexpr Duration kArrivalTimeout = 2s;
constexpr Duration kGrantTimeout = 5s;
constexpr Duration kGrantRetryDelay = 100ms;

// Returns the cut that a bookmark holds under `address`.
Result<ImageCut> select_bookmarked_cut(const GroupStore& store, const GroupSnapshot& group, Gsn address,
                                       const HostSet& excluded_hosts) {
  Result<ImageCut> cut = make_not_offered_error(group, "point=" + format_gsn(address), address, excluded_hosts);
  for (const Bookmark& bookmark : store.list_bookmarks()) {
    if (!cut && from_proto(bookmark->point().gsn()) == address)
      cut = select_bookmark_cut(group, *bookmark, excluded_hosts);
  }
  return cut;
}

// Fails unless a point that is still missing afterwards has not been offered by any coordinator.
Task<Status> wait_for_latest_point(JournaledGroup& group, HostSet excluded_hosts, Duration timeout,
                                   std::function<bool(Point)> predicate) {
  // An imported group has no point in transit.
  if (std::ranges::any_of(group.store.get_spec()->former_archives(), &pb::ArchiveLocation::awaits_failover))
    co_return Status{};
  const bool has_arrived = co_await wait_until(group.runtime, group.changed, timeout, [&] {
    const std::optional<Point> latest = group.copies.get_points().find_latest_point(excluded_hosts);
    return latest && predicate(*latest);
  });
  if (has_arrived) co_return Status{};
  const std::vector<StreamId> stream_ids = group.copies.get_points().list_streams_at(kMaximumGsn, excluded_hosts);
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  co_return Status{};
}

pb::FindLabel make_label_request(Gsn gsn) {
  pb::FindLabel request;
  *request.mutable_gsn() = to_proto(gsn);
  return request;
}

// Bookmarks and pins keep labels that no stream's log needs to have. One that lacks a host can have an earlier time
// than that host's write at its point.
std::vector<Point> list_recorded_labels(JournaledGroup& group, const HostSet& excluded_hosts) {
  const GroupStore& store = group.store;
  const OfferedPoints& points = group.copies.get_points();
  std::vector<Point> labels;
  const auto has_requested_hosts = [&](const auto& record) {
    return std::ranges::includes(excluded_hosts, to_host_set(record.excluded_hosts()));
  };
  // After a restore, a bookmark of the lost history can have a GSN that the journal has assigned again.
  const bool has_fork = store.get_spec()->has_archive_fork();
  const auto precedes_its_range = [&](Point label) {
    const auto range = points.find_range_at_or_before(label.gsn, excluded_hosts);
    return range && range->has_first_label && label.time < range->first.time;
  };
  for (const auto& bookmark : store.list_bookmarks()) {
    if (has_fork && precedes_its_range(from_proto(bookmark->point()))) continue;
    if (has_requested_hosts(*bookmark)) labels.push_back(from_proto(bookmark->point()));
  }
  const auto retention = store.get_retention();
  for (const auto& image : store.list_images()) {
    // The time of a salvage image is that of a nearby write, not the label of its base.
    if (image->has_salvage() || !get_underlying_salvage_id(image->id()).empty()) continue;
    const Pin* pin = find_pin(*retention, get_image_pin_id(image->id()));
    if (pin != nullptr && has_requested_hosts(*pin)) labels.push_back(from_proto(image->point()));
  }
  std::erase_if(labels, [&](const Point& label) {
    return points.is_at_unlabelled_boundary(label.gsn) || is_final_cut_address(label.gsn);
  });
  return labels;
}

Task<Result<ResolvedPoint>> resolve_gsn(JournaledGroup& group, Gsn gsn, HostSet excluded_hosts) {
  if (is_final_cut_address(gsn)) {
    CO_ASSIGN_OR_RETURN(const ImageCut cut,
                        select_bookmarked_cut(group.store, group.get_snapshot(), gsn, excluded_hosts));
    co_return ResolvedPoint{cut.get_point()};
  }
  CO_RETURN_IF_ERROR(co_await wait_for_latest_point(group, excluded_hosts, kArrivalTimeout,
                                                    [&](Point latest) { return latest.gsn >= gsn; }));
  // A stale mirror may lack the pin that keeps the point offered.
  if (!check_point_is_offered(group.get_snapshot(), gsn, excluded_hosts))
    CO_RETURN_IF_ERROR(co_await group.appliance.mirror.synchronize());
  CO_RETURN_IF_ERROR(check_point_is_offered(group.get_snapshot(), gsn, excluded_hosts));
  const OfferedPoints& points = group.copies.get_points();
  const OfferedRange range = *points.find_range_at_or_before(gsn, excluded_hosts);
  std::vector<Point> labels = list_recorded_labels(group, excluded_hosts);
  append_labels(range, labels);
  if (std::ranges::find(labels, gsn, &Point::gsn) == labels.end()) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<Point> stream_labels,
        co_await find_labels(group.appliance, make_label_request(gsn), points.list_streams_at(gsn, excluded_hosts)));
    // Trimming may have removed the point and its label meanwhile.
    CO_RETURN_IF_ERROR(check_point_is_offered(group.get_snapshot(), gsn, excluded_hosts));
    labels.insert(labels.end(), stream_labels.begin(), stream_labels.end());
  }
  co_return ResolvedPoint{label_gsn(gsn, std::move(labels), range)};
}

// Returns the streams of every image in those of the joined `ranges` that span `time`.
std::vector<StreamId> list_streams_near(const OfferedPoints& points, const std::vector<OfferedRange>& ranges,
                                        WallTime time, const HostSet& excluded_hosts) {
  std::set<StreamId> stream_ids;
  for (const OfferedRange& joined : ranges) {
    if (joined.first.time > time) break;
    if (joined.last.time < time) continue;
    for (auto part = points.find_range_at_or_after(joined.first.gsn, excluded_hosts);
         part && part->first.gsn <= joined.last.gsn;
         part = points.find_range_at_or_after(get_next_gsn(part->last.gsn), excluded_hosts)) {
      std::ranges::copy(points.list_streams_at(part->first.gsn, excluded_hosts),
                        std::inserter(stream_ids, stream_ids.end()));
    }
  }
  return {stream_ids.begin(), stream_ids.end()};
}

Task<Result<pb::RequestGrant::Reply>> request_grant(StoredGroup& group) {
  const pb::RequestGrant request = build_point_request(group.get_name());
  const Site site = group.store.get_spec()->serving_site() == pb::SERVING_SITE_SOURCE ? Site::kSource : Site::kRecovery;
  co_return co_await group.appliance.router.get_coordinator_route(site, group.get_name()).call(request, kGrantTimeout);
}

// The labels are fetched after the snapshot `ranges`, so they include every write in it.
Task<Result<TimeResolution>> resolve_time_in_ranges(ReplicatedGroup& group, WallTime time,
                                                    std::vector<OfferedRange> ranges, HostSet excluded_hosts) {
  pb::FindLabel request;
  request.set_time_us(to_microseconds(time));
  CO_ASSIGN_OR_RETURN(std::vector<Point> labels,
                      co_await find_labels(group.appliance, request,
                                           list_streams_near(group.copies.get_points(), ranges, time, excluded_hosts)));
  std::ranges::copy(list_recorded_labels(group, excluded_hosts), std::back_inserter(labels));
  co_return resolve_time(time, std::move(labels), ranges);
}

Task<Result<ResolvedPoint>> resolve_wall_time(ReplicatedGroup& group, WallTime time, HostSet excluded_hosts) {
  // The next point of an idle group can be more than kArrivalTimeout away.
  TaskScope round_request;
  const std::optional<Point> latest_point = group.copies.get_points().find_latest_point(excluded_hosts);
  if (latest_point && latest_point->time < time && get_idle_watermark_delay(group) > 0us)
    round_request.spawn(request_watermark_round(group));
  CO_RETURN_IF_ERROR(co_await wait_for_latest_point(group, excluded_hosts, kArrivalTimeout,
                                                    [&](Point latest) { return latest.time >= time; }));
  CO_ASSIGN_OR_RETURN(
      TimeResolution resolution,
      co_await resolve_time_in_ranges(group, time, group.copies.get_points().list_ranges_near(time, excluded_hosts),
                                      excluded_hosts));
  if (resolution.has_backward_labels) {
    CO_ASSIGN_OR_RETURN(
        resolution, co_await resolve_time_in_ranges(group, time, group.copies.get_points().list_ranges(excluded_hosts),
                                                    excluded_hosts));
  }
  const std::string warning = describe_backward_labels(resolution);
  if (resolution.has_backward_labels) TIDEMARK_PROBE("coordinator_backward_labels");
  if (resolution.point && group.copies.get_points().is_offered(resolution.point->gsn, excluded_hosts)) {
    co_return ResolvedPoint{*resolution.point, warning};
  }
  const OfferedPoints& points = group.copies.get_points();
  const auto kept = points.find_range_at_or_before(resolution.position, excluded_hosts);
  // A time after the latest point is not rounded down, since that would hide a lag.
  if (kept && points.is_in_thinned_history(kept->last.gsn) && points.is_in_thinned_history(resolution.position) &&
      kept->last.time <= time && points.find_latest_point(excluded_hosts).value().time > time) {
    TIDEMARK_PROBE("coordinator_time_rounded_down");
    co_return round_time_down(time, kept->last, warning);
  }
  Error error =
      make_not_offered_error(group.get_snapshot(), "time=" + format_time(time), resolution.position, excluded_hosts)
          .error();
  if (!warning.empty()) error.message += "; " + warning;
  co_return std::unexpected(std::move(error));
}

Task<Result<ResolvedPoint>> resolve_in_journal(ReplicatedGroup& group, std::string when, WallTime now,
                                               HostSet excluded_hosts) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries(excluded_hosts, kCopyTimeout));
  // The newest point is never trimmed, and a failover to it must not depend on another query.
  if (when != kLatestPointName)
    CO_RETURN_IF_ERROR(co_await limit_control_wait(group.runtime, recover_lost_trims(group)));
  if (when == kLatestPointName) {
    if (const auto latest = group.copies.get_points().find_latest_point(excluded_hosts))
      co_return ResolvedPoint{*latest};
    co_return make_not_offered_error(group.get_snapshot(), when, kMaximumGsn, excluded_hosts);
  }
  if (const Result<Gsn> gsn = parse_gsn(when)) co_return co_await resolve_gsn(group, *gsn, excluded_hosts);
  if (validate_name("bookmark", when)) {
    const auto bookmark = group.store.get_bookmark(when);
    if (bookmark.exists()) co_return co_await resolve_gsn(group, from_proto(bookmark->point().gsn()), excluded_hosts);
    if (const pb::PendingBookmark* pending = find_pending_bookmark(*group.store.get_state(), when))
      co_return std::unexpected(Error{ErrorCode::kPointNotOffered, explain_missing_bookmark(*pending)});
    co_return make_error(ErrorCode::kNotFound,
                         "bookmark={} does not exist in group={}; use latest, a point such as 1.42, a name from "
                         "`bookmark list`, an RFC 3339 time with a zone, or a relative time such as \"5m ago\"",
                         when, group.get_name());
  }
  CO_ASSIGN_OR_RETURN(const WallTime time, parse_absolute_or_relative_time(when, now));
  co_return co_await resolve_wall_time(group, time, excluded_hosts);
}

// `wait_cause` receives a description of what the call is waiting for.
Task<Result<Point>> capture_point_without_timeout(JournaledGroup& group, HostSet excluded_hosts,
                                                  std::optional<pb::RequestGrant::Reply>& grant,
                                                  std::string& wait_cause) {
  while (true) {
    wait_cause = "the sequencer does not answer";
    if (!grant) {
      const Result<pb::RequestGrant::Reply> reply = co_await request_grant(group);
      if (!reply) {
        wait_cause = fmt::format("the sequencer is unavailable ({})", reply.error().message);
        co_await sleep_for(group.runtime, kGrantRetryDelay);
        continue;
      }
      grant = *reply;
    }
    const Point granted = from_proto(grant->first());
    wait_cause = fmt::format("point={} was granted but is not offered yet", granted.gsn);
    std::optional<OfferedRange> range;
    while (!(range = group.copies.get_points().find_range_at_or_after(granted.gsn, excluded_hosts))) {
      co_await group.changed.wait();
    }
    // Only within one term does a higher GSN imply a later grant.
    if (range->first.gsn.term == granted.gsn.term && range->term_id == grant->term_id()) {
      co_return range->contains(granted.gsn) ? granted : range->last;
    }
    TIDEMARK_PROBE("coordinator_grant_repeated");
    grant.reset();
    co_await sleep_for(group.runtime, kGrantRetryDelay);
  }
}

}  // namespace

Duration get_idle_watermark_delay(const ReplicatedGroup& group) {
  const auto spec = group.store.get_spec();
  if (spec->serving_site() == pb::SERVING_SITE_SOURCE) return get_idle_point_delay(group.source.report);
  return get_failed_over_idle_interval(group.appliance, *spec) - kMinimumIdleInterval;
}

Task<> request_watermark_round(StoredGroup& group) { std::ignore = co_await request_grant(group); }

Task<Result<std::vector<Point>>> find_labels(ApplianceContext& appliance, pb::FindLabel request,
                                             std::vector<StreamId> stream_ids) {
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await call_primaries(appliance, address_to_streams(request, stream_ids), kCopyTimeout));
  std::vector<Point> labels;
  for (const pb::FindLabel::Reply& reply : replies) append_labels(reply, labels);
  co_return labels;
}

Task<Result<ResolvedPoint>> resolve_failover_point(RestorableGroup& group, std::string when, HostSet excluded_hosts) {
  const WallTime now = group.runtime.get_wall_time();
  Result<ResolvedPoint> local = co_await resolve_in_journal(group, when, now, excluded_hosts);
  co_return co_await resolve_in_archive(group, std::move(when), now, std::move(excluded_hosts), std::move(local));
}

Task<Result<ResolvedPoint>> resolve_point(RestorableGroup& group, std::string when, HostSet excluded_hosts) {
  const auto is_current = [&group](Point point) { return !precedes_site_change(point.gsn, *group.store.get_spec()); };
  CO_ASSIGN_OR_RETURN(ResolvedPoint resolved, co_await resolve_failover_point(group, when, excluded_hosts));
  if (when != kLatestPointName || is_current(resolved.point)) co_return resolved;
  // The first point after a switchover may be in transit.
  CO_RETURN_IF_ERROR(co_await wait_for_latest_point(group, excluded_hosts, kArrivalTimeout, is_current));
  CO_ASSIGN_OR_RETURN(resolved, co_await resolve_failover_point(group, when, excluded_hosts));
  if (is_current(resolved.point)) co_return resolved;
  co_return make_error(ErrorCode::kPointNotOffered,
                       "latest is not offered in group={}: this direction has offered no point since the last change "
                       "of sites, and its point={} is from {}; choose a point from `point list`",
                       group.get_name(), resolved.point.gsn, format_time(resolved.point.time));
}

bool precedes_site_change(Gsn gsn, const pb::GroupSpec& spec) {
  return spec.has_pairing() && get_pair_epoch(get_generation(gsn.term)) < get_pair_epoch(spec);
}

Result<ImageCut> select_cut(RestorableGroup& group, const GroupDraft& draft, Point point,
                            const HostSet& excluded_hosts) {
  const GroupSnapshot snapshot = group.get_snapshot(draft);
  Result<ImageCut> cut = is_final_cut_address(point.gsn)
                             ? select_bookmarked_cut(group.store, snapshot, point.gsn, excluded_hosts)
                             : ImageCut::select_offered(snapshot, point, excluded_hosts);
  const pb::ImageCut* archived =
      group.archive_reads.find_reserved_cut(point.gsn, excluded_hosts, group.runtime.get_monotonic_time());
  return cut || archived == nullptr ? cut : ImageCut::select_archived(snapshot, *archived, excluded_hosts);
}

bool may_be_archived(const RestorableGroup& group, const Error& error) {
  return error.code == ErrorCode::kPointNotOffered && has_archived_points(*group.store.get_spec());
}

Task<Result<Point>> capture_point(JournaledGroup& group, HostSet excluded_hosts, Duration timeout,
                                  std::optional<pb::RequestGrant::Reply>* grant) {
  std::optional<pb::RequestGrant::Reply> local_grant;
  std::string wait_cause;
  Result<Point> point =
      co_await run_with_timeout(group.runtime, timeout,
                                capture_point_without_timeout(group, std::move(excluded_hosts),
                                                              grant != nullptr ? *grant : local_grant, wait_cause));
  if (point) co_return point;
  co_return make_error(ErrorCode::kTimeout, "group={} offered no new point within timeout={}: {}; see `group status`",
                       group.get_name(), format_duration(timeout), wait_cause);
}

Task<Result<Json>> grant_failed_over_point(StoredGroup& group, AdminRequest /*request*/) {
  if (group.store.get_spec()->serving_site() == pb::SERVING_SITE_SOURCE)
    co_return make_error(ErrorCode::kFailedPrecondition, "the recovery site does not serve group={}", group.get_name());
  CO_ASSIGN_OR_RETURN(const auto grant, co_await request_grant(group));
  co_return describe_reservation(grant);
}

Json describe_point(Point point) { return {{"point", format_gsn(point.gsn)}, {"time", format_time(point.time)}}; }

Json describe_point(const ResolvedPoint& resolved) {
  Json result = describe_point(resolved.point);
  add_resolution_fields(result, resolved);
  return result;
}

void add_resolution_fields(Json& result, const ResolvedPoint& resolved) {
  if (!resolved.warning.empty()) result["warnings"].push_back(resolved.warning);
  if (resolved.earlier_by) result["earlier_by_seconds"] = to_seconds(*resolved.earlier_by);
}

}  // namespace tidemark::coordinator
