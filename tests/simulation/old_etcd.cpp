#include "simulation/old_etcd.h"

#include "base/log.h"
#include "control/catalog/catalog_files.h"
#include "control/catalog/group_catalog.h"
#include "control/store/compressing_store.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kSaveTimeout = 10s;
constexpr Duration kFinalSaveTimeout = 1min;

pb::GroupCatalog read_saved_catalog(Node& node, uint64_t group_id) {
  pb::StoredCatalog stored;
  const std::string path = fmt::format("{}/catalogs/{}", Node::kDataDirectory, format_id(group_id));
  return read_catalog_file(node.get_disk(), path, stored).value_or(false) ? stored.catalog() : pb::GroupCatalog();
}

pb::GroupCatalog export_catalog(const Simulation& simulation, StoreSnapshot snapshot) {
  for (StoreEntry& entry : snapshot.entries) entry.value = decode_store_value(std::move(entry.value)).value();
  const RecordReader records(snapshot);
  return export_group_catalog(records,
                              records.read_value<pb::GroupSpec>(kGroupPrefix + simulation.settings.group_name));
}

// Also makes the files durable, so that a power loss cannot change the result.
bool check_saved_catalogs(Simulation& simulation, const std::function<bool(const pb::GroupCatalog&)>& predicate) {
  const uint64_t group_id = simulation.deployment.get_spec().id();
  return std::ranges::all_of(simulation.deployment.list_appliances(Site::kRecovery), [&](Node* node) {
    return predicate(read_saved_catalog(*node, group_id)) &&
           node->get_disk().sync_directory(Node::kDataDirectory + "/catalogs");
  });
}

// Waits until every appliance has saved etcd's catalog. With `allows_lag`, it suffices that each has its specification
// and refuses `snapshot`. Returns false after `timeout`.
Task<bool> wait_for_saved_catalogs(Simulation& simulation, const StoreSnapshot& snapshot, bool allows_lag,
                                   Duration timeout = kSaveTimeout) {
  const pb::GroupCatalog old_catalog = export_catalog(simulation, snapshot);
  const Duration deadline = simulation.world.scheduler.get_time() + timeout;
  while (simulation.world.scheduler.get_time() < deadline) {
    const pb::GroupCatalog current = export_catalog(simulation, simulation.deployment.read_recovery_data(""));
    const auto is_current = [&](const pb::GroupCatalog& saved) { return !find_missing_change(saved, current); };
    const auto is_recent = [&](const pb::GroupCatalog& saved) {
      return saved.spec().revision() == current.spec().revision() && find_missing_change(old_catalog, saved);
    };
    if (check_saved_catalogs(simulation, is_current)) co_return true;
    if (allows_lag && check_saved_catalogs(simulation, is_recent)) {
      TIDEMARK_PROBE("simulation_unsaved_change_lost");
      simulation.deployment.record_catalog_loss();
      co_return true;
    }
    co_await simulation.sleep(20ms);
  }
  co_return false;
}

Task<> run_empty_etcd(Simulation& simulation, Duration duration) {
  const UndoGuard outage = simulation.deployment.unmount_recovery_etcd();
  co_await simulation.sleep(duration);
}

}  // namespace

Task<> restore_old_etcd_briefly(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const StoreSnapshot snapshot = deployment.read_recovery_data("");
  const pb::GroupCatalog old_catalog = export_catalog(simulation, snapshot);
  co_await simulation.sleep_up_to(5s);
  const auto reservation = simulation.data_loss_lock.try_acquire();
  const auto is_newer = [&](const pb::GroupCatalog& saved) {
    return find_missing_change(old_catalog, saved).has_value();
  };
  if (!reservation || !check_saved_catalogs(simulation, is_newer)) co_return;
  TIDEMARK_PROBE("simulation_old_etcd_restored");
  spdlog::info("simulation_etcd_restored revision={}", snapshot.revision);
  // A flipped bit would erase what an appliance knows.
  simulation.latent_damage.cancel_all();
  const UndoGuard outage = deployment.unmount_recovery_etcd(snapshot);
  co_await wait_for_fault_duration(simulation);
}

std::optional<StoreSnapshot> draw_etcd_snapshot(Simulation& simulation) {
  // Another group's workflow could be in progress.
  const bool is_possible = simulation.settings.faults.contains("old_etcd") && simulation.list_groups().size() == 1;
  if (!is_possible || !simulation.random.draw_boolean(0.4)) return std::nullopt;
  return simulation.deployment.read_recovery_data("");
}

Task<> recover_from_old_etcd(Simulation& simulation, StoreSnapshot snapshot) {
  Deployment& deployment = simulation.deployment;
  const Semaphore::Reservation lock = co_await simulation.data_loss_lock.acquire();
  simulation.latent_damage.cancel_all();
  if (!co_await wait_for_saved_catalogs(simulation, snapshot, simulation.random.draw_boolean(0.3))) {
    simulation.has_skipped_etcd_loss = true;
    co_return;
  }
  std::vector<UndoGuard> outages;
  if (simulation.random.draw_boolean())
    outages = crash_nodes(deployment.list_appliances(Site::kRecovery), CrashKind::kKill);
  if (simulation.random.draw_boolean(0.3)) snapshot = {.revision = 1};
  // The command must also be harmless if etcd has lost nothing.
  if (simulation.random.draw_boolean(0.9)) {
    spdlog::info("simulation_etcd_replaced revision={}", snapshot.revision);
    const pb::GroupCatalog current = export_catalog(simulation, deployment.read_recovery_data(""));
    if (find_missing_change(export_catalog(simulation, snapshot), current)) {
      deployment.replace_recovery_etcd(snapshot);
    } else {
      deployment.get_etcd(Site::kRecovery).restore_data(snapshot);
    }
  }
  outages.clear();
  co_await simulation.sleep_up_to(3s);
  const Json arguments = {{"site", "recovery"}};
  co_await deployment.execute_until_success(kSiteRecoveryOperation, arguments);
}

Task<> check_skipped_etcd_loss(Simulation& simulation) {
  if (!simulation.has_skipped_etcd_loss) co_return;
  simulation.latent_damage.cancel_all();
  const StoreSnapshot snapshot = simulation.deployment.read_recovery_data("");
  const bool is_saved = co_await wait_for_saved_catalogs(simulation, snapshot, false, kFinalSaveTimeout);
  TIDEMARK_CHECK(is_saved, "a recovery appliance has not saved its catalog within timeout_ms={}",
                 kFinalSaveTimeout / 1ms);
}

Task<> read_held_image_during_empty_etcd(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  co_await simulation.sleep(1s);
  co_await run_workflow(simulation, "rollback");
  TaskScope outage;
  outage.spawn(run_empty_etcd(simulation, 3s));
  co_await simulation.sleep_up_to(2s);
  co_await simulation.preservation.check_held_images();
}

void configure_lost_volume_expiry(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 2);
  settings.volumes.back().is_initially_protected = true;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 6s;
  // The checker then excludes no host, which may have left the group.
  settings.workflows = {"remove_volume"};
}

Task<> lose_expiry_of_removed_volume(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  co_await simulation.sleep(2s);
  co_await run_workflow(simulation, "remove_volume");
  const StoreSnapshot snapshot = simulation.deployment.read_recovery_data("");
  while (simulation.deployment.get_spec().ShortDebugString().contains(simulation.settings.volumes.back().name))
    co_await simulation.sleep(10ms);
  co_await recover_from_old_etcd(simulation, snapshot);
  co_await check_skipped_etcd_loss(simulation);
  co_await simulation.checker.check_range_ends();
}

}  // namespace tidemark::simulation
