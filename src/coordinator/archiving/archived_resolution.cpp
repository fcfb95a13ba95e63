#include "coordinator/archiving/archived_resolution.h"

#include "archive/archive_location.h"
#include "archive/archived_image.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/stream_calls.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Of the wait for a point that the journal has trimmed before its upload.
constexpr Duration kUploadWaitTimeout = 15s;
constexpr Duration kUploadPollInterval = 500ms;
// For a failover to `latest` without evidence of newer points, which an unreachable archive must not delay for long.
constexpr Duration kNewerPointTimeout = 3s;

// A point, a time, an imported bookmark or `latest`.
struct Target {
  bool precedes(Point point) const { return gsn ? *gsn < point.gsn : time && *time < point.time; }
  std::string format() const { return gsn ? format_gsn(*gsn) : time ? format_time(*time) : kLatestPointName; }

  std::optional<Gsn> gsn;
  std::optional<WallTime> time;
  std::optional<pb::ArchivedGroup::Bookmark> imported_bookmark;  // At `gsn`, which alone could select another history.
};

// Returns nullopt for an unknown bookmark.
Task<Result<std::optional<Target>>> parse_target(RestorableGroup& group, std::string when, WallTime now) {
  if (when == kLatestPointName) co_return Target();
  if (const Result<Gsn> gsn = parse_gsn(when)) co_return Target{*gsn};
  if (!validate_name("bookmark", when)) {
    CO_ASSIGN_OR_RETURN(const WallTime time, parse_absolute_or_relative_time(when, now));
    co_return Target{.time = time};
  }
  if (const auto bookmark = group.store.get_bookmark(when); bookmark.exists())
    co_return Target{from_proto(bookmark->point().gsn())};
  if (group.store.get_spec()->former_archives().empty() ||
      find_pending_bookmark(*group.store.get_state(), when) != nullptr)
    co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const auto history, co_await ArchivedHistory::load_history(group, {}));
  std::optional<Target> target;
  for (const pb::ArchivedGroup::Bookmark& bookmark : history->list_imported_bookmarks()) {
    if (bookmark.name() == when) target = {.gsn = from_proto(bookmark.point().gsn()), .imported_bookmark = bookmark};
  }
  co_return target;
}

Task<Status> reserve_archived_cut(RestorableGroup& group, pb::ImageCut cut, HostSet excluded_hosts) {
  std::vector<pb::CheckArchivedImage> requests;
  for (const StreamId stream_id : cut.stream_ids()) {
    requests.emplace_back().set_stream_id(stream_id);
    *requests.back().mutable_gsn() = to_proto(get_stream_gsn(cut.cut(), stream_id));
    *requests.back().mutable_archived_point() = cut.cut().archived_point();
  }
  group.archive_reads.reserve_cut(std::move(cut), std::move(excluded_hosts), group.runtime.get_monotonic_time());
  const auto replies = co_await call_primaries(group.appliance, std::move(requests), kCopyTimeout);
  if (replies) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the point is in the archive, but an appliance cannot serve it: {}", replies.error().message);
}

// The point of an open image stays offered after its expiry. Returns nullopt if no image has it.
std::optional<Point> reserve_image_cut(RestorableGroup& group, Gsn gsn, const HostSet& excluded_hosts) {
  const auto retention = group.store.get_retention();
  for (const auto& image : group.store.list_images()) {
    const Pin* pin = find_pin(*retention, get_image_pin_id(image->id()));
    if (pin == nullptr || !pin->cut().is_archived() || from_proto(image->point().gsn()) != gsn ||
        to_host_set(pin->excluded_hosts()) != excluded_hosts)
      continue;
    pb::ImageCut cut;
    *cut.mutable_point() = image->point();
    *cut.mutable_cut() = image->cut();
    cut.mutable_stream_ids()->Assign(image->stream_ids().begin(), image->stream_ids().end());
    group.archive_reads.reserve_cut(std::move(cut), excluded_hosts, group.runtime.get_monotonic_time());
    return from_proto(image->point());
  }
  return std::nullopt;
}

bool is_in_own_archive(const RestorableGroup& group, const pb::ArchivedPoint& point) {
  const std::optional<pb::ArchiveLocation> location = archive::find_own_location(*group.store.get_spec());
  return location && archive::is_same_location(point, *location);
}

// The history can be older than the definition that the streams follow.
bool has_expired(const RestorableGroup& group, const pb::ArchivedPoint& point) {
  const auto& points = group.archive.retained_points;
  const Gsn gsn = from_proto(point.gsn());
  return is_in_own_archive(group, point) && points && gsn < points->floor_gsn && !points->snapshot_gsns.contains(gsn) &&
         !points->pinned_gsns.contains(gsn);
}

// A command selects the journal's cut of a number that the journal offers. An import by release 0.6.0 can have given
// the numbers of the imported history to the new one.
Status check_number_is_unambiguous(RestorableGroup& group, const pb::ImageCut& cut, const HostSet& excluded_hosts) {
  const pb::ArchivedPoint& point = cut.cut().archived_point();
  const Gsn gsn = from_proto(cut.point().gsn());
  if (is_in_own_archive(group, point) || !group.copies.get_points().is_offered(gsn, excluded_hosts)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "point={} is of an earlier history, and the journal has other data at that number; read it with "
                    "`archive export {} --group {}`",
                    gsn, point.url(), format_id(archive::get_directory_id(point)));
}

Task<Result<ResolvedPoint>> resolve_archived_target(RestorableGroup& group, Target target, HostSet excluded_hosts,
                                                    Gsn local_gsn, bool is_trimmed) {
  const MonotonicTime deadline = group.runtime.get_monotonic_time() + (is_trimmed ? kUploadWaitTimeout : 0s);
  for (Duration maximum_age = 1s;; maximum_age = 0s) {
    CO_ASSIGN_OR_RETURN(const auto history, co_await ArchivedHistory::load_history(group, excluded_hosts, maximum_age));
    auto resolution_task = !target.imported_bookmark ? history->resolve_point(target.format())
                                                     : history->resolve_imported_bookmark(*target.imported_bookmark);
    Result<ArchivedHistory::Resolution> resolution = co_await std::move(resolution_task);
    if (resolution && has_expired(group, resolution->cut.cut().archived_point())) {
      if (maximum_age != 0s) continue;
      co_return make_error(ErrorCode::kPointNotOffered, "point={} has just expired", resolution->resolved.point.gsn);
    }
    if (resolution && resolution->resolved.point.gsn > local_gsn) {
      CO_RETURN_IF_ERROR(check_number_is_unambiguous(group, resolution->cut, excluded_hosts));
      CO_RETURN_IF_ERROR(co_await reserve_archived_cut(group, resolution->cut, excluded_hosts));
    }
    if (resolution) co_return resolution->resolved;
    Result<ResolvedPoint> resolved = std::unexpected(resolution.error());
    if (!has_error_code(resolved, ErrorCode::kPointNotOffered) || target.imported_bookmark ||
        target.precedes(history->get_last_point()) || group.store.get_spec()->settings().archive().url().empty())
      co_return resolved;
    if (group.runtime.get_monotonic_time() >= deadline) {
      resolved.error().message += "; the uploads have not reached it yet, see `group status`";
      co_return resolved;
    }
    co_await sleep_for(group.runtime, kUploadPollInterval);
  }
}

std::string describe_omitted_points(Gsn last_omitted_gsn) {
  return fmt::format(
      "the archive has newer points until point={} with volumes or sizes that this site lacks; read them with `archive "
      "export`, or with `archive import` at another site",
      last_omitted_gsn);
}

// Returns a warning if the journal has lost its newest points, as after a restore from a backup, or an empty string.
// They are not selected, because the archive can still list points that the journal has withdrawn.
Task<std::string> describe_newer_points(RestorableGroup& group, Gsn local_gsn, HostSet excluded_hosts) {
  const Gsn newest_gsn = group.copies.get_points().find_newest_label().value_or(Point()).gsn;
  if (group.store.get_spec()->settings().archive().url().empty() ||
      (group.archive.last_defined_gsn.value_or(kMaximumGsn) <= newest_gsn &&
       group.archive.last_complete_gsn <= local_gsn))
    co_return "";
  auto load = ArchivedHistory::load_history(group, excluded_hosts);
  if (!group.archive.last_defined_gsn) load = run_with_timeout(group.runtime, kNewerPointTimeout, std::move(load));
  const auto history = co_await std::move(load);
  if (!history || (*history)->needs_newer_key()) {
    co_return fmt::format("the archive could not be checked for newer points: {}",
                          history ? archive::kRotatedKeyProblem : history.error().message);
  }
  const Point archived = (*history)->get_last_point();
  const Gsn latest_gsn = group.copies.get_points().find_latest_point(excluded_hosts).value_or(Point{local_gsn}).gsn;
  if (const Gsn omitted_gsn = (*history)->get_last_omitted_gsn(); omitted_gsn > std::max(latest_gsn, archived.gsn)) {
    co_return fmt::format("the journal ends at point={}, but {}", local_gsn, describe_omitted_points(omitted_gsn));
  }
  if (archived.gsn <= latest_gsn) co_return "";
  co_return fmt::format(
      "the journal ends at point={}, but the archive has newer points until time={}; to use its newest, repeat this "
      "with `--at {}`",
      local_gsn, format_time(archived.time), archived.gsn);
}

// Fails if the image at the point of the bookmark `name` is of another history. That image is the archive's if
// `is_archived` is set. The journal's needs the archived term_id only if its range is newer than the bookmark, which a
// clock step also causes.
Task<Status> check_bookmark_history(RestorableGroup& group, std::string name, HostSet excluded_hosts,
                                    bool is_archived) {
  if (group.store.get_spec()->settings().archive().url().empty() || !validate_name("bookmark", name))
    co_return Status();
  const auto bookmark = group.store.get_bookmark(name);
  if (!bookmark.exists()) co_return Status();
  const Point point = from_proto(bookmark->point());
  const Gsn gsn = bookmark->has_final_cut() ? from_proto(bookmark->final_cut().cut().point()) : point.gsn;
  auto range = group.copies.get_points().find_range_at_or_before(gsn, excluded_hosts);
  if (is_archived) {
    CO_ASSIGN_OR_RETURN(const auto history, co_await ArchivedHistory::load_history(group, excluded_hosts));
    for (const OfferedRange& archived : history->list_ranges()) {
      if (archived.contains(gsn)) range = archived;
    }
  }
  if (!range || !range->contains(gsn) || range->term_id == 0) co_return Status();
  if (!is_archived && (!range->has_first_label || range->first.time <= point.time)) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto history, co_await ArchivedHistory::load_history(group, excluded_hosts));
  if (!history->has_other_term_id(name, point, range->term_id)) co_return Status();
  if (is_archived) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "bookmark={} is not in the journal, and the archive has another history at point={}", name,
                         point.gsn);
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "bookmark={} belongs to a history that the site has lost, and the journal has other data at "
                       "point={}; read the bookmark with `archive export`",
                       name, point.gsn);
}

}  // namespace

Task<Result<ResolvedPoint>> resolve_in_archive(RestorableGroup& group, std::string when, WallTime now,
                                               HostSet excluded_hosts, Result<ResolvedPoint> local) {
  if (local && when == kLatestPointName) {
    local->warning = co_await describe_newer_points(group, local->point.gsn, std::move(excluded_hosts));
    co_return local;
  }
  if (local) CO_RETURN_IF_ERROR(co_await check_bookmark_history(group, when, excluded_hosts, /*is_archived=*/false));
  const bool is_missing =
      has_error_code(local, ErrorCode::kPointNotOffered) || has_error_code(local, ErrorCode::kNotFound);
  if (!is_missing && !(local && local->earlier_by)) co_return local;
  CO_ASSIGN_OR_RETURN(const std::optional<Target> target, co_await parse_target(group, when, now));
  if (!target) co_return local;
  if (target->gsn && !target->imported_bookmark) {
    if (const auto point = reserve_image_cut(group, *target->gsn, excluded_hosts)) co_return ResolvedPoint{*point};
  }
  if (!has_archived_points(*group.store.get_spec())) co_return local;
  const auto first_range = group.copies.get_points().find_range_at_or_after(
      from_proto(group.store.get_retention()->trim_point()), excluded_hosts);
  const bool is_trimmed = first_range && target->precedes(first_range->first);
  const Gsn local_gsn = local ? local->point.gsn : Gsn();
  Result<ResolvedPoint> archived =
      co_await resolve_archived_target(group, *target, excluded_hosts, local_gsn, is_trimmed);
  if (archived) CO_RETURN_IF_ERROR(co_await check_bookmark_history(group, when, excluded_hosts, /*is_archived=*/true));
  if (archived && when == kLatestPointName) {
    const std::string point_warning =
        std::exchange(archived->warning, "the journal offers no point, so this is the archive's latest");
    CO_ASSIGN_OR_RETURN(const auto history, co_await ArchivedHistory::load_history(group, excluded_hosts));
    if (history->get_last_omitted_gsn() > archived->point.gsn)
      archived->warning += " for this site; " + describe_omitted_points(history->get_last_omitted_gsn());
    if (const std::string warning = history->describe_newer_host_points(); !warning.empty())
      archived->warning += "; " + warning;
    if (!point_warning.empty()) archived->warning += "; " + point_warning;
  }
  if (archived) co_return archived->point.gsn >= local_gsn ? archived : local;
  // A coarser point is no answer while the archive may have the exact one.
  const bool has_failed = archived.error().code != ErrorCode::kPointNotOffered;
  if (target->imported_bookmark) co_return archived;
  co_return (is_trimmed || !first_range) && (has_failed || !local) ? archived : local;
}

}  // namespace tidemark::coordinator
