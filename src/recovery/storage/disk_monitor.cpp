#include "recovery/storage/disk_monitor.h"

#include "base/log.h"
#include "control/disk_reserve.h"
#include "io/execution/ticks.h"
#include "recovery/storage/cache_sizing.h"

namespace tidemark {
namespace {

constexpr Duration kDiskMonitorPollInterval = 500ms;
// Below this much available space, the appends of one interval could exhaust the reserve.
constexpr uint64_t kLowSpaceBytes = 2 * kGibibyte;
constexpr Duration kLowSpacePollInterval = 20ms;
// Journals check that their layers and indexes fit. This is for the manifests, which they write unchecked.
constexpr uint64_t kMaximumMetadataBytes = 512 * kKibibyte;

uint64_t get_metadata_reserve_bytes(const DiskSpace& space) {
  return std::min(get_write_reserve_bytes(space.total_bytes) / 4, kMaximumMetadataBytes);
}

// `free_bytes` is the available space without what the reserve file has returned. Trimming needs `working_bytes`.
SpaceClass find_first_accepted_class(const DiskSpace& space, uint64_t free_bytes, uint64_t working_bytes, bool was_full,
                                     bool has_spare_reserve) {
  const uint64_t reserve_bytes = get_write_reserve_bytes(space.total_bytes);
  // Writes resume at one and a half times the reserve.
  if (free_bytes >= std::max(reserve_bytes, working_bytes + reserve_bytes / 2) + (was_full ? reserve_bytes / 2 : 0))
    return SpaceClass::kWrites;
  if (free_bytes >= std::max(reserve_bytes / 4 * 3, working_bytes + reserve_bytes / 4)) return SpaceClass::kWatermark;
  if (free_bytes >= get_metadata_reserve_bytes(space)) return SpaceClass::kRestoreWatermark;
  return has_spare_reserve ? SpaceClass::kOverwriteWatermark : SpaceClass::kFence;
}

// Kept points leave room for cheap compaction, catch-ups and rebuilds: twice their own size, and as much again for the
// growth of the logs, but at most 2/5 of the disk.
// Garbage counts as room, so that a dropped point counts at once. The coordinator adds its reclaimable part.
// So does the backlog of trimming, which therefore costs no kept point.
uint64_t compute_history_headroom_bytes(const DiskSpace& space, const SpaceNeeds& needs) {
  const uint64_t room_bytes =
      std::min(2 * needs.pin_bytes + std::min(2 * needs.pin_bytes, needs.log_growth_bytes), space.total_bytes / 5 * 2);
  return room_bytes - std::min(room_bytes, needs.garbage_bytes - needs.reclaimable_bytes + needs.backlog_bytes);
}

void report_disk_state(CopyResources& resources) {
  const auto [total_bytes, available_bytes] = resources.disk_space;
  const SpaceNeeds& needs = resources.space_needs;
  const uint64_t usable_bytes = compute_usable_bytes(available_bytes, needs.reclaimable_bytes, needs.working_bytes);
  pb::DiskCapacity capacity;
  capacity.set_spare_bytes(usable_bytes - std::min(usable_bytes, get_pin_reserve_bytes(total_bytes)));
  capacity.set_maximum_bytes(usable_bytes + needs.pin_bytes);
  resources.appliance.membership.set_disk_state(!resources.disk_probe.check_writable(),
                                                total_bytes == 0 ? std::nullopt : std::optional(capacity));
}

}  // namespace

DiskMonitor::DiskMonitor(CopyResources& resources, std::string directory, std::function<void()> on_change,
                         std::function<uint64_t()> measure_test_image_bytes)
    : resources_(resources),
      runtime_(resources.appliance.runtime),
      directory_(std::move(directory)),
      on_change_(std::move(on_change)),
      measure_test_image_bytes_(std::move(measure_test_image_bytes)) {
  tasks_.spawn(report_periodically());
}

Task<> DiskMonitor::start() {
  co_await reserve_file_.load_size();
  co_await measure_space();
  report_disk_state(resources_);
  tasks_.spawn(measure_periodically());
}

Task<> DiskMonitor::measure_periodically() {
  while (true) {
    const bool is_space_low = resources_.disk_space.available_bytes < kLowSpaceBytes;
    co_await sleep_for(runtime_, is_space_low ? kLowSpacePollInterval : kDiskMonitorPollInterval);
    co_await measure_space();
    co_await update_reserve_file();
  }
}

// A task of its own, because a measurement can hang with the disk.
Task<> DiskMonitor::report_periodically() {
  while (true) {
    co_await sleep_for(runtime_, get_time_until_tick(runtime_, kDiskMonitorPollInterval));
    report_disk_state(resources_);
  }
}

// The files of a closed image are deleted a little later, so a decrease counts only then.
void DiskMonitor::update_test_image_bytes() {
  constexpr Duration kDeletionDelay = 10s;
  const uint64_t bytes = measure_test_image_bytes_();
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (bytes < resources_.test_image_bytes && now < test_image_peak_time_ + kDeletionDelay) return;
  resources_.test_image_bytes = bytes;
  test_image_peak_time_ = now;
}

Task<> DiskMonitor::measure_space() {
  const Result<DiskSpace> space = co_await run_job(
      runtime_,
      [&file_system = runtime_.get_file_system(), path = directory_] { return file_system.get_disk_space(path); });
  if (!space) co_return;
  resources_.disk_space = *space;
  resources_.journal_cache->set_capacity(
      choose_cache_capacity(resources_.appliance.config.cache_bytes, space->total_bytes, get_process_limits()));
  update_test_image_bytes();
  SpaceNeeds& total = resources_.space_needs = {};
  for (const auto& [stream_id, needs] : resources_.copy_space_needs) total.add_copy(needs);
  resources_.history_headroom_bytes = std::max(compute_history_headroom_bytes(*space, total), total.awaited_trim_bytes);
  update_space_classes();
}

void DiskMonitor::update_space_classes() {
  const DiskSpace space = resources_.disk_space;
  const auto subtract_from_available = [&](uint64_t bytes) { return std::max(space.available_bytes, bytes) - bytes; };
  reserve_file_.set_copy_count(resources_.copy_space_needs.size());
  const uint64_t free_bytes = subtract_from_available(reserve_file_.get_missing_bytes());
  resources_.first_accepted_class = find_first_accepted_class(space, free_bytes, resources_.space_needs.working_bytes,
                                                              resources_.is_disk_full, reserve_file_.has_spare_step());
  resources_.is_reserve_exhausted =
      subtract_from_available(reserve_file_.get_missing_fence_bytes()) < get_metadata_reserve_bytes(space);
  const std::pair has_space(free_bytes >= 2 * get_metadata_reserve_bytes(space),
                            reserve_file_.has_failover_space(space.available_bytes));
  if (has_space != std::pair(resources_.has_rollback_space, resources_.has_failover_space)) {
    std::tie(resources_.has_rollback_space, resources_.has_failover_space) = has_space;
    for (auto& [group, report_state] : resources_.reports) report_state.mark_changed();
  }
  const bool is_full = resources_.first_accepted_class != SpaceClass::kWrites;
  if (std::exchange(resources_.is_disk_full, is_full) == is_full) return;
  resources_.appliance.events.record_event(
      "", is_full ? "disk_full" : "disk_space_recovered",
      fmt::format("{} has {} available", directory_, format_size(space.available_bytes)));
  for (auto& [group, report_state] : resources_.reports) report_state.mark_changed();
  on_change_();
}

Task<> DiskMonitor::update_reserve_file() {
  const bool has_write_lacked_space = std::exchange(resources_.has_write_lacked_space, false);
  if (resources_.is_reserve_exhausted || (resources_.is_disk_full && resources_.space_needs.awaited_trim_bytes != 0))
    co_await reserve_file_.free_trimming_space();
  if (has_write_lacked_space) {
    co_await reserve_file_.free_fence_space();
  } else if (!resources_.is_disk_full) {
    co_await reserve_file_.fill_file(resources_.disk_space.available_bytes);
  }
}

}  // namespace tidemark
