#include "simulation/compaction_scenario.h"

namespace tidemark::simulation {
namespace {

constexpr uint64_t kDataBytes = 4 * kMebibyte;
constexpr uint64_t kRegionBytes = 64 * kKibibyte;
constexpr Duration kFillDuration = 6s;
constexpr Duration kOverloadDuration = 15s;

Task<> write_to_small_disks(Simulation& simulation, uint64_t capacity_bytes, uint64_t speed_factor = 1) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();

  const std::vector<Node*> appliances = deployment.list_appliances(Site::kRecovery);
  const uint64_t bytes_per_second = speed_factor * simulation.random.draw_between(2 * kMebibyte, 8 * kMebibyte);
  for (Node* node : appliances) {
    node->get_disk().set_capacity(capacity_bytes);
    node->set_job_delays({.disk_bytes_per_second = bytes_per_second});
  }
  co_await simulation.sleep(1s);  // The appliances measure their disks.
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(kFillDuration);
  co_await deployment.execute_until_success("image.open", {{"at", "latest"}});
  co_await simulation.sleep(kOverloadDuration);
  const Json result = co_await deployment.execute_until_success("event.list", {{"site", "recovery"}});
  const NameSet unexpected_kinds{"disk_full", "copy_disk_error", "image_revoked"};
  for (const Json& event : result.at("events")) {
    TIDEMARK_CHECK(!unexpected_kinds.contains(event.at("kind")), "event={} with capacity_bytes={}", event.dump(),
                   capacity_bytes);
  }
  simulation.workload->set_heavy(false);
  for (Node* node : appliances) {
    node->get_disk().set_capacity(std::nullopt);
    node->set_job_delays({});
  }
}

// The replica, the test image's pin, and the newest offered point if a host can overflow. A disk also needs room for
// the index, the least garbage and the reserve.
uint64_t compute_stored_bytes(const Settings& settings) {
  return (settings.is_synchronous ? 2 : 3) * kDataBytes + settings.journal_size_bytes;
}

}  // namespace

void configure_compaction_debt(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, random.draw_between(1, 3));
  for (VolumeLayout& volume : settings.volumes) {
    volume.region_bytes = kRegionBytes;
    volume.initial_size_bytes = round_down(kDataBytes / settings.volumes.size(), kRegionBytes);
    volume.grown_size_bytes = volume.initial_size_bytes + kRegionBytes;
    volume.region_offsets.clear();
    for (uint64_t offset = 0; offset < volume.grown_size_bytes; offset += kRegionBytes) {
      volume.region_offsets.push_back(offset);
    }
  }
  settings.wan_latency = 1ms;
  settings.recovery_appliance_count = 2;
  settings.journal_copies = 2;
  settings.journal_size_bytes = kMebibyte;
  settings.retention = 24h;
  settings.buffer_bytes = 256 * kKibibyte;
  settings.maximum_job_delay = 200us;
  settings.zeros_probability = 0;
  settings.overlap_probability = 0;
  settings.worker_count = 4;
  settings.maximum_burst_length = 8;
  settings.mean_burst_interval = 30ms;
  settings.active_duration = 3min;
}

Task<> overload_compaction(Simulation& simulation) {
  return write_to_small_disks(simulation, compute_stored_bytes(simulation.settings) * 3 / 2);
}

void configure_compaction_pacing(Settings& settings, SeededRandom& random) {
  configure_compaction_debt(settings, random);
  settings.is_synchronous = true;
  settings.worker_count = 12;
}

void configure_asynchronous_compaction_pacing(Settings& settings, SeededRandom& random) {
  configure_compaction_pacing(settings, random);
  settings.is_synchronous = false;
}

Task<> overload_compaction_on_smallest_disks(Simulation& simulation) {
  return write_to_small_disks(simulation, compute_stored_bytes(simulation.settings) * 7 / 5);
}

void configure_thinning_burst(Settings& settings, SeededRandom& random) {
  configure_compaction_pacing(settings, random);
  settings.mean_burst_interval = 10ms;
}

Task<> outrun_thinning(Simulation& simulation) {
  return write_to_small_disks(simulation, (2 * kDataBytes + simulation.settings.journal_size_bytes) * 7 / 5, 8);
}

void configure_full_disks_in_gap(Settings& settings, SeededRandom& random) {
  configure_compaction_debt(settings, random);
  settings.is_synchronous = false;
  settings.spill_bytes = 0;
  settings.journal_size_bytes = kDataBytes * 3 / 2;
}

Task<> fill_disks_during_gap(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  co_await deployment.execute_until_success("group.update", {{"thinned_size", "0"}});
  // The replica and the journal fit, and so do the replica and the pin of the gap. All three do not.
  const std::vector<Node*> appliances = deployment.list_appliances(Site::kRecovery);
  for (Node* node : appliances) node->get_disk().set_capacity(kDataBytes * 7 / 2);
  co_await simulation.sleep(1s);  // The appliances measure their disks.
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(kFillDuration);

  // The hosts overflow, and their resync is slower than their writes.
  co_await deployment.execute_until_success("group.update", {{"bandwidth_limit", "640KiB/s"}});
  co_await simulation.sleep(40s);
  const Json during_gap = (co_await deployment.get_status(Site::kRecovery)).value();
  TIDEMARK_CHECK(get_point(during_gap.at("latest_point")) < deployment.get_trim_point(), "no gap: {}",
                 during_gap.dump());
  simulation.workload->set_heavy(false);
  co_await deployment.execute_until_success("group.update", {{"bandwidth_limit", "0"}});
  co_await simulation.sleep(30s);
  const Json status = (co_await deployment.get_status(Site::kRecovery)).value();
  TIDEMARK_CHECK(status.at("latest_point") != during_gap.at("latest_point"), "the gap has not ended: {}",
                 status.dump());
  for (Node* node : appliances) node->get_disk().set_capacity(std::nullopt);
}

}  // namespace tidemark::simulation
