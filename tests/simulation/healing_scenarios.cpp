#include "simulation/healing_scenarios.h"

#include "control/store/keys.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/keys.h"
#include "recovery/backfill/backfill.pb.h"
#include "recovery/storage/copy_directory.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kMaximumLag = 3s;
// The disks and links have this multiple of the busiest appliance's load.
constexpr uint64_t kCapacityFactor = 4;

void set_disk_speed(Simulation& simulation, Node& appliance, std::optional<uint64_t> bytes_per_second) {
  JobDelays delays = simulation.deployment.get_normal_job_delays();
  delays.disk_bytes_per_second = bytes_per_second;
  appliance.set_job_delays(delays);
}

void set_site_speed(Simulation& simulation, std::optional<uint64_t> bytes_per_second) {
  for (Node* appliance : simulation.deployment.list_appliances(Site::kRecovery)) {
    set_disk_speed(simulation, *appliance, bytes_per_second);
  }
  LinkConditions conditions = simulation.deployment.get_normal_local_conditions();
  // The source site's links carry the writes of every host, uncompressed.
  if (bytes_per_second) conditions.node_bytes_per_second = 4 * *bytes_per_second;
  simulation.deployment.get_network().set_local_conditions(conditions);
}

struct LoadedSite {
  Node* busiest_appliance = nullptr;
  uint64_t bytes_per_second = 0;  // Written to its disk.
  UndoGuard limits;
};

// Runs the heavy load for `duration`, and then limits the disks and links in proportion to it.
Task<LoadedSite> load_site(Simulation& simulation, Duration duration) {
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(duration);
  const auto get_written_bytes = [](Node* node) { return node->get_disk().get_written_bytes_total(); };
  Node* appliance = std::ranges::max(simulation.deployment.list_appliances(Site::kRecovery), {}, get_written_bytes);
  const uint64_t bytes_per_second = get_written_bytes(appliance) / (duration / 1s);
  set_site_speed(simulation, kCapacityFactor * bytes_per_second);
  UndoGuard limits = make_undo_guard([&simulation] {
    set_site_speed(simulation, std::nullopt);
    simulation.workload->set_heavy(false);
  });
  co_return LoadedSite{appliance, bytes_per_second, std::move(limits)};
}

// Returns about the bytes per second that `appliance` receives.
Task<uint64_t> measure_stored_rate(Simulation& simulation, Node& appliance) {
  const uint64_t previous_bytes = appliance.get_disk().get_used_bytes();
  co_await simulation.sleep(5s);
  co_return (appliance.get_disk().get_used_bytes() - previous_bytes) / 5;
}

// Measures at the hosts, because the reported lag also includes the takeover of a recovery coordinator.
Task<> check_backlog_continuously(Simulation& simulation) {
  for (;; co_await simulation.sleep(100ms)) {
    const Result<Json> status = co_await simulation.deployment.get_status(Site::kSource);
    if (!status) continue;
    for (const Json& host : status->at("hosts")) {
      const Json& lag_seconds = host.at("lag_seconds");
      TIDEMARK_CHECK(lag_seconds.is_number() && lag_seconds < to_seconds(kMaximumLag), "host={}", host.dump());
    }
  }
}

// Counts the changes of view or in-sync set, except several of one stream between two polls.
Task<> count_set_changes(Simulation& simulation, std::shared_ptr<size_t> change_count) {
  std::map<std::string, std::string> copy_sets;
  for (;; co_await simulation.sleep(20ms)) {
    const auto snapshot = simulation.deployment.get_etcd(Site::kRecovery).read_prefix(kCopySetPrefix);
    for (const StoreEntry& entry : snapshot.entries) {
      std::string& value = copy_sets.try_emplace(entry.key, entry.value).first->second;
      if (std::exchange(value, entry.value) != entry.value) ++*change_count;
    }
  }
}

Task<> check_appliance_claims_no_group(Simulation& simulation, std::string appliance) {
  const auto read_leader = [&] { return simulation.deployment.read_recovery_data(kLeaderPrefix).entries.at(0); };
  for (const std::string initial_record = read_leader().value;; co_await simulation.sleep(20ms)) {
    const std::string record = read_leader().value;
    TIDEMARK_CHECK(
        record == initial_record || parse_message<pb::LeaderRecord>(to_bytes(record))->appliance() != appliance,
        "appliance={} has become the coordinator with a slow link", appliance);
  }
}

Task<> limit_loaded_link(Simulation& simulation, bool has_single_queue) {
  const LoadedSite site = co_await load_site(simulation, 10s);
  const uint64_t bytes_per_second = co_await measure_stored_rate(simulation, *site.busiest_appliance);
  SimulatedNetwork& network = simulation.deployment.get_network();
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  TaskScope claim_check;
  claim_check.spawn(check_appliance_claims_no_group(simulation, site.busiest_appliance->get_name()));
  network.limit_reception(site.busiest_appliance->get_name(), bytes_per_second / 3, has_single_queue);
  co_await simulation.sleep(20s);
  claim_check.cancel_all();
  network.remove_reception_limit(site.busiest_appliance->get_name());
  co_await simulation.wait_until_healthy();
}

// Suspends `appliance` for 10 s, and then limits its disk to `load_percentage` of what it received before.
Task<> return_with_slow_disk(Simulation& simulation, Node& appliance, uint64_t load_percentage) {
  const uint64_t stored_bytes_per_second = co_await measure_stored_rate(simulation, appliance);
  const UndoGuard outage = appliance.suspend();
  co_await simulation.sleep(10s);
  set_disk_speed(simulation, appliance, stored_bytes_per_second * load_percentage / 100);
}

std::vector<pb::CopySet> list_copy_sets(Simulation& simulation) {
  const StoreSnapshot snapshot = simulation.deployment.read_recovery_data(kCopySetPrefix);
  std::vector<pb::CopySet> copy_sets;
  copy_sets.reserve(snapshot.entries.size());
  for (const StoreEntry& entry : snapshot.entries)
    copy_sets.push_back(parse_message<pb::CopySet>(to_bytes(entry.value)).value());
  return copy_sets;
}

Task<> check_copy_counts_continuously(Simulation& simulation) {
  for (;; co_await simulation.sleep(20ms)) {
    for (const pb::CopySet& copy_set : list_copy_sets(simulation))
      TIDEMARK_CHECK(copy_set.in_sync_size() >= 2, "a stream has one copy: {}", copy_set.ShortDebugString());
  }
}

// Sets the CPU time per event so that the present event rate needs a random percentage of the CPU in the given range.
Task<> vary_cpu_demand(Simulation& simulation, Node& appliance, uint64_t minimum_percentage,
                       uint64_t maximum_percentage) {
  constexpr int64_t kMeasuredEventCount = 2000;
  const Duration start_time = simulation.world.scheduler.get_time();
  co_await appliance.wait_for_daemon_events(kMeasuredEventCount);
  const Duration event_interval = (simulation.world.scheduler.get_time() - start_time) / kMeasuredEventCount;
  const ScopeExit restore_cpu([&appliance] { appliance.set_event_duration(0us); });
  for (;; co_await simulation.sleep(simulation.random.draw_duration(1s, 5s))) {
    const auto percentage =
        static_cast<int64_t>(simulation.random.draw_between(minimum_percentage, maximum_percentage));
    appliance.set_event_duration(event_interval * percentage / 100);
  }
}

// Fails if `appliance` creates more than `maximum_count` suffixes for one stream.
Task<> check_suffix_counts_continuously(Simulation& simulation, Node& appliance, int maximum_count) {
  std::map<std::string, int> suffix_counts;
  for (std::vector<std::string> previous_names;; co_await simulation.sleep(20ms)) {
    std::vector<std::string> names = appliance.get_disk().list_directory(Node::kDataDirectory + "/copies").value();
    for (const std::string& name : names) {
      if (!name.ends_with(kSuffixExtension) || std::ranges::count(previous_names, name) != 0) continue;
      const int suffix_count = ++suffix_counts[name];
      TIDEMARK_CHECK(suffix_count <= maximum_count, "directory={} was created suffix_count={} times", name,
                     suffix_count);
    }
    previous_names = std::move(names);
  }
}

Task<> check_interruptions_change_no_set(Simulation& simulation, std::function<UndoGuard(Node&)> interrupt,
                                         Duration minimum_duration, Duration maximum_duration) {
  const LoadedSite site = co_await load_site(simulation, 5s);
  const auto change_count = std::make_shared<size_t>();
  TaskScope checks;
  checks.spawn(count_set_changes(simulation, change_count));
  std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  for (int interruption_count = 0; interruption_count < 6; ++interruption_count) {
    UndoGuard interruption = interrupt(*simulation.random.draw_element(appliances));
    co_await simulation.sleep(simulation.random.draw_duration(minimum_duration, maximum_duration));
    interruption.reset();
    co_await simulation.sleep(2s);
  }
  TIDEMARK_CHECK(*change_count == 0, "change_count={}", *change_count);
}

}  // namespace

void configure_healing(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 3);
  settings.recovery_appliance_count = 3;
  settings.journal_copies = 2;
  settings.is_synchronous = false;
  settings.has_initial_data = false;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 24h;
  settings.buffer_bytes = 16 * kMebibyte;
  settings.appliance_buffer_bytes = ApplianceConfig().buffer_bytes;
  settings.wan_latency = 20ms;
  settings.worker_count = 6;
  settings.maximum_burst_length = 2;
  settings.mean_burst_interval = 60ms;
  settings.active_duration = 5min;
}

void configure_single_transfer(Settings& settings, SeededRandom& random) {
  configure_healing(settings, random);
  set_host_count(settings, random, 1);
}

void configure_many_streams(Settings& settings, SeededRandom& random) {
  configure_healing(settings, random);
  set_host_count(settings, random, 8);
  settings.recovery_appliance_count = 4;
}

Task<> cut_off_loaded_appliance(Simulation& simulation) {
  constexpr Duration kOutageDuration = 34s;
  const LoadedSite site = co_await load_site(simulation, 60s);
  Node& appliance = *site.busiest_appliance;
  // Small appends rewrite pages and a catch-up does not, so the stored bytes bound its writes from below.
  const uint64_t missed_stored_bytes = appliance.get_disk().get_used_bytes() * kOutageDuration / 60s;
  SimulatedNetwork& network = simulation.deployment.get_network();
  network.block_traffic(appliance.get_name(), "*");
  network.block_traffic("*", appliance.get_name());
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  {
    // Otherwise the replacements could be in sync before it returns.
    const CallDelay delay(simulation.deployment.get_calls(), {.method_id = get_method_id<pb::ReadBackfill>()});
    co_await simulation.sleep(kOutageDuration);
  }
  const uint64_t previous_bytes = appliance.get_disk().get_written_bytes_total();
  const Duration return_time = simulation.world.scheduler.get_time();
  network.unblock_traffic(appliance.get_name(), "*");
  network.unblock_traffic("*", appliance.get_name());
  co_await simulation.wait_until_healthy();

  const Duration duration = simulation.world.scheduler.get_time() - return_time;
  TIDEMARK_CHECK(duration < 5s + kOutageDuration * 5 / 4 / (kCapacityFactor - 1), "healing took duration_ms={}",
                 duration / 1ms);
  const uint64_t written_bytes = appliance.get_disk().get_written_bytes_total() - previous_bytes;
  const uint64_t missed_bytes = site.bytes_per_second * ((kOutageDuration + duration) / 1s);
  TIDEMARK_CHECK(written_bytes > missed_stored_bytes / 2 && written_bytes < missed_bytes * 5 / 4,
                 "appliance={} has written_bytes={} after missed_bytes={}", appliance.get_name(), written_bytes,
                 missed_bytes);
}

Task<> slow_down_loaded_disk(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 8s);
  const auto change_count = std::make_shared<size_t>();
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  checks.spawn(count_set_changes(simulation, change_count));
  // Padding inflates bytes_per_second, so a disk may keep up at half of it.
  const bool may_keep_up = simulation.random.draw_boolean();
  set_disk_speed(simulation, *site.busiest_appliance, site.bytes_per_second / (may_keep_up ? 2 : 3));
  co_await simulation.sleep(20s);
  const size_t stream_count = simulation.deployment.get_spec().streams_size();
  TIDEMARK_CHECK((may_keep_up || *change_count > 0) && *change_count <= 3 * stream_count, "change_count={}",
                 *change_count);
  set_disk_speed(simulation, *site.busiest_appliance, kCapacityFactor * site.bytes_per_second);
  co_await simulation.wait_until_healthy();
}

Task<> slow_down_loaded_link(Simulation& simulation) { return limit_loaded_link(simulation, false); }

Task<> slow_down_single_queue_link(Simulation& simulation) { return limit_loaded_link(simulation, true); }

Task<> overload_every_disk(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 5s);
  const uint64_t bytes_per_second = co_await measure_stored_rate(simulation, *site.busiest_appliance);
  const auto change_count = std::make_shared<size_t>();
  TaskScope checks;
  checks.spawn(count_set_changes(simulation, change_count));
  for (Node* appliance : simulation.deployment.list_appliances(Site::kRecovery)) {
    set_disk_speed(simulation, *appliance, bytes_per_second * 2 / 3);
  }
  co_await simulation.sleep(25s);
  TIDEMARK_CHECK(*change_count == 0, "equal disks have caused change_count={}", *change_count);
  set_site_speed(simulation, kCapacityFactor * site.bytes_per_second);
  co_await simulation.wait_until_healthy();
}

Task<> overload_every_cpu(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 12s);
  TaskScope checks;
  checks.spawn(check_copy_counts_continuously(simulation));
  TaskScope cpu_limits;
  for (Node* appliance : simulation.deployment.list_appliances(Site::kRecovery))
    cpu_limits.spawn(vary_cpu_demand(simulation, *appliance, 150, 500));
  co_await simulation.sleep(40s);
  cpu_limits.cancel_all();
  co_await simulation.wait_until_healthy();
}

Task<> overload_disks_unevenly(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 5s);
  const uint64_t bytes_per_second = co_await measure_stored_rate(simulation, *site.busiest_appliance);
  TaskScope checks;
  for (int round = 0; round < 3; ++round) {
    if (round == 2) checks.spawn(check_copy_counts_continuously(simulation));
    for (Node* appliance : simulation.deployment.list_appliances(Site::kRecovery)) {
      set_disk_speed(simulation, *appliance, bytes_per_second / 2);
      co_await simulation.sleep(6s);
      set_disk_speed(simulation, *appliance, kCapacityFactor * site.bytes_per_second);
    }
  }
  co_await simulation.wait_until_healthy();
}

Task<> overload_single_cpu(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 12s);
  TaskScope overload;
  overload.spawn(check_suffix_counts_continuously(simulation, *site.busiest_appliance, 3));
  overload.spawn(vary_cpu_demand(simulation, *site.busiest_appliance, 300, 1200));
  co_await simulation.sleep(60s);
  overload.cancel_all();
  co_await simulation.wait_until_healthy();
}

Task<> lose_loaded_appliance(Simulation& simulation) {
  constexpr Duration kLoadDuration = 20s;
  constexpr Duration kRedundancyDelay = 3s;
  constexpr Duration kReassignmentDelay = 33s;
  const LoadedSite site = co_await load_site(simulation, kLoadDuration);
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  const UndoGuard outage = site.busiest_appliance->crash(CrashKind::kPowerLoss);
  co_await simulation.sleep(kRedundancyDelay);
  for (const pb::CopySet& copy_set : list_copy_sets(simulation)) {
    TIDEMARK_CHECK(copy_set.in_sync_size() + copy_set.partial_members_size() == 2 &&
                       std::ranges::count(copy_set.in_sync(), site.busiest_appliance->get_name()) == 0,
                   "new writes lack a second copy: {}", copy_set.ShortDebugString());
  }
  co_await simulation.sleep(kReassignmentDelay - kRedundancyDelay);
  const Duration start_time = simulation.world.scheduler.get_time();
  co_await simulation.wait_until_healthy();
  // At worst, one appliance receives every lost copy and their streams' writes, beside as many writes of its own.
  const Duration duration = simulation.world.scheduler.get_time() - start_time;
  TIDEMARK_CHECK(duration < (kLoadDuration + kReassignmentDelay) * 5 / 4 / (kCapacityFactor - 2),
                 "the rebuild took duration_ms={}", duration / 1ms);
}

Task<> outrun_catch_up(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 5s);
  co_await return_with_slow_disk(simulation, *site.busiest_appliance, 75);
  co_await simulation.sleep(140s);
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  co_await simulation.sleep(40s);
  set_disk_speed(simulation, *site.busiest_appliance, kCapacityFactor * site.bytes_per_second);
  co_await simulation.wait_until_healthy();
}

Task<> enforce_transfer_to_slow_disk(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 5s);
  co_await return_with_slow_disk(simulation, *site.busiest_appliance, 55);
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  co_await simulation.sleep(35s);
}

Task<> return_with_slow_link(Simulation& simulation) {
  const LoadedSite site = co_await load_site(simulation, 5s);
  Node& appliance = *site.busiest_appliance;
  const uint64_t bytes_per_second = co_await measure_stored_rate(simulation, appliance);
  UndoGuard outage = appliance.suspend();
  co_await simulation.sleep(10s);
  simulation.deployment.get_network().limit_reception(appliance.get_name(), bytes_per_second / 3, false);
  outage.reset();
  TaskScope checks;
  checks.spawn(check_backlog_continuously(simulation));
  co_await simulation.sleep(35s);
  simulation.deployment.get_network().remove_reception_limit(appliance.get_name());
}

Task<> pause_loaded_appliances(Simulation& simulation) {
  return check_interruptions_change_no_set(simulation, &Node::suspend, 300ms, 950ms);
}

Task<> stall_loaded_disks(Simulation& simulation) {
  const auto stall_disk = [&simulation](Node& appliance) {
    appliance.set_job_delays({.is_disk_hung = true});
    return make_undo_guard([&] { set_disk_speed(simulation, appliance, std::nullopt); });
  };
  return check_interruptions_change_no_set(simulation, stall_disk, 1s, 1700ms);
}

Task<> estimate_rates_across_link_cut(Simulation& simulation) {
  const auto sum_rates = [&] {
    const std::string key = coordinator::get_load_key(simulation.deployment.get_spec().id());
    const StoreEntry entry = simulation.deployment.read_recovery_data(key).entries.at(0);
    const pb::GroupLoad load = parse_message<pb::GroupLoad>(to_bytes(entry.value)).value();
    uint64_t bytes_per_second = 0;
    for (const pb::GroupLoad::Stream& stream : load.streams()) bytes_per_second += stream.bytes_per_second();
    return bytes_per_second;
  };
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(25s);
  const uint64_t initial_rate = sum_rates();
  UndoGuard cut = partition_network(simulation, "source", "recovery");
  co_await simulation.sleep(30s);
  cut.reset();
  co_await simulation.sleep(15s);
  TIDEMARK_CHECK(sum_rates() < initial_rate * 7 / 4, "bytes_per_second={} follows initial_rate={}", sum_rates(),
                 initial_rate);
  simulation.workload->set_heavy(false);
}

}  // namespace tidemark::simulation
