#include "coordinator/retention/rollback_space.h"

#include "base/extent_set.h"
#include "control/disk_reserve.h"
#include "control/peers/primary_call.h"
#include "coordinator/points/point_resolver.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

std::map<std::string, uint64_t> sum_buffered_bytes_by_primary(const ReplicatedGroup& group,
                                                              const std::vector<StreamId>& stream_ids) {
  std::map<StreamId, uint64_t> stream_bytes;
  if (group.source.report) {
    for (const pb::SourceReport::Host& host : group.source.report->hosts()) {
      for (const pb::HostReport::Stream& stream : host.report().streams())
        stream_bytes[stream.id()] = stream.buffered_bytes();
    }
  }
  std::map<std::string, uint64_t> primary_bytes;
  for (const StreamId stream_id : stream_ids)
    primary_bytes[group.store.get_copy_set(stream_id)->primary()] += stream_bytes[stream_id];
  return primary_bytes;
}

bool has_room_for_writes(const pb::WatchCopies::Reply& disk, uint64_t write_bytes) {
  const uint64_t usable_bytes =
      compute_usable_bytes(disk.disk_available_bytes(), disk.disk_reclaimable_bytes(), disk.disk_working_bytes());
  return !disk.is_disk_full() && write_bytes + get_write_reserve_bytes(disk.disk_total_bytes()) <= usable_bytes;
}

bool has_room_for_rollback(const pb::WatchCopies::Reply& disk, const RollbackWrites& writes, uint64_t buffered_bytes) {
  using enum RollbackWrites::Backlog;
  if (disk.is_disk_full()) {
    // The hosts' reports can be older than their last writes, so only a drain proves that there is no backlog.
    const bool may_have_backlog = writes.backlog == kUndrained || (writes.backlog == kDraining && buffered_bytes != 0);
    return disk.has_rollback_space() && !writes.awaits_resync && !may_have_backlog;
  }
  return writes.backlog != kUndrained || buffered_bytes == 0 || has_room_for_writes(disk, buffered_bytes);
}

std::set<std::string> list_primaries_without_room(const ReplicatedGroup& group,
                                                  const std::map<StreamId, uint64_t>& stream_bytes) {
  std::map<std::string, uint64_t> primary_bytes;
  for (const auto& [stream_id, bytes] : stream_bytes)
    primary_bytes[group.store.get_copy_set(stream_id)->primary()] += bytes;
  std::set<std::string> primaries;
  for (const auto& [primary, bytes] : primary_bytes) {
    const CopyMonitor::ApplianceReport* report = group.copies.find_report(primary);
    if (report != nullptr && !has_room_for_writes(report->reply, bytes)) primaries.insert(primary);
  }
  return primaries;
}

// Each request covers a whole restored volume.
std::vector<pb::ListChangedExtents> build_restore_listings(const pb::GroupSpec& spec) {
  const pb::Cut& cut = spec.restore().cut();
  std::vector<pb::ListChangedExtents> requests;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (std::ranges::count(spec.restore().volume_ids(), volume.id()) == 0) continue;
      pb::ListChangedExtents& request = requests.emplace_back();
      request.set_stream_id(stream.id());
      request.set_volume_id(volume.id());
      *request.mutable_at() = to_proto(kMaximumGsn);
      *request.mutable_since() = to_proto(get_stream_gsn(cut, stream.id()));
      *request.mutable_extent() = to_proto(Extent{0, get_volume_size(volume).value_or(0)});
      if (!cut.is_archived()) continue;
      *request.mutable_archived_gsn() = request.since();
      *request.mutable_archived_point() = cut.archived_point();
    }
  }
  return requests;
}

Task<Result<uint64_t>> measure_changed_bytes(ApplianceContext& appliance, pb::ListChangedExtents request) {
  constexpr uint64_t kBlockBytes = 4 * kKibibyte;  // The hosts restore whole blocks.
  const uint64_t size_bytes = request.extent().length();
  uint64_t changed_bytes = 0;
  for (uint64_t offset = 0; offset < size_bytes;) {
    *request.mutable_extent() = to_proto(Extent{offset, size_bytes - offset});
    CO_ASSIGN_OR_RETURN(const auto reply, co_await call_primary(appliance, request, kCopyTimeout));
    ExtentSet blocks;
    for (const pb::Extent& extent : reply.extents()) {
      const uint64_t block_offset = round_down(extent.offset(), kBlockBytes);
      blocks.add(Extent{block_offset, round_up(extent.offset() + extent.length(), kBlockBytes) - block_offset});
    }
    changed_bytes += blocks.get_total_bytes();
    offset = reply.next_offset();
  }
  co_return changed_bytes;
}

}  // namespace

Status check_space_for_rollback(const ReplicatedGroup& group, const RollbackWrites& writes) {
  std::set<std::string> appliances;
  for (const auto& [primary, buffered_bytes] : sum_buffered_bytes_by_primary(group, writes.stream_ids)) {
    const CopyMonitor::ApplianceReport* report = group.copies.find_report(primary);
    if (report != nullptr && !has_room_for_rollback(report->reply, writes, buffered_bytes)) appliances.insert(primary);
  }
  if (appliances.empty()) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the disks of appliances={} lack the space for the writes that the rollback must replicate; free "
                    "space there and repeat it, or use `failover --at`. Lowering journal_size frees space, but can "
                    "trim a target that no bookmark holds",
                    format_names(appliances));
}

Task<Status> check_space_for_restored_blocks(ReplicatedGroup& group) {
  constexpr uint64_t kWriteCountPerBlock = 2;  // The restore and its undo.
  const std::vector<pb::ListChangedExtents> requests = build_restore_listings(*group.store.get_spec());
  std::map<StreamId, uint64_t> stream_bytes;
  for (const pb::ListChangedExtents& request : requests)
    stream_bytes[request.stream_id()] += kWriteCountPerBlock * request.extent().length();
  // The listing prolongs the stop of the hosts, and is needless if the whole volumes fit.
  if (list_primaries_without_room(group, stream_bytes).empty()) co_return Status();
  stream_bytes.clear();
  uint64_t total_changed_bytes = 0;
  for (const pb::ListChangedExtents& request : requests) {
    CO_ASSIGN_OR_RETURN(const uint64_t changed_bytes, co_await measure_changed_bytes(group.appliance, request));
    stream_bytes[request.stream_id()] += kWriteCountPerBlock * changed_bytes;
    total_changed_bytes += changed_bytes;
  }
  const std::set<std::string> primaries = list_primaries_without_room(group, stream_bytes);
  if (primaries.empty()) co_return Status();
  co_return make_error(ErrorCode::kNoSpace,
                       "the disks of appliances={} lack the space for twice the changed_bytes={} that a synchronous "
                       "rollback of some volumes replicates and a failover would undo; free space there, or change the "
                       "mode to async, and repeat it",
                       format_names(primaries), total_changed_bytes);
}

std::set<std::string> list_primaries_without_undo_space(const ReplicatedGroup& group,
                                                        const std::vector<StreamId>& stream_ids, const pb::Cut& cut) {
  std::map<StreamId, uint64_t> stream_bytes;
  for (const StreamId stream_id : stream_ids) stream_bytes[stream_id] = 0;
  const JournalFootprint footprint = group.copies.get_footprint();
  for (const LogSegment& segment : footprint.segments) {
    if (stream_bytes.contains(segment.stream_id) && segment.last_gsn > get_stream_gsn(cut, segment.stream_id))
      stream_bytes[segment.stream_id] += segment.bytes;
  }
  return list_primaries_without_room(group, stream_bytes);
}

}  // namespace tidemark::coordinator
