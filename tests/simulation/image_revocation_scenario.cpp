#include "simulation/image_revocation_scenario.h"

#include "control/child_streams.h"

namespace tidemark::simulation {
namespace {

// Longer than the interval at which an appliance measures its disk.
constexpr Duration kMeasurementDelay = 600ms;
// Longer than the coordinator's maintenance interval, and shorter than its timeout for a report.
constexpr Duration kMaintenanceDelay = 1500ms;

Task<std::unique_ptr<CallDelay>> hold_next_report(Simulation& simulation, CallPhase phase,
                                                  std::unique_ptr<CallDelay> previous_delay) {
  auto delay = std::make_unique<CallDelay>(simulation.deployment.get_calls(),
                                           CallPattern{.method_id = get_method_id<pb::WatchCopies>(), .phase = phase});
  previous_delay.reset();
  while (delay->get_held_count() == 0) co_await simulation.sleep(1ms);
  co_return delay;
}

// Takes all free space of `disk` until it is cancelled, including what trimming frees.
Task<> keep_disk_full(Simulation& simulation, MemoryFileSystem& disk) {
  const UndoGuard limit = make_undo_guard([&disk] { disk.set_capacity(std::nullopt); });
  for (;; co_await simulation.sleep(100ms)) disk.set_capacity(disk.get_used_bytes());
}

Task<bool> is_image_revoked(Simulation& simulation) {
  const Json result = co_await simulation.deployment.execute_until_success("image.list");
  co_return result.at("images").at(0).at("revoked") == true;
}

}  // namespace

void configure_delayed_space_report(Settings& settings, SeededRandom& /*random*/) {
  settings.recovery_appliance_count = settings.journal_copies = 1;
}

Task<> delay_space_report(Simulation& simulation) {
  MemoryFileSystem& disk = simulation.deployment.get_node("recovery0").get_disk();
  co_await simulation.wait_until_healthy();
  const auto count_keys = [&](const std::string& prefix) {
    return simulation.deployment.get_etcd(Site::kRecovery).read_prefix(prefix).entries.size();
  };
  const size_t stream_count = count_keys(kCopySetPrefix);
  const OpenImage image = (co_await simulation.checker.open_image("latest")).value();
  const auto connection =
      (co_await simulation.checker.connect_to_image(image.id, simulation.settings.volumes.front().name)).value();
  (co_await connection->write_cells({0, VolumeLayout::kCellsPerBlock}, simulation.counter.take_write_id(), true))
      .value();

  TaskScope full_disk;
  std::unique_ptr<CallDelay> delay = co_await hold_next_report(simulation, CallPhase::kRequest, nullptr);
  full_disk.spawn(keep_disk_full(simulation, disk));
  co_await simulation.sleep(kMeasurementDelay);
  delay = co_await hold_next_report(simulation, CallPhase::kReply, std::move(delay));
  full_disk.cancel_all();
  co_await simulation.sleep(kMeasurementDelay);
  delay = co_await hold_next_report(simulation, CallPhase::kRequest, std::move(delay));
  co_await simulation.sleep(kMaintenanceDelay);
  delay.reset();
  co_await simulation.sleep(kMaintenanceDelay);
  const bool is_revoked = co_await is_image_revoked(simulation);
  TIDEMARK_CHECK(!is_revoked, "image={} was revoked after the disk space had been freed", image.id);

  full_disk.spawn(keep_disk_full(simulation, disk));
  while (!co_await is_image_revoked(simulation)) co_await simulation.sleep(kRetryInterval);
  full_disk.cancel_all();
  co_await simulation.checker.close_image(image.id);
  // The keys of its child stream are swept.
  while (count_keys(kChildPrefix) != 0 || count_keys(kCopySetPrefix) != stream_count)
    co_await simulation.sleep(kRetryInterval);
}

}  // namespace tidemark::simulation
