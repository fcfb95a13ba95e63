#include "simulation/operator_sequence_scenario.h"

#include "base/log.h"
#include "simulation/failed_over_steps.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"
#include "source/source_keys.h"

namespace tidemark::simulation {
namespace {

constexpr uint64_t kOperatorSequenceMaximumStepCount = 4;

Task<> fail_over_during_impairment(OperatorSequence& sequence) {
  Impairment impairment = co_await impair_replication(sequence.simulation);
  const Tick replicated_tick = co_await sequence.find_replicated_tick();
  co_await run_failed_over_steps(sequence, std::move(impairment), replicated_tick);
}

Task<> attempt_rollback(Simulation& simulation, Json arguments, Result<Json>& result) {
  result = co_await simulation.deployment.execute("rollback", arguments);
}

// Each volume may be unchanged or restored. One that is partly overwritten must stay closed.
Task<> drop_rollback_by_failover(OperatorSequence& sequence, Image target, Impairment outage, Tick replicated_tick) {
  Simulation& simulation = sequence.simulation;
  History& history = simulation.get_history();
  const TickRange window = sequence.get_current_window();
  history.record_restore(target);
  for (const std::string& volume : list_keys(target)) {
    simulation.preservation.add_requirement(history, volume, window, "the interrupted rollback");
    const Tick now = simulation.counter.take_tick();
    sequence.known_states.add_suspect(volume,
                                      {.is_current = match_history(history, volume, {window.first, now}),
                                       .is_recoverable = match_history(history, volume, {replicated_tick, now})});
  }
  co_await run_failed_over_steps(sequence, std::move(outage), replicated_tick);
}

// A rollback finishes or changes nothing, unless a failover replaces it.
Task<> roll_back_during_impairment(OperatorSequence& sequence) {
  Simulation& simulation = sequence.simulation;
  Deployment& deployment = simulation.deployment;
  std::optional<OpenImage> target = co_await sequence.open_target();
  if (!target) co_return;
  // A removed volume is not restored, and one that was added again is a new volume.
  std::erase_if(target->content,
                [&](const auto& entry) { return !deployment.is_protected(entry.first, target->point); });
  Json arguments = {{"at", format_gsn(target->point)}};
  if (!simulation.is_synchronous && target->content.size() > 1 && simulation.random.draw_boolean(0.3)) {
    target->content.erase(std::string(simulation.random.draw_element(target->content).first));
    arguments["volumes"] = list_keys(target->content);
  }
  Impairment impairment = simulation.random.draw_boolean() ? co_await impair_replication(simulation) : Impairment();
  const Tick replicated_tick = co_await sequence.find_replicated_tick();
  co_await sequence.stop_clients();
  simulation.overwritten_volumes = list_keys(target->content);
  simulation.checker.begin_restore();
  Result<Json> result;
  TaskScope rollback;
  rollback.spawn(attempt_rollback(simulation, arguments, result));
  if (!impairment.is_outage && simulation.random.draw_boolean(0.7)) {
    impairment.guards.push_back(throttle_link(simulation));
    const auto phase = simulation.random.draw_boolean(0.7) ? pb::Restore::PHASE_OVERWRITE : pb::Restore::PHASE_PREPARE;
    while (!rollback.is_empty() && deployment.get_spec().restore().phase() != phase) co_await simulation.sleep(10ms);
    co_await simulation.sleep_up_to(1500ms);
    impairment = start_outage(simulation);
  }
  co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({1s, 12s}));
  if (deployment.get_spec().has_restore() && simulation.random.draw_boolean(0.6)) {
    co_await simulation.checker.close_image(target->id);
    co_await drop_rollback_by_failover(sequence, target->content, std::move(impairment), replicated_tick);
    co_return;
  }
  impairment = {};
  co_await rollback.wait_until_empty();
  co_await sequence.wait_for_idle_coordinator();
  co_await simulation.checker.close_image(target->id);

  History& history = simulation.get_history();
  const Image production = simulation.read_production();
  const bool is_cancelled = !result && result.error().message.contains("no volume has changed");
  if (result || (!is_cancelled && std::ranges::includes(production, target->content))) {
    for (const std::string& volume : list_keys(target->content)) {
      simulation.preservation.add_requirement(history, volume, sequence.get_current_window(), "the rollback");
    }
    history.record_restore(target->content);
  }
  for (const auto& [volume, content] : production) {
    history.check_read(volume, 0, content, sequence.get_current_window(),
                       result ? "production after the rollback" : "production after a failed rollback");
  }
  co_await simulation.preservation.check_requirements({production});
}

// A failover may serve such a file's content, so it must keep the newer one.
void admit_indistinguishable_file(OperatorSequence& sequence, const std::string& volume) {
  KnownStateChecker::Suspect suspect = *sequence.known_states.find_suspect(volume);
  const std::optional<KnownStateChecker::OldFile> file = suspect.old_file;
  if (!file || suspect.is_current(file->content) || !file->has_lost_evidence() ||
      !file->is_hidden_by_marks(file->replaced_content)) {
    return;
  }
  sequence.simulation.get_history().record_restore({{volume, file->content}});
  sequence.simulation.preservation.add_requirement(volume, suspect.is_current, "the resync of an old file");
  suspect.is_current = [is_current = suspect.is_current, old_content = file->content](const VolumeImage& content) {
    return is_current(content) || content == old_content;
  };
  sequence.known_states.add_suspect(volume, std::move(suspect));
}

Task<> replace_files_during_impairment(OperatorSequence& sequence) {
  Simulation& simulation = sequence.simulation;
  const VolumeLayout& layout =
      simulation.deployment.get_layout(simulation.random.draw_element(simulation.protected_volumes));
  Impairment impairment = co_await impair_replication(simulation);
  co_await sequence.stop_clients();
  const Tick replicated_tick = co_await sequence.find_replicated_tick();
  simulation.checker.begin_restore();
  co_await sequence.replace_host_files(layout, simulation.get_history(), replicated_tick);
  // The group may replicate such content at once.
  if (const VolumeImage content = simulation.deployment.read_production(layout);
      sequence.known_states.find_suspect(layout.name)->is_current(content)) {
    simulation.get_history().record_restore({{layout.name, content}});
  }
  if (simulation.random.draw_boolean(0.7)) impairment = {};
  co_await simulation.sleep_up_to(3s);
  if (simulation.random.draw_boolean(0.3)) {
    if (!impairment.is_outage) impairment.silent_host = layout.host;
    admit_indistinguishable_file(sequence, layout.name);
    co_await run_failed_over_steps(sequence, std::move(impairment), replicated_tick);
    co_return;
  }
  impairment = {};
  simulation.get_history().record_restore(co_await sequence.known_states.resolve_suspects());
}

// The copies hold the only intact content of a block, whatever `verify` then does with them.
Task<> verify_corrupt_production(OperatorSequence& sequence) {
  Simulation& simulation = sequence.simulation;
  const VolumeLayout& layout =
      simulation.deployment.get_layout(simulation.random.draw_element(simulation.protected_volumes));
  // After a crash, the comparison of the marked regions could not tell the corruption from a write.
  if (!simulation.settings.faults.empty()) co_return;
  co_await simulation.workload->pause();
  co_await simulation.create_bookmark();
  History& history = simulation.get_history();
  simulation.preservation.add_requirement(history, layout.name, sequence.get_current_window(), "verify");
  simulation.checker.begin_restore();
  const CellRange cells{simulation.random.draw_below(layout.get_cells_per_region()), 1};
  const WriteId id = simulation.counter.take_write_id();
  simulation.deployment.write_production(layout, cells, id);
  const bool is_equal = co_await simulation.run_verify(/*should_repair=*/true);
  TIDEMARK_CHECK(!is_equal, "verify misses the corruption of volume={}", layout.name);
  history.record_restore(simulation.read_production());
  co_await simulation.create_bookmark();
  co_await simulation.preservation.check_requirements({simulation.read_production()});
  // Otherwise the next start may find that the block lacks a recent write, and rightly refuse the volume.
  const auto connection =
      (co_await VolumeConnection::open(simulation.deployment.get_node(layout.host), layout.name, layout)).value();
  (co_await connection->write_cells(cells, id, true)).value();
}

// A change of the group's volumes alters no point that was offered before it, with or without a host.
Task<> check_images_unchanged(Simulation& simulation, std::map<std::string, OpenImage> images) {
  for (const auto& [host, expected] : images) {
    const auto is_on_host = [&](const std::string& volume) {
      return simulation.deployment.get_layout(volume).host == host;
    };
    if (!host.empty() && std::ranges::none_of(simulation.protected_volumes, is_on_host)) continue;
    const std::optional<OpenImage> image = co_await simulation.checker.check_point(format_gsn(expected.point), host);
    TIDEMARK_CHECK(image ? image->content == expected.content : expected.point < simulation.deployment.get_trim_point(),
                   "a change of the volumes has {} point={} with excluded_host={}", image ? "altered" : "withdrawn",
                   expected.point, host);
  }
}

Task<> end_impairment_later(Simulation& simulation, Impairment impairment) {
  co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({1s, 20s}));
  impairment = {};
  simulation.workload->set_heavy(false);
}

Task<> remove_or_add_volume(OperatorSequence& sequence) {
  Simulation& simulation = sequence.simulation;
  const std::string& volume = simulation.settings.volumes.back().name;
  if (!simulation.protected_volumes.contains(volume)) {
    simulation.workload->set_heavy(false);
    co_await run_workflow(simulation, "add_volume");
    simulation.checker.require_volumes(simulation.oldest_restorable_point, {});
    co_return;
  }
  if (simulation.protected_volumes.size() == 1) co_return;
  Impairment impairment = co_await impair_replication(simulation);
  std::map<std::string, OpenImage> images = co_await sequence.read_newest_images();
  simulation.protected_volumes.erase(volume);
  simulation.workload->set_protected_volumes(simulation.protected_volumes);
  TaskScope scope;
  scope.spawn(end_impairment_later(simulation, std::move(impairment)));
  const Json arguments = {{"volume", volume}};
  std::ignore = co_await simulation.deployment.execute_with_retries("volume.remove", arguments, ErrorCode::kNotFound);
  co_await scope.wait_until_empty();
  co_await check_images_unchanged(simulation, std::move(images));
}

Task<> grow_volume_during_impairment(OperatorSequence& sequence) {
  Simulation& simulation = sequence.simulation;
  const VolumeLayout& layout =
      simulation.deployment.get_layout(simulation.random.draw_element(simulation.protected_volumes));
  Impairment impairment = co_await impair_replication(simulation);
  std::map<std::string, OpenImage> images = co_await sequence.read_newest_images();
  TaskScope scope;
  scope.spawn(end_impairment_later(simulation, std::move(impairment)));
  const Json arguments = {{"volume", layout.name}, {"size", std::to_string(layout.grown_size_bytes)}};
  co_await simulation.deployment.execute_until_success("volume.grow", arguments);
  co_await scope.wait_until_empty();
  co_await check_images_unchanged(simulation, std::move(images));
  co_await simulation.create_bookmark();
  Node& host = simulation.deployment.get_node(layout.host);
  while (true) {
    const auto connection = co_await VolumeConnection::open(host, layout.name, layout);
    if (connection && (*connection)->get_region_count() == layout.region_offsets.size()) break;
    co_await simulation.sleep(kRetryInterval);
  }
}

Task<> change_mode_during_outage(OperatorSequence& sequence) {
  Simulation& simulation = sequence.simulation;
  TaskScope scope;
  scope.spawn(set_mode(simulation, !simulation.is_synchronous));
  // The command is recorded first, and then the mode.
  for (uint64_t count = simulation.random.draw_below(3); count > 0; --count)
    co_await simulation.deployment.get_etcd(Site::kSource).wait_for_change(kOrderingPrefix);
  co_await simulation.sleep(1us);
  co_await end_impairment_later(simulation, start_outage(simulation));
  co_await scope.wait_until_empty();
}

const std::map<std::string, Task<> (*)(OperatorSequence&)>& get_steps() {
  static const std::map<std::string, Task<> (*)(OperatorSequence&)> steps = {
      {"mode", change_mode_during_outage},
      {"failover", fail_over_during_impairment},
      {"grow_volume", grow_volume_during_impairment},
      {"old_volume", replace_files_during_impairment},
      {"remove_volume", remove_or_add_volume},
      {"rollback", roll_back_during_impairment},
      {"verify", verify_corrupt_production},
  };
  return steps;
}

// Progress is promised only after the faults end, so they stop at `active_duration`, as in the random schedule.
Task<> inject_faults_until(Simulation& simulation, Promise<bool> finished) {
  const Duration deadline = simulation.world.scheduler.get_time() + simulation.settings.active_duration;
  while (!simulation.settings.faults.empty()) {
    co_await simulation.sleep_up_to(2 * simulation.settings.mean_fault_interval);
    if (finished.has_value() || simulation.world.scheduler.get_time() >= deadline) break;
    // One at a time, so that the steps make progress.
    co_await inject_fault(simulation, simulation.random.draw_element(simulation.settings.faults));
  }
}

Task<> restart_clients(Simulation& simulation) {
  simulation.workload->disconnect_permanently();
  co_await simulation.create_bookmark();
  simulation.checker.end_restore();
  simulation.create_production_workload();
  if (simulation.is_synchronous) co_await set_mode(simulation, true);
  simulation.workload->set_heavy(true);
}

}  // namespace

void configure_operator_sequence(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count,
                 random.draw_choice<uint64_t>({0, 2 * kMebibyte, 300 * kMebibyte}));
  settings.retention = random.draw_choice<Duration>({1s, 2s, 24h});
  settings.worker_count = random.draw_between(1, 3);
  settings.reconnect_probability = random.draw_choice({0.0, 0.0, 0.05});
  settings.spill_bytes = draw_spill_bytes(random);
  settings.active_duration = 15min;
  settings.mean_fault_interval = random.draw_choice<Duration>({2s, 6s});
  if (random.draw_boolean(0.6)) {
    settings.faults = draw_subset(random, {"appliances_down",
                                           "upgrade",
                                           "clean_stop",
                                           "delayed_call",
                                           "etcd_down",
                                           "etcd_error",
                                           "kill",
                                           "link_down",
                                           "message",
                                           "partition",
                                           "power_loss",
                                           "reset",
                                           "site_power_loss",
                                           "slow_disk",
                                           "suspend",
                                           "bit_flip",
                                           "clock",
                                           "disk_full",
                                           "lost_disk",
                                           "split_site",
                                           "lost_etcd",
                                           "restored_source_etcd"});
    // A full disk revokes the image that keeps a workflow's target offered.
    if (settings.retention < 24h || settings.journal_size_bytes < kGibibyte) settings.faults.erase("disk_full");
  }
  settings.workflows = draw_subset(random, list_keys(get_steps()));
  settings.workflows.insert(random.draw_choice<std::string>({"failover", "failover", "rollback", "old_volume"}));
}

Task<> run_operator_sequence(Simulation& simulation) {
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  // The steps themselves check which volumes an image has.
  simulation.checker.require_volumes({}, {});
  co_await simulation.wait_until_healthy();
  OperatorSequence sequence(simulation);
  const Promise<bool> finished;
  TaskScope faults;
  faults.spawn(inject_faults_until(simulation, finished));
  for (uint64_t count = simulation.random.draw_between(1, kOperatorSequenceMaximumStepCount); count > 0; --count) {
    sequence.step_start_time = simulation.world.scheduler.get_time();
    co_await restart_clients(simulation);
    sequence.disks.take_snapshots();
    simulation.workload->resume();
    co_await simulation.sleep_up_to(2s);
    co_await simulation.checker.run_random_check();
    const std::string& name = simulation.random.draw_element(simulation.settings.workflows);
    spdlog::info("simulation_step name={}", name);
    co_await (get_steps().contains(name) ? get_steps().at(name)(sequence) : run_workflow(simulation, name));
  }
  finished.set_value(true);
  co_await restart_clients(simulation);
  simulation.workload->set_heavy(false);
  simulation.workload->resume();
  co_await faults.wait_until_empty();
  if (simulation.settings.faults.contains("lost_disk")) {
    co_await simulation.wait_until_healthy();
    for (int count = 0; count < 2; ++count) co_await inject_fault(simulation, "lost_disk");
  }
  if (simulation.settings.retention < 1min) co_await simulation.sleep(simulation.settings.retention + 4s);
  co_await simulation.preservation.check_held_images();
}

}  // namespace tidemark::simulation
