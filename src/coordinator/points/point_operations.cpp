#include "coordinator/points/point_operations.h"

#include <algorithm>

#include "control/admin/listing_limits.h"
#include "control/peers/primary_call.h"
#include "coordinator/archiving/archive_status.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/points/point_listing.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/points/write_pages.h"
#include "coordinator/retention/lost_trims.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

void append_writes(Json& writes, const WritePage& page, const pb::GroupSpec& spec, uint64_t limit) {
  std::map<VolumeId, const pb::VolumeSpec*> volumes;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) volumes[volume.id()] = &volume;
  }
  for (const pb::Write& write : page.writes) {
    if (writes.size() == limit) return;
    const auto volume = volumes.find(write.volume_id());
    if (volume == volumes.end() || !get_volume_size(*volume->second, get_write_gsn(write))) continue;
    Json entry = describe_point(from_proto(write.point()));
    entry["volume"] = volume->second->name();
    entry["offset"] = write.extent().offset();
    entry["length"] = write.extent().length();
    writes.push_back(std::move(entry));
  }
}

Task<Result<Gsn>> parse_after_argument(RestorableGroup& group, std::string text) {
  if (const Result<Gsn> gsn = parse_gsn(text)) co_return *gsn;
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, text, {}));
  co_return resolved.point.gsn;
}

// Also returns true if the primary cannot tell.
Task<bool> has_stream_changed(ApplianceContext& appliance, pb::StreamSpec stream, Gsn after, Gsn last) {
  pb::ListChangedExtents request;
  request.set_stream_id(stream.id());
  *request.mutable_since() = to_proto(after);
  *request.mutable_at() = to_proto(last);
  for (const pb::VolumeSpec& volume : stream.volumes()) {
    request.set_volume_id(volume.id());
    const uint64_t size_bytes = get_volume_size(volume, last).value_or(0);
    for (uint64_t offset = 0; offset < size_bytes;) {
      *request.mutable_extent() = to_proto(Extent{offset, size_bytes - offset});
      const auto reply = co_await call_primary(appliance, request, kCopyTimeout);
      if (!reply || !reply->extents().empty()) co_return true;
      offset = reply->next_offset();
    }
  }
  co_return false;
}

// Returns false for a gap in which no volume has changed, such as that of a splitter's clean restart.
Task<bool> has_changes_in_gap(JournaledGroup& group, Gsn after, Gsn last) {
  const auto spec = group.store.get_spec();
  std::vector<Task<bool>> checks;
  for (const StreamId stream_id : group.copies.get_points().list_streams_at(last))
    checks.push_back(has_stream_changed(group.appliance, *find_stream(*spec, stream_id), after, last));
  const auto results = co_await wait_for_all(std::move(checks));
  co_return std::ranges::count(results, true) > 0;
}

// Joins the ranges that share a point.
std::vector<OfferedRange> merge_ranges(std::vector<OfferedRange> ranges,
                                       const std::vector<OfferedRange>& other_ranges) {
  ranges.insert(ranges.end(), other_ranges.begin(), other_ranges.end());
  std::ranges::sort(ranges, {}, [](const OfferedRange& range) { return range.first.gsn; });
  std::vector<OfferedRange> merged;
  for (const OfferedRange& range : ranges) {
    if (merged.empty() || merged.back().last.gsn < range.first.gsn) {
      merged.push_back(range);
    } else if (merged.back().last.gsn < range.last.gsn) {
      merged.back().last = range.last;
    }
  }
  return merged;
}

// Explains a gap in the trimmed history, or returns nullopt if no archive has a part in it. `history` is null if it is
// unreadable, and `archived_ranges` are its ranges.
std::optional<std::string> describe_archived_gap(RestorableGroup& group, const ArchivedHistory* history,
                                                 const std::vector<OfferedRange>& archived_ranges, Gsn after,
                                                 Gsn before) {
  if (history == nullptr) return "unavailable: the archive may have points in between, but cannot be read";
  const pb::ArchiveSettings archive = group.store.get_spec()->settings().archive();
  // The stream of a removed volume can be uploaded after the points that follow its removal.
  const Gsn uploaded_gsn = find_archived_label(group, group.archive.defined_point).gsn;
  const bool awaits_upload =
      !uploaded_gsn.is_zero() && uploaded_gsn < get_previous_gsn(before) && !history->is_thinned(after);
  if (!archive.url().empty() && get_previous_gsn(before) > from_proto(archive.after_gsn()) &&
      (awaits_upload || archived_ranges.empty() || after >= archived_ranges.back().last.gsn))
    return "archiving: the points in between are offered once they are uploaded";
  if (archived_ranges.empty() || after < archived_ranges.front().first.gsn || after > archived_ranges.back().last.gsn)
    return std::nullopt;
  if (history->is_thinned(after)) return "thinned: beyond the retention, the archive keeps one point per hour";
  return "interrupted: replication or archiving had a gap";
}

// Reads the next page of archived writes before `trim_gsn`, and skips a gap before it. Returns nullopt if there is
// none.
Task<Result<std::optional<WritePage>>> read_archived_page(RestorableGroup& group, Gsn after, Gsn trim_gsn,
                                                          uint64_t write_count, bool& is_incomplete) {
  if (after >= trim_gsn || !has_archived_points(*group.store.get_spec())) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(auto history, co_await ArchivedHistory::load_history(group, {}));
  if (after >= history->get_last_point().gsn && !group.archive.url.empty()) {
    // This waits for the upload.
    std::ignore = co_await resolve_point(group, format_gsn(get_next_gsn(after)), {});
    CO_ASSIGN_OR_RETURN(history, co_await ArchivedHistory::load_history(group, {}));
  }
  for (const OfferedRange& range : history->list_ranges()) {
    if (range.last.gsn <= after) continue;
    if (range.first.gsn > trim_gsn) break;
    is_incomplete |= range.first.gsn > get_next_gsn(after);
    after = std::max(after, get_previous_gsn(range.first.gsn));
    co_return co_await history->read_write_page(after, std::min(range.last.gsn, trim_gsn), write_count);
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<Json>> list_points(RestorableGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries(excluded_hosts, kCopyTimeout));
  const Status trimmed = co_await limit_control_wait(group.runtime, recover_lost_trims(group));
  const auto loaded = co_await ArchivedHistory::load_history(group, excluded_hosts);
  const auto history = loaded.value_or(std::make_shared<const ArchivedHistory>());
  const std::vector<OfferedRange> archived_ranges = history->list_ranges();
  const OfferedPoints& points = group.copies.get_points();
  const Gsn trim_gsn = from_proto(group.store.get_retention()->trim_point());
  const auto first_untrimmed = points.find_range_at_or_after(trim_gsn, excluded_hosts);
  const auto describe_gap = [&](Gsn after, Gsn before) {
    if (!first_untrimmed || after < first_untrimmed->first.gsn) {
      if (auto reason = describe_archived_gap(group, loaded ? history.get() : nullptr, archived_ranges, after, before))
        return std::move(*reason);
    }
    return points.describe_gap(after, before, excluded_hosts);
  };
  const auto is_kept = [&](Gsn gsn) { return points.is_in_thinned_history(gsn) || history->is_thinned(gsn); };
  Json result =
      describe_ranges(merge_ranges(points.list_ranges(excluded_hosts), archived_ranges), {describe_gap, is_kept});
  if (has_archived_points(*group.store.get_spec()))
    result["journal_first"] = first_untrimmed ? Json(format_gsn(first_untrimmed->first.gsn)) : Json();
  if (!trimmed) result["warnings"].push_back("the oldest points may be trimmed: " + trimmed.error().message);
  if (!loaded) result["warnings"].push_back("the archived points are missing: " + loaded.error().message);
  co_return result;
}

Task<Result<Json>> list_point_writes(RestorableGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const uint64_t limit,
                      parse_count_argument(request, "limit", kDefaultListedWriteCount, kMaximumListedWriteCount));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  CO_ASSIGN_OR_RETURN(Gsn after, co_await parse_after_argument(group, request.get_argument("after")));
  const Gsn end = group.copies.get_points().find_latest_point().value_or(Point{kMaximumGsn}).gsn;
  Json writes = Json::array();
  bool is_incomplete = false;
  while (writes.size() < limit && after < end) {
    const auto untrimmed =
        group.copies.get_points().find_range_at_or_after(from_proto(group.store.get_retention()->trim_point()));
    CO_ASSIGN_OR_RETURN(const auto archived_page,
                        co_await read_archived_page(group, after, untrimmed ? untrimmed->first.gsn : kMaximumGsn,
                                                    limit - writes.size(), is_incomplete));
    if (archived_page) {
      append_writes(writes, *archived_page, *group.store.get_spec(), limit);
      after = archived_page->last;
      continue;
    }
    // The writes at and below the trim point have left the log.
    const Gsn trim_gsn = from_proto(group.store.get_retention()->trim_point());
    is_incomplete |= after < trim_gsn;
    after = std::max(after, trim_gsn);
    const std::optional<OfferedRange> range = group.copies.get_points().find_range_at_or_after(get_next_gsn(after));
    if (!range) break;
    const Gsn gap_start = after;
    after = std::max(after, get_previous_gsn(range->first.gsn));
    const Result<WritePage> page = co_await read_write_page(group, after, range->last.gsn, limit - writes.size());
    // A range can begin with the revert record of a failover, which no page has.
    const bool begins_with_write =
        page && !page->writes.empty() && get_write_gsn(page->writes.front()) == range->first.gsn;
    const Gsn gap_end = begins_with_write ? get_previous_gsn(range->first.gsn) : range->first.gsn;
    if (!is_incomplete && gap_end > gap_start) is_incomplete = co_await has_changes_in_gap(group, gap_start, gap_end);
    if (after < from_proto(group.store.get_retention()->trim_point())) {
      TIDEMARK_PROBE("coordinator_write_listing_trimmed");
      if (has_archived_points(*group.store.get_spec())) continue;
      is_incomplete = true;
      if (writes.empty()) continue;
      break;
    }
    if (!page) co_return std::unexpected(page.error());
    append_writes(writes, *page, *group.store.get_spec(), limit);
    after = page->last;
  }
  Json result = {{"writes", std::move(writes)}};
  if (is_incomplete) result["warnings"] = {kIncompleteListingWarning};
  co_return result;
}

Task<Result<Json>> show_resolved_point(RestorableGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved,
                      co_await resolve_point(group, request.get_argument("at"), excluded_hosts));
  co_return describe_point(resolved);
}

}  // namespace tidemark::coordinator
