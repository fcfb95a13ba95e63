// The steps of PairedRun with takeovers and site conflicts.
#include "protocol/pairing.pb.h"
#include "simulation/paired_run.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {

Task<> PairedRun::take_over(DirectionRun& direction) {
  const Json arguments = {{"site", "source"}, {"operation_id", std::to_string(random_.draw_bits() / 2)}};
  co_await direction.deployment.execute_until_success("group.takeover", arguments);
}

// Repeats the operator's choice whenever either direction reports a conflict.
Task<> PairedRun::choose_active_site() {
  const Json choice = {{"site", "source"}, {"force", "false"}};
  while (true) {
    for (DirectionRun* direction : {&forward_, &reverse_}) {
      const Result<Json> status = co_await direction->deployment.get_status(Site::kRecovery);
      if (status && status->value("site_conflict", false))
        std::ignore = co_await active_->deployment.execute("group.takeover", choice);
    }
    co_await simulation_.sleep(kRetryInterval);
  }
}

// A takeover waits 3 s for the other site, and decides within the next few exchanges.
Duration PairedRun::draw_race_delay() { return random_.draw_duration(2700ms, 3400ms); }

Task<> PairedRun::release_calls_later(std::list<CallDelay>& delays) {
  co_await simulation_.sleep(draw_race_delay());
  delays.clear();
}

Task<> PairedRun::request_takeover(DirectionRun& direction, bool& has_succeeded) {
  const Json arguments = {{"site", "source"}, {"force", "false"}};
  has_succeeded = (co_await direction.deployment.execute("group.takeover", arguments)).has_value();
}

// Meanwhile, the source appliances of `surviving` may be down, so that the journal cannot ask them.
Task<> PairedRun::request_failover_later(DirectionRun& surviving, DirectionRun& lost, bool& has_succeeded) {
  co_await simulation_.sleep(draw_race_delay());
  std::vector<UndoGuard> outages;
  if (random_.draw_boolean()) {
    co_await simulation_.sleep_up_to(1s);
    outages = crash_nodes(surviving.deployment.list_appliances(Site::kSource), CrashKind::kKill);
    co_await simulation_.sleep_up_to(4s);
  }
  has_succeeded = (co_await lost.deployment.execute("failover")).has_value();
}

// The new site is lost before the previous hosts have followed its journal. Their first follow order, a takeover and
// a failover then race.
Task<> PairedRun::contest_takeover() {
  DirectionRun& origin = *active_;
  DirectionRun& lost = get_standby();
  const uint32_t failover_generation = lost.deployment.get_spec().generation() + 1;
  std::list<CallDelay> orders;
  for (const Node* host : origin.deployment.list_hosts()) {
    orders.emplace_back(origin.deployment.get_calls(), CallPattern{get_method_id<pb::FollowPairedJournal>(),
                                                                   host->get_name(), "*", CallPhase::kReply});
  }
  const Tick handover_tick = workload_->get_last_synchronous_tick();
  co_await switch_over_under_load();
  co_await simulation_.sleep(2s);
  std::vector<UndoGuard> outages = crash_site(lost);
  co_await disconnect_lost_clients(origin, lost);

  bool has_taken_over = false;
  bool has_failed_over = false;
  TaskScope racers;
  racers.spawn(release_calls_later(orders));
  racers.spawn(request_takeover(origin, has_taken_over));
  if (random_.draw_boolean()) racers.spawn(request_failover_later(origin, lost, has_failed_over));
  co_await racers.wait_until_empty();
  TIDEMARK_CHECK(!has_taken_over || !has_failed_over, "the hosts and the journal of one site both serve the group");
  co_await resume_at_origin(origin, lost, failover_generation, handover_tick, std::move(outages));
  TIDEMARK_PROBE("simulation_takeover_contested");
}

// Serves the same content in another generation.
Task<> PairedRun::repeat_failover(DirectionRun& direction) {
  const Json target = {{"at", format_gsn(co_await create_held_bookmark(direction))}};
  co_await direction.deployment.execute_until_success("failover", target);
}

// The recovery appliances crash after the source site has logged the choice of its hosts.
Task<> PairedRun::interrupt_choice(DirectionRun& direction) {
  CallDelay acceptances(direction.deployment.get_calls(), {get_method_id<pb::AcceptTakeover>()});
  TaskScope command;
  command.spawn(take_over(direction));
  while (acceptances.get_held_count() == 0 && !command.is_empty()) co_await simulation_.sleep(1ms);
  if (command.is_empty()) co_return;
  acceptances.stop_matching();
  const uint64_t resolved_id = direction.deployment.get_spec().resolved_takeover_id();
  std::ignore = crash_nodes(direction.deployment.list_appliances(Site::kRecovery), CrashKind::kKill);
  co_await command.wait_until_empty();
  TIDEMARK_CHECK(direction.deployment.get_spec().resolved_takeover_id() != resolved_id,
                 "`group takeover` has succeeded, but the site conflict remains");
  TIDEMARK_PROBE("simulation_site_choice_repeated");
}

Task<> PairedRun::write_at_both_sites() { return resolve_site_conflict(/*repeats_commands=*/false); }

Task<> PairedRun::repeat_commands_in_conflict() { return resolve_site_conflict(/*repeats_commands=*/true); }

Task<> PairedRun::resolve_site_conflict(bool repeats_commands) {
  DirectionRun& first = *active_;
  DirectionRun& second = get_standby();
  co_await workload_->pause();
  const bool switches_over = random_.draw_boolean();
  UndoGuard link_cut;
  const bool misses_failover = random_.draw_boolean();
  if (misses_failover) link_cut = partition_network(simulation_, "source", "recovery");
  History* second_history = co_await fail_over(workload_->get_last_synchronous_tick());
  if (repeats_commands) co_await repeat_failover(first);
  if (!link_cut) link_cut = partition_network(simulation_, "source", "recovery");
  if (switches_over) {
    co_await request_switchover(first);
    co_await write_to_hosts(second, *second_history);
  }
  // Hosts that have missed the failover need no command, but only a running splitter knows when it has written.
  const bool takes_over =
      !misses_failover || !switches_over || simulation_.is_synchronous || !simulation_.settings.faults.empty();
  if (takes_over) co_await take_over(first);
  co_await write_to_hosts(first, *history_);
  link_cut.reset();

  const auto has_conflict = [](const Json& status) { return status.value("site_conflict", false); };
  const Json status = co_await first.deployment.wait_for_status(Site::kRecovery, has_conflict);
  TIDEMARK_CHECK(status.at("health") == "critical", "both sites have written, but status={}", status.dump());
  co_await simulation_.sleep_up_to(3s);
  if (takes_over) co_await write_to_hosts(first, *history_);
  if (switches_over) co_await write_to_hosts(second, *second_history);

  const bool keeps_first = random_.draw_boolean();
  if (keeps_first) {
    assign_history(first.deployment.get_spec().generation() + 1, history_);
    require_preservation(switches_over ? second : first, *second_history);
  } else {
    require_preservation(first, *std::exchange(history_, second_history));
    active_ = &second;
  }
  get_standby().disk_history = nullptr;
  if (repeats_commands && keeps_first && takes_over) co_await interrupt_choice(first);
  TaskScope choice;
  choice.spawn(choose_active_site());
  if (!keeps_first && !switches_over) co_await request_switchover(first);
  start_production_clients();
  co_await wait_until_ready();
  for (DirectionRun* direction : {&first, &second}) co_await direction->preservation.check_requirements(bases_);
  TIDEMARK_PROBE("simulation_site_conflict_resolved");
}

}  // namespace tidemark::simulation
