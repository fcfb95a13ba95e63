#include "coordinator/points/point_operations.h"

#include <algorithm>

#include "control/listing_limits.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/stream_calls.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kDefaultListedWriteCount = 1000;
constexpr uint64_t kMinimumPageWriteCount = 64;
constexpr uint64_t kMaximumPageWriteCount = 1000;

// Every write of the group after some GSN and up to `last`, ascending.
struct WritePage {
  std::vector<pb::Write> writes;
  Gsn last;
};

Gsn get_write_gsn(const pb::Write& write) { return from_proto(write.point().gsn()); }

// Reads the writes of `range` that follow `after`, or a prefix of them that has about `write_count`.
Task<Result<WritePage>> read_write_page(GroupContext& group, Gsn after, OfferedRange range, uint64_t write_count) {
  const std::vector<StreamId> stream_ids = group.copies.get_points().list_streams_at(range.last.gsn);
  pb::ListWrites request;
  *request.mutable_after() = to_proto(after);
  *request.mutable_last() = to_proto(range.last.gsn);
  request.set_limit(std::clamp(2 * write_count / stream_ids.size(), kMinimumPageWriteCount, kMaximumPageWriteCount));
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await call_primaries(group.appliance, address_to_streams(request, stream_ids), kCopyTimeout));
  WritePage page{.last = range.last.gsn};
  for (const pb::ListWrites::Reply& reply : replies) {
    page.writes.insert(page.writes.end(), reply.writes().begin(), reply.writes().end());
    if (static_cast<uint32_t>(reply.writes_size()) >= request.limit()) {
      page.last = std::min(page.last, get_write_gsn(page.writes.back()));
    }
  }
  std::erase_if(page.writes, [&](const pb::Write& write) { return get_write_gsn(write) > page.last; });
  std::ranges::sort(page.writes, {}, get_write_gsn);
  co_return page;
}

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
  while (writes.size() < limit && after < end) {
    // The writes at and below the trim point have left the log.
    after = std::max(after, from_proto(group.store.get_retention()->trim_point()));
    const std::optional<OfferedRange> range = group.copies.get_points().find_range_at_or_after(get_next_gsn(after));
    if (!range) break;
    after = std::max(after, get_previous_gsn(range->first.gsn));
    const Result<WritePage> page = co_await read_write_page(group, after, *range, limit - writes.size());
    if (after < from_proto(group.store.get_retention()->trim_point())) {
      TIDEMARK_PROBE("coordinator_write_listing_trimmed");
      if (writes.empty()) continue;
      break;
    }
    if (!page) co_return std::unexpected(page.error());
    append_writes(writes, *page, *group.store.get_spec(), limit);
    after = page->last;
  }
  co_return Json{{"writes", std::move(writes)}};
}

Task<Result<Json>> show_resolved_point(GroupContext& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved,
                      co_await resolve_point(group, request.get_argument("at"), excluded_hosts));
  co_return describe_point(resolved);
}

}  // namespace tidemark::coordinator
