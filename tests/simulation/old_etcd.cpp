#include "simulation/old_etcd.h"

#include "base/log.h"
#include "journal/format.h"
#include "protocol/spec_history.h"
#include "recovery/copy.pb.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

const std::string kProgressPath = Node::kDataDirectory + "/etcd-progress";
const std::string kArchivePath = Node::kDataDirectory + "/specifications";

template <typename Message>
Message read_file(Node& node, const std::string& path) {
  Message message;
  if (!journal::read_metadata_file(node.get_disk(), path, message)) message.Clear();
  return message;
}

bool will_refuse_snapshot(Node& node, const pb::GroupSpec& old_spec) {
  const auto progress = read_file<pb::EtcdProgress>(node, kProgressPath);
  return std::ranges::any_of(progress.groups(), [&](const pb::EtcdProgress::Group& group) {
    return group.id() == old_spec.id() && group.spec_revision() > old_spec.revision();
  });
}

// An appliance saves a specification shortly after its mirror has it.
bool has_archived_spec(Node& node, const pb::GroupSpec& spec) {
  const auto archive = read_file<pb::ArchivedSpecs>(node, kArchivePath);
  return std::ranges::any_of(archive.specs(), [&](const pb::GroupSpec& stored) {
    return stored.id() == spec.id() && stored.revision() == spec.revision();
  });
}

}  // namespace

Task<> restore_old_etcd_briefly(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const StoreSnapshot snapshot = deployment.read_recovery_data("");
  const pb::GroupSpec spec = deployment.get_spec();
  co_await simulation.sleep_up_to(5s);
  const auto reservation = simulation.data_loss_lock.try_acquire();
  const std::vector<Node*> nodes = deployment.list_appliances(Site::kRecovery);
  if (!reservation || !std::ranges::all_of(nodes, [&](Node* node) { return will_refuse_snapshot(*node, spec); }))
    co_return;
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

Task<> accept_old_etcd(Simulation& simulation, StoreSnapshot snapshot) {
  Deployment& deployment = simulation.deployment;
  const Semaphore::Reservation lock = co_await simulation.data_loss_lock.acquire();
  simulation.latent_damage.cancel_all();
  const std::vector<Node*> nodes = deployment.list_appliances(Site::kRecovery);
  while (!std::ranges::all_of(nodes, [&](Node* node) { return has_archived_spec(*node, deployment.get_spec()); }))
    co_await simulation.sleep(kRetryInterval);
  // The points of an earlier failover would afterwards need --exclude-host.
  const auto is_earlier = [&](const pb::CoordinatorState::Exclusion& exclusion) {
    return exclusion.generation() != get_served_generation(deployment.get_spec());
  };
  if (std::ranges::any_of(deployment.get_coordinator_state().exclusions(), is_earlier)) co_return;
  TIDEMARK_PROBE("simulation_old_etcd_accepted");
  spdlog::info("simulation_etcd_accepted revision={}", snapshot.revision);
  const SpecVersion version = get_spec_version(deployment.get_spec());
  std::vector<UndoGuard> outages = crash_nodes(nodes, CrashKind::kKill);
  deployment.record_etcd_loss();
  deployment.get_etcd(Site::kRecovery).restore_data(snapshot);
  for (Node* node : nodes) {
    MemoryFileSystem& disk = node->get_disk();
    while (!disk.remove_path(kProgressPath) || !disk.sync_directory(Node::kDataDirectory))
      co_await simulation.sleep(kRetryInterval);
  }
  outages.clear();
  while (!includes_version(deployment.get_spec(), version)) co_await simulation.sleep(kRetryInterval);
}

void configure_lost_volume_expiry(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 2);
  settings.volumes.back().is_initially_protected = true;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 6s;
}

Task<> lose_expiry_of_removed_volume(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  co_await simulation.sleep(2s);
  co_await run_workflow(simulation, "remove_volume");
  const StoreSnapshot snapshot = simulation.deployment.read_recovery_data("");
  while (simulation.deployment.get_spec().ShortDebugString().contains(simulation.settings.volumes.back().name))
    co_await simulation.sleep(10ms);
  co_await accept_old_etcd(simulation, snapshot);
  co_await simulation.checker.check_range_ends();
}

}  // namespace tidemark::simulation
