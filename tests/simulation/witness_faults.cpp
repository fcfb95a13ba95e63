#include "simulation/witness_faults.h"

#include "base/log.h"
#include "recovery/witness/witness.pb.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

// Returns nullptr if no stream has one.
Node* draw_witness(Simulation& simulation) {
  std::vector<Node*> witnesses;
  for (const StoreEntry& entry : simulation.deployment.read_recovery_data(kCopySetPrefix).entries) {
    const auto copy_set = parse_message<pb::CopySet>(to_bytes(entry.value)).value();
    for (const std::string& name : copy_set.witnesses()) witnesses.push_back(&simulation.deployment.get_node(name));
  }
  return witnesses.empty() ? nullptr : &draw_node(simulation, witnesses);
}

}  // namespace

Task<> delay_witness(Simulation& simulation) {
  const Node* witness = draw_witness(simulation);
  if (witness == nullptr) co_return;
  const CallDelay delay(simulation.deployment.get_calls(),
                        {.method_id = get_method_id<pb::RecordCommit>(),
                         .callee = witness->get_name(),
                         .phase = simulation.random.draw_choice({CallPhase::kRequest, CallPhase::kReply})});
  co_await wait_for_fault_duration(simulation);
}

Task<> lose_witness_records(Simulation& simulation) {
  Node* witness = draw_witness(simulation);
  if (witness == nullptr) co_return;
  const std::string path = Node::kDataDirectory + std::string("/copies/witness");
  // Another fault may have replaced the data directory.
  const auto has_file = [&] { return std::ranges::count(witness->get_disk().list_files("/"), path) != 0; };
  if (!has_file()) co_return;
  MemoryFileSystem empty_disk;
  empty_disk.open_file("/witness", OpenMode::kCreateNew).value();
  const auto snapshot =
      simulation.random.draw_boolean() ? empty_disk.take_snapshot("/witness") : witness->get_disk().take_snapshot(path);
  co_await simulation.sleep_up_to(1s);
  const std::vector<UndoGuard> outages = crash_nodes(
      simulation.random.draw_boolean() ? std::vector{witness} : simulation.deployment.list_appliances(Site::kRecovery),
      CrashKind::kPowerLoss);
  spdlog::info("simulation_witness_records_lost node={}", witness->get_name());
  if (has_file()) witness->get_disk().restore_snapshot(path, snapshot);
  co_await wait_for_fault_duration(simulation);
}

}  // namespace tidemark::simulation
