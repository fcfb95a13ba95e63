#include "coordinator/retention/rollback_space.h"

#include "control/disk_reserve.h"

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

bool has_room_for_rollback(const pb::WatchCopies::Reply& disk, const RollbackWrites& writes, uint64_t buffered_bytes) {
  using enum RollbackWrites::Backlog;
  if (disk.is_disk_full()) {
    // The hosts' reports can be older than their last writes, so only a drain proves that there is no backlog.
    const bool may_have_backlog = writes.backlog == kUndrained || (writes.backlog == kDraining && buffered_bytes != 0);
    return disk.has_rollback_space() && !writes.awaits_resync && !may_have_backlog;
  }
  const uint64_t usable_bytes =
      compute_usable_bytes(disk.disk_available_bytes(), disk.disk_reclaimable_bytes(), disk.disk_working_bytes());
  return writes.backlog != kUndrained || buffered_bytes == 0 ||
         buffered_bytes + get_write_reserve_bytes(disk.disk_total_bytes()) <= usable_bytes;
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

}  // namespace tidemark::coordinator
