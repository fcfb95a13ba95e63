#include "simulation/paired_run.h"

#include "base/log.h"
#include "control/admin/command_order.h"
#include "protocol/group_spec.h"
#include "simulation/random_schedule.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {

Task<> PairedRun::run_steps() {
  simulation_.may_requests_fail = simulation_.may_requests_stall = true;
  reverse_.checker.set_history(0, history_);
  for (Node* node : reverse_deployment_.list_nodes()) node->start();
  if (!simulation_.settings.workflows.empty()) co_await run_workflows_with_standby();
  co_await replace_production_workload();
  const Duration deadline = simulation_.world.scheduler.get_time() + simulation_.settings.active_duration;
  TaskScope faults;
  NameSet fault_names = simulation_.settings.faults;
  std::erase_if(fault_names, [](const std::string& name) { return !kPairFaultNames.contains(name); });
  faults.spawn(inject_faults(simulation_, deadline, std::move(fault_names)));
  co_await add_standby_hosts();
  co_await wait_until_ready();
  co_await set_mode();
  do {
    const std::string step = random_.draw_element(simulation_.settings.site_steps);
    spdlog::info("simulation_step name={} direction={}", step, active_ == &forward_ ? "forward" : "reverse");
    workload_->set_heavy(random_.draw_boolean());
    co_await run_step(step);
    co_await check_protection();
  } while (simulation_.world.scheduler.get_time() < deadline);
  co_await faults.wait_until_empty();
  if (active_ != &forward_) co_await switch_over_under_load();
  co_await check_protection();
  co_await check_bookmarks();
  co_await workload_->pause();
  workload_.reset();
  for (const std::string& volume : list_unprotected_volumes()) {
    const VolumeLayout& layout = forward_.deployment.get_layout(volume);
    history_->record_restore({{volume, forward_.deployment.read_production(layout)}});
  }
  simulation_.create_production_workload(*history_);
}

DirectionRun& PairedRun::get_standby() { return active_ == &forward_ ? reverse_ : forward_; }

NameSet PairedRun::list_unprotected_volumes() const {
  NameSet names;
  for (const VolumeLayout& layout : simulation_.settings.volumes) {
    if (!simulation_.protected_volumes.contains(layout.name)) names.insert(layout.name);
  }
  return names;
}

Task<> PairedRun::run_step(const std::string& step) {
  static const std::map<std::string, Task<> (PairedRun::*)()> steps = {
      {"switchover", &PairedRun::switch_over_under_load},
      {"site_loss", &PairedRun::lose_production_site},
      {"takeover", &PairedRun::write_at_both_sites},
      {"repeated_commands", &PairedRun::repeat_commands_in_conflict},
      {"contested_takeover", &PairedRun::contest_takeover},
      {"outdated_failover", &PairedRun::fail_over_to_earlier_period},
      {"interruption", &PairedRun::lose_site_during_switchover},
      {"unreported_activation", &PairedRun::lose_site_before_activation_report},
      {"standby_disk", &PairedRun::replace_standby_disk},
      {"paired_rollback", &PairedRun::roll_back_to_other_direction},
      {"mode", &PairedRun::toggle_mode},
      {"grow_volume", &PairedRun::grow_volume}};
  return (this->*steps.at(step))();
}

Task<> PairedRun::run_workflows_with_standby() {
  co_await add_standby_hosts();
  co_await run_random_schedule(simulation_);
  history_ = &simulation_.get_history();
  reverse_.checker.set_history(0, history_);
}

Task<> PairedRun::replace_production_workload() {
  co_await simulation_.workload->pause();
  simulation_.workload.reset();
  simulation_.overwritten_volumes = simulation_.protected_volumes;
  for (DirectionRun* direction : {&forward_, &reverse_}) {
    for (Node* host : direction->deployment.list_hosts()) {
      host->add_crash_callback([self = self_, direction, host](CrashKind kind) {
        if (*self != nullptr && direction->disk_history != nullptr)
          direction->deployment.record_host_crash(*direction->disk_history, host->get_name(), kind,
                                                  (*self)->list_unprotected_volumes(),
                                                  (*self)->is_switching_ && (*self)->active_ == direction);
      });
    }
  }
  start_production_clients();
}

std::unique_ptr<Workload> PairedRun::create_workload(History& history, Workload::Connector connect) {
  auto workload = simulation_.create_workload(history, {.name = "production",
                                                        .volumes = simulation_.protected_volumes,
                                                        .connect = std::move(connect),
                                                        .worker_count = simulation_.settings.worker_count});
  workload->set_protected_volumes(simulation_.protected_volumes);
  workload->set_heavy(random_.draw_boolean());
  return workload;
}

Task<Result<std::shared_ptr<VolumeConnection>>> PairedRun::connect_to_host(DirectionRun& direction,
                                                                           std::string volume) {
  const VolumeLayout& layout = direction.deployment.get_layout(volume);
  return VolumeConnection::open(direction.deployment.get_node(layout.host), layout.name, layout);
}

// Whichever host accepts the connection counts as production.
Task<Result<std::shared_ptr<VolumeConnection>>> PairedRun::connect_to_production(std::string volume) {
  DirectionRun& direction = is_switching_ && random_.draw_boolean() ? get_standby() : *active_;
  CO_ASSIGN_OR_RETURN(auto connection, co_await connect_to_host(direction, std::move(volume)));
  set_production_disks(direction);
  co_return connection;
}

void PairedRun::set_production_disks(DirectionRun& direction) {
  forward_.disk_history = reverse_.disk_history = nullptr;
  direction.disk_history = history_;
}

void PairedRun::start_production_clients() {
  set_production_disks(*active_);
  workload_ =
      create_workload(*history_, [this](const VolumeLayout& layout) { return connect_to_production(layout.name); });
  workload_->resume();
}

// Returns once the writes are durable.
Task<> PairedRun::write_briefly(History& history, Workload::Connector connect) {
  const std::unique_ptr<Workload> workload = create_workload(history, std::move(connect));
  co_await workload->read_volumes();
  co_await workload->write_every_volume();
  workload->resume();
  co_await simulation_.sleep_up_to(1s);
  co_await workload->pause();
}

Task<> PairedRun::write_to_hosts(DirectionRun& direction, History& history) {
  direction.disk_history = &history;
  return write_briefly(history,
                       [&direction](const VolumeLayout& layout) { return connect_to_host(direction, layout.name); });
}

Task<> PairedRun::add_standby_hosts() {
  Json arguments;
  for (const std::string& host : list_active_hosts(forward_.deployment.get_spec()))
    arguments["hosts"].push_back(host + "=" + get_standby_name(host));
  co_await forward_.deployment.execute_until_success("standby.add", arguments);
}

Task<> PairedRun::wait_until_ready() {
  workload_->set_heavy(false);
  co_await active_->deployment.wait_for_status(Site::kRecovery, [](const Json& status) {
    return is_healthy(status) && status.value("switchover_ready", Json()) == true;
  });
}

Task<> PairedRun::set_mode() {
  workload_->set_synchronous(false);
  const Json arguments = {{"mode", simulation_.is_synchronous ? "sync" : "async"}, {"timeout", "5s"}};
  co_await active_->deployment.execute_until_success("group.set_mode", arguments);
  workload_->set_synchronous(simulation_.is_synchronous);
}

Task<> PairedRun::toggle_mode() {
  simulation_.is_synchronous = !simulation_.is_synchronous;
  return set_mode();
}

Task<> PairedRun::grow_volume() {
  const VolumeLayout& layout = random_.draw_element(simulation_.settings.volumes);
  const Json arguments = {{"volume", layout.name}, {"size", std::to_string(layout.grown_size_bytes)}};
  co_await active_->deployment.execute_until_success("volume.grow", arguments);
}

// A command whose result was lost may have succeeded. It has a base revision, as from the command line, so that a
// cancelled one cannot start after a later takeover.
Task<> PairedRun::request_switchover(DirectionRun& origin) {
  CommandAttempts attempts;
  attempts.read_revision = [&] { return origin.deployment.execute(kRevisionOperation, {{"site", "recovery"}}); };
  attempts.send_command = [&](int64_t revision) {
    return origin.deployment.execute("switchover", Json::object(), revision);
  };
  while (!co_await send_at_current_revision(attempts) && !origin.deployment.get_spec().pairing().is_standby())
    co_await simulation_.sleep(kRetryInterval);
}

Task<> PairedRun::switch_over_under_load() {
  is_switching_ = true;
  TaskScope command;
  command.spawn(request_switchover(*active_));
  for (uint64_t count = random_.draw_below(3); count > 0; --count) {
    co_await simulation_.sleep_up_to(300ms);
    co_await workload_->pause();
    co_await simulation_.sleep_up_to(1s);
    workload_->resume();
  }
  co_await workload_->pause();
  co_await command.wait_until_empty();
  is_switching_ = false;
  active_ = &get_standby();
  set_production_disks(*active_);
  workload_->resume();
  TIDEMARK_PROBE("simulation_switched_over");
}

// The disk becomes an empty one, or an earlier snapshot of itself.
Task<> PairedRun::replace_standby_disk() {
  Deployment& deployment = get_standby().deployment;
  std::vector<Node*> hosts = deployment.list_hosts();
  Node& host = *random_.draw_element(hosts);
  UndoGuard outage = co_await host.stop_cleanly();
  if (random_.draw_boolean()) {
    deployment.install_host_disk(host, true);
  } else {
    outage = host.crash(CrashKind::kPowerLoss);
    co_await simulation_.sleep(1ms);
    const auto snapshot = host.get_disk().take_snapshot(Deployment::kVolumeDirectory);
    outage.reset();
    co_await simulation_.sleep_up_to(5s);
    outage = host.crash(CrashKind::kPowerLoss);
    co_await simulation_.sleep(1ms);
    host.get_disk().restore_snapshot(Deployment::kVolumeDirectory, snapshot);
  }
  co_await simulation_.sleep(3s);  // The status then lacks the previous disk's report.
  outage.reset();
  co_await wait_until_ready();
  co_await switch_over_under_load();
}

Task<> PairedRun::roll_back_to_other_direction() {
  if (get_standby().bookmarks.empty()) co_return co_await switch_over_under_load();
  const auto& [point, content] = *get_standby().bookmarks.rbegin();
  co_await workload_->pause();
  active_->disk_history = nullptr;
  history_->record_restore(content);
  const Json arguments = {{"at", format_gsn(point)}};
  co_await active_->deployment.execute_until_success("rollback", arguments);
  set_production_disks(*active_);
  workload_->resume();
}

void PairedRun::assign_history(uint32_t generation, const History* history) {
  forward_.checker.set_history(generation, history);
  reverse_.checker.set_history(generation, history);
}

// Returns the history of the failed-over volumes, after some writes to them.
Task<History*> PairedRun::fail_over(Tick required_tick) {
  Deployment& deployment = active_->deployment;
  const uint32_t generation = deployment.get_spec().generation() + 1;
  co_await deployment.execute_until_success("failover");
  const Image base = bases_.emplace_back(co_await deployment.read_served_volumes());
  history_->check_image(base, {required_tick, kNever}, "the failover image");
  History& history = simulation_.add_history(base);
  assign_history(generation, &history);
  co_await write_briefly(history,
                         [&](const VolumeLayout& layout) { return deployment.open_served_volume(layout.name); });
  co_return &history;
}

void PairedRun::require_preservation(DirectionRun& direction, const History& history) {
  const Tick now = simulation_.counter.take_tick();
  for (const std::string& volume : simulation_.protected_volumes)
    direction.preservation.add_requirement(history, volume, {now, now}, "the change of sites");
}

Image PairedRun::read_disks(DirectionRun& direction) {
  Image image;
  for (const std::string& volume : simulation_.protected_volumes)
    image[volume] = direction.deployment.read_production(direction.deployment.get_layout(volume));
  return image;
}

// Each attempt has another name, because one that has failed may have taken effect.
Task<Gsn> PairedRun::create_held_bookmark(DirectionRun& direction) {
  while (true) {
    co_await simulation_.sleep(kRetryInterval);
    const Json arguments = {{"name", fmt::format("step{}", simulation_.counter.take_tick())}, {"hold", "1h"}};
    if (const Result<Json> bookmark = co_await direction.deployment.execute("bookmark.create", arguments))
      co_return get_point(bookmark->at("point"));
  }
}

Task<> PairedRun::check_protection() {
  co_await wait_until_ready();
  const Json status = co_await active_->deployment.wait_for_status(Site::kSource, is_healthy);
  TIDEMARK_CHECK((status.at("mode") == "sync") == simulation_.is_synchronous, "the group has changed to mode={}",
                 status.at("mode").dump());
  workload_->set_synchronous(simulation_.is_synchronous);
  co_await workload_->disconnect();
  co_await workload_->write_every_volume();
  co_await workload_->pause();
  const Tick request_tick = simulation_.counter.take_tick();
  const Gsn point = co_await create_held_bookmark(*active_);
  TIDEMARK_CHECK(point > last_point_, "point={} does not exceed the earlier point={}", point, last_point_);
  last_point_ = point;
  active_->checker.require_tick(point, request_tick);
  active_->bookmarks[point] = (co_await active_->checker.check_point(format_gsn(point))).value().content;
  workload_->resume();
  for (DirectionRun* direction : {&forward_, &reverse_}) co_await direction->checker.run_random_check();
}

// Only the active direction needs the two pins of its standby hosts, and neither has a workflow's.
void PairedRun::check_pins(const DirectionRun& direction) const {
  const pb::Retention retention = direction.deployment.get_retention();
  const auto pin_count = std::ranges::count_if(retention.pins(), [](const pb::Retention::Pin& pin) {
    return pin.owner() == pb::PIN_OWNER_PAIRING ||
           (pin.owner() >= pb::PIN_OWNER_FAILOVER && pin.owner() <= pb::PIN_OWNER_PREVIOUS_RESTORE);
  });
  TIDEMARK_CHECK(pin_count <= (&direction == active_ ? 2 : 0), "pins have accumulated: {}",
                 retention.ShortDebugString());
}

Task<> PairedRun::check_bookmarks() {
  for (DirectionRun* direction : {&forward_, &reverse_}) {
    for (const auto& [point, content] : direction->bookmarks) {
      const std::optional<OpenImage> image = co_await direction->checker.check_point(format_gsn(point));
      TIDEMARK_CHECK(image && image->content == content, "the bookmark at point={} no longer restores", point);
    }
    co_await direction->checker.check_range_ends();
    check_pins(*direction);
    co_await direction->preservation.check_held_images();
  }
}

}  // namespace tidemark::simulation
