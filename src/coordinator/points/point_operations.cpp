#include "coordinator/points/point_operations.h"

#include <algorithm>

#include "control/listing_limits.h"
#include "control/primary_call.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/points/write_pages.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kDefaultListedWriteCount = 1000;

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

Task<Result<Gsn>> parse_after_argument(GroupContext& group, std::string text) {
  if (const Result<Gsn> gsn = parse_gsn(text)) co_return *gsn;
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, text, {}));
  co_return resolved.point.gsn;
}

// Also returns true if the primary cannot tell.
Task<bool> has_stream_changed(GroupContext& group, pb::StreamSpec stream, Gsn after, Gsn last) {
  pb::ListChangedExtents request;
  request.set_stream_id(stream.id());
  *request.mutable_since() = to_proto(after);
  *request.mutable_at() = to_proto(last);
  for (const pb::VolumeSpec& volume : stream.volumes()) {
    request.set_volume_id(volume.id());
    const uint64_t size_bytes = get_volume_size(volume, last).value_or(0);
    for (uint64_t offset = 0; offset < size_bytes;) {
      *request.mutable_extent() = to_proto(Extent{offset, size_bytes - offset});
      const auto reply = co_await call_primary(group.appliance, request, kCopyTimeout);
      if (!reply || !reply->extents().empty()) co_return true;
      offset = reply->next_offset();
    }
  }
  co_return false;
}

// Returns false for a gap in which no volume has changed, such as that of a splitter's clean restart.
Task<bool> has_changes_in_gap(GroupContext& group, Gsn after, Gsn last) {
  const auto spec = group.store.get_spec();
  std::vector<Task<bool>> checks;
  for (const StreamId stream_id : group.copies.get_points().list_streams_at(last))
    checks.push_back(has_stream_changed(group, *find_stream(*spec, stream_id), after, last));
  const auto results = co_await wait_for_all(std::move(checks));
  co_return std::ranges::count(results, true) > 0;
}

}  // namespace

Task<Result<Json>> list_points(GroupContext& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries(excluded_hosts, kCopyTimeout));
  const OfferedPoints& points = group.copies.get_points();
  Json ranges = Json::array();
  Json gaps = Json::array();
  std::optional<Point> previous;
  for (const OfferedRange& range : points.list_ranges(excluded_hosts)) {
    if (previous) {
      gaps.push_back({{"after", format_gsn(previous->gsn)},
                      {"before", format_gsn(range.first.gsn)},
                      {"reason", points.describe_gap(previous->gsn, range.first.gsn, excluded_hosts)}});
    }
    ranges.push_back({{"first", format_gsn(range.first.gsn)},
                      {"last", format_gsn(range.last.gsn)},
                      {"first_time", format_time(range.first.time)},
                      {"last_time", format_time(range.last.time)}});
    if (points.is_in_thinned_history(range.first.gsn)) ranges.back()["kept"] = true;
    previous = range.last;
  }
  co_return Json{{"ranges", std::move(ranges)}, {"gaps", std::move(gaps)}};
}

Task<Result<Json>> list_point_writes(GroupContext& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const uint64_t limit,
                      parse_count_argument(request, "limit", kDefaultListedWriteCount, kMaximumListedWriteCount));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  CO_ASSIGN_OR_RETURN(Gsn after, co_await parse_after_argument(group, request.get_argument("after")));
  const Gsn end = group.copies.get_points().find_latest_point().value_or(Point{}).gsn;
  Json writes = Json::array();
  bool is_incomplete = false;
  while (writes.size() < limit && after < end) {
    // The writes at and below the trim point have left the log.
    const Gsn trim_gsn = from_proto(group.store.get_retention()->trim_point());
    is_incomplete |= after < trim_gsn;
    after = std::max(after, trim_gsn);
    const std::optional<OfferedRange> range = group.copies.get_points().find_range_at_or_after(get_next_gsn(after));
    if (!range) break;
    if (!is_incomplete && range->first.gsn > get_next_gsn(after))
      is_incomplete = co_await has_changes_in_gap(group, after, get_previous_gsn(range->first.gsn));
    after = std::max(after, get_previous_gsn(range->first.gsn));
    const Result<WritePage> page = co_await read_write_page(group, after, range->last.gsn, limit - writes.size());
    if (after < from_proto(group.store.get_retention()->trim_point())) {
      TIDEMARK_PROBE("coordinator_write_listing_trimmed");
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

Task<Result<Json>> show_resolved_point(GroupContext& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved,
                      co_await resolve_point(group, request.get_argument("at"), excluded_hosts));
  co_return describe_point(resolved);
}

}  // namespace tidemark::coordinator
