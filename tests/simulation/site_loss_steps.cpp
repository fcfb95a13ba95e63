// The steps of PairedRun that lose a site.
#include "base/log.h"
#include "protocol/group_spec.h"
#include "simulation/paired_run.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {

void PairedRun::replace_site(DirectionRun& lost, DirectionRun& surviving) {
  TIDEMARK_PROBE("simulation_paired_site_replaced");
  spdlog::info("simulation_site_replaced");
  lost.deployment.get_etcd(Site::kSource).erase_data();
  for (Node* host : lost.deployment.list_hosts()) lost.deployment.install_host_disk(*host, true);
  for (const auto& nodes :
       {lost.deployment.list_appliances(Site::kSource), surviving.deployment.list_appliances(Site::kRecovery)}) {
    for (Node* node : nodes)
      node->get_disk().restore_snapshot(Node::kDataDirectory, MemoryFileSystem().take_snapshot("/"));
  }
  surviving.checker.forget_offers();
  surviving.preservation.forget_held_images();
  surviving.bookmarks.clear();
}

std::vector<UndoGuard> PairedRun::crash_site(DirectionRun& direction) {
  return crash_nodes(list_site_nodes(simulation_, direction.deployment.get_location(Site::kSource)),
                     CrashKind::kPowerLoss);
}

Task<> PairedRun::lose_production_site() {
  DirectionRun& lost = *active_;
  co_await simulation_.sleep_up_to(1s);
  std::vector<UndoGuard> outages = crash_site(lost);
  co_await simulation_.sleep(1ms);
  workload_->disconnect_permanently();
  lost.disk_history = nullptr;
  const History& lost_history = *history_;
  history_ = co_await fail_over(workload_->get_last_synchronous_tick());
  co_await request_switchover(lost);
  active_ = &get_standby();
  co_await write_to_hosts(*active_, *history_);
  start_production_clients();
  random_.draw_boolean(0.3) && list_unprotected_volumes().empty() ? replace_site(lost, *active_)
                                                                  : require_preservation(lost, lost_history);
  outages.clear();
  TaskScope choice;
  choice.spawn(choose_site_after_clock_step(lost.deployment));
  co_await wait_until_ready();
  co_await lost.preservation.check_requirements(bases_);
}

// Only the wall clocks that date the last writes and the demotion of `lost` may cause a site conflict.
Task<> PairedRun::choose_site_after_clock_step(Deployment& lost) {
  while (std::ranges::none_of(lost.list_hosts(), &Node::has_clock_offset) &&
         std::ranges::none_of(lost.list_appliances(Site::kRecovery), &Node::has_clock_offset))
    co_await simulation_.sleep(kRetryInterval);
  co_await choose_active_site();
}

// The site that should take over is lost, at any time until its clients have written for a while.
Task<> PairedRun::lose_site_during_switchover() {
  DirectionRun& origin = *active_;
  DirectionRun& lost = get_standby();
  const uint32_t failover_generation = lost.deployment.get_spec().generation() + 1;
  co_await workload_->pause();
  TaskScope commands;
  commands.spawn(request_switchover(origin));
  const bool awaits_demotion = random_.draw_boolean(0.7);
  while (!origin.deployment.get_spec().pairing().is_standby() &&
         (awaits_demotion || !origin.deployment.get_spec().has_restore()))
    co_await simulation_.sleep(1ms);
  active_ = &lost;
  workload_->resume();
  co_await simulation_.sleep_up_to(random_.draw_choice<Duration>({10ms + 8 * simulation_.settings.wan_latency, 2s}));
  std::vector<UndoGuard> outages = crash_site(lost);
  commands.cancel_all();
  co_await return_to_origin(origin, lost, failover_generation, std::move(outages));
}

// The destination's journal receives writes, but no report with the mode, which differs from the standby's.
Task<> PairedRun::lose_site_before_activation_report() {
  DirectionRun& origin = *active_;
  DirectionRun& lost = get_standby();
  if ((lost.deployment.get_spec().settings().initial_mode() == pb::MODE_SYNC) == simulation_.is_synchronous)
    co_await toggle_mode();
  co_await wait_until_ready();
  const uint32_t failover_generation = lost.deployment.get_spec().generation() + 1;
  co_await workload_->pause();
  TaskScope command;
  command.spawn(request_switchover(origin));
  while (!origin.deployment.get_spec().pairing().is_standby()) co_await simulation_.sleep(100us);
  std::list<CallDelay> reports;
  for (const Node* node : lost.deployment.list_appliances(Site::kSource))
    reports.emplace_back(lost.deployment.get_calls(),
                         CallPattern{get_method_id<pb::ExchangeGroupState>(), node->get_name()});
  active_ = &lost;
  workload_->resume();
  while (lost.deployment.get_spec().pairing().is_standby()) co_await simulation_.sleep(kRetryInterval);
  std::vector<UndoGuard> outages = crash_site(lost);
  command.cancel_all();
  for (CallDelay& delay : reports) delay.stop_matching();
  co_await return_to_origin(origin, lost, failover_generation, std::move(outages));
}

// The destination's hosts are lost before they serve, so only the disks of the origin have the newest writes.
Task<> PairedRun::fail_over_to_earlier_period() {
  DirectionRun& origin = *active_;
  DirectionRun& lost = get_standby();
  if (lost.bookmarks.empty()) co_return co_await switch_over_under_load();
  const auto [point, content] = *lost.bookmarks.rbegin();
  co_await workload_->pause();
  TaskScope command;
  command.spawn(request_switchover(origin));
  while (!origin.deployment.get_spec().pairing().is_standby()) co_await simulation_.sleep(100us);
  std::vector<UndoGuard> outages = crash_nodes(lost.deployment.list_hosts(), CrashKind::kPowerLoss);
  while (lost.deployment.get_spec().pairing().is_standby()) co_await simulation_.sleep(kRetryInterval);
  // Hosts that have missed their demotion follow no journal, and prevent the switchover back.
  const uint32_t generation = origin.deployment.get_spec().generation();
  co_await origin.deployment.wait_for_status(
      Site::kSource, [generation](const Json& status) { return status.at("generation") >= generation; });
  std::ranges::move(crash_site(lost), std::back_inserter(outages));
  command.cancel_all();
  co_await disconnect_lost_clients(origin, lost);

  const Image newest_content = read_disks(origin);
  history_ = &simulation_.add_history(content);
  assign_history(lost.deployment.get_spec().generation() + 1, history_);
  const Json target = {{"at", format_gsn(point)}};
  co_await lost.deployment.execute_until_success("failover", target);
  co_await simulation_.sleep(5s);
  TIDEMARK_CHECK(read_disks(origin) == newest_content, "the failover to point={} has overwritten newer disks", point);
  Json consent = {{"overwrite", "true"}};
  for (const std::string& host : list_active_hosts(origin.deployment.get_spec()))
    consent["hosts"].push_back(origin.deployment.get_spec().pairing().paired_hosts().at(host) + "=" + host);
  co_await lost.deployment.execute_until_success("standby.add", consent);
  co_await request_switchover(lost);
  co_await write_to_hosts(origin, *history_);
  start_production_clients();
  outages.clear();
  TIDEMARK_PROBE("simulation_outdated_failover_finished");
}

Task<> PairedRun::disconnect_lost_clients(DirectionRun& origin, DirectionRun& lost) {
  // The messages in flight arrive, and the disks follow the journal if it offers a point.
  co_await simulation_.sleep(5s);
  workload_->disconnect_permanently();
  origin.disk_history = lost.disk_history = nullptr;
}

Task<> PairedRun::return_to_origin(DirectionRun& origin, DirectionRun& lost, uint32_t failover_generation,
                                   std::vector<UndoGuard> outages) {
  co_await disconnect_lost_clients(origin, lost);
  co_await resume_at_origin(origin, lost, failover_generation, workload_->get_last_synchronous_tick(),
                            std::move(outages));
}

// Production continues at `origin`, and then the `outages` of the site `lost` end. The disks of a takeover must have
// the writes up to `disk_tick`.
Task<> PairedRun::resume_at_origin(DirectionRun& origin, DirectionRun& lost, uint32_t failover_generation,
                                   Tick disk_tick, std::vector<UndoGuard> outages) {
  const Tick required_tick = workload_->get_last_synchronous_tick();
  if (co_await try_takeover_before_failover(origin, lost)) {
    const Image content = read_disks(origin);
    history_->check_image(content, {disk_tick, kNever}, "the disks of the takeover");
    history_ = &simulation_.add_history(content);
    assign_history(origin.deployment.get_spec().generation() + 1, history_);
  } else {
    history_ = co_await fail_over(required_tick);
    co_await check_failed_over_mode(lost);
    assign_history(failover_generation, history_);
    co_await request_switchover(lost);
  }
  active_ = &origin;
  co_await write_to_hosts(origin, *history_);
  start_production_clients();
  outages.clear();
  TaskScope choice;
  choice.spawn(choose_active_site());
  co_await wait_until_ready();
}

Task<> PairedRun::check_failed_over_mode(DirectionRun& direction) {
  if (!simulation_.settings.faults.empty()) co_return;
  const Json mode = (co_await direction.deployment.get_status(Site::kRecovery)).value().at("mode");
  TIDEMARK_CHECK((mode != "async") == simulation_.is_synchronous, "the failed-over group has mode={}", mode.dump());
}

// Follows the runbook: returns false once `failover` works, or true after a takeover.
Task<bool> PairedRun::try_takeover_before_failover(DirectionRun& surviving, DirectionRun& lost) {
  const Json arguments = {{"site", "source"}, {"force", "false"}};
  while (true) {
    const Result<Json> failover = co_await lost.deployment.execute("failover");
    if (failover) co_return false;
    if (has_error_code(failover, ErrorCode::kFailedPrecondition) ||
        has_error_code(failover, ErrorCode::kPointNotOffered)) {
      if (co_await surviving.deployment.execute("group.takeover", arguments)) co_return true;
    }
    co_await simulation_.sleep(kRetryInterval);
  }
}

}  // namespace tidemark::simulation
