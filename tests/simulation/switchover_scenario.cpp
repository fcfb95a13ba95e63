#include "simulation/switchover_scenario.h"

#include "base/log.h"
#include "control/admin/command_order.h"
#include "protocol/group_spec.h"
#include "protocol/pairing.pb.h"
#include "simulation/faults.h"
#include "simulation/random_schedule.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

// The other faults rely on the roles of the forward direction.
const NameSet kPairFaultNames{"appliances_down", "clean_stop", "clock",           "delayed_call", "etcd_down",
                              "etcd_error",      "kill",       "link_down",       "message",      "partition",
                              "power_loss",      "reset",      "site_power_loss", "slow_disk",    "slow_link",
                              "split_site",      "suspend",    "upgrade"};

void configure_pair(Settings& settings, SeededRandom& random, NameSet steps) {
  set_host_count(settings, random, random.draw_between(1, 2), random.draw_choice<uint64_t>({0, 2 * kMebibyte}));
  settings.has_standby_hosts = true;
  settings.active_duration = random.draw_duration(10s, 25s);
  settings.mean_fault_interval = random.draw_choice<Duration>({1s, 2s, 4s});
  settings.site_steps = std::move(steps);
  settings.faults = draw_subset(random, kPairFaultNames);
}

// One direction, and the clients of the site that has its hosts.
struct DirectionRun {
  Deployment& deployment;
  PointChecker& checker;
  PreservationChecker& preservation;
  History* disk_history = nullptr;  // Null unless the hosts' disks are production.
  std::map<Gsn, Image> bookmarks;
};

class PairedRun {
 public:
  explicit PairedRun(Simulation& simulation)
      : simulation_(simulation),
        random_(simulation.random),
        reverse_settings_(make_reverse_settings(simulation.settings)),
        history_(&simulation.get_history()) {}
  ~PairedRun() { *self_ = nullptr; }

  Task<> run_steps() {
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

 private:
  DirectionRun& get_standby() { return active_ == &forward_ ? reverse_ : forward_; }

  NameSet list_unprotected_volumes() const {
    NameSet names;
    for (const VolumeLayout& layout : simulation_.settings.volumes) {
      if (!simulation_.protected_volumes.contains(layout.name)) names.insert(layout.name);
    }
    return names;
  }

  Task<> run_step(const std::string& step) {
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

  Task<> run_workflows_with_standby() {
    co_await add_standby_hosts();
    co_await run_random_schedule(simulation_);
    history_ = &simulation_.get_history();
    reverse_.checker.set_history(0, history_);
  }

  Task<> replace_production_workload() {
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

  std::unique_ptr<Workload> create_workload(History& history, Workload::Connector connect) {
    auto workload = simulation_.create_workload(history, {.name = "production",
                                                          .volumes = simulation_.protected_volumes,
                                                          .connect = std::move(connect),
                                                          .worker_count = simulation_.settings.worker_count});
    workload->set_protected_volumes(simulation_.protected_volumes);
    workload->set_heavy(random_.draw_boolean());
    return workload;
  }

  static Task<Result<std::shared_ptr<VolumeConnection>>> connect_to_host(DirectionRun& direction, std::string volume) {
    const VolumeLayout& layout = direction.deployment.get_layout(volume);
    return VolumeConnection::open(direction.deployment.get_node(layout.host), layout.name, layout);
  }

  // Whichever host accepts the connection counts as production.
  Task<Result<std::shared_ptr<VolumeConnection>>> connect_to_production(std::string volume) {
    DirectionRun& direction = is_switching_ && random_.draw_boolean() ? get_standby() : *active_;
    CO_ASSIGN_OR_RETURN(auto connection, co_await connect_to_host(direction, std::move(volume)));
    set_production_disks(direction);
    co_return connection;
  }

  void set_production_disks(DirectionRun& direction) {
    forward_.disk_history = reverse_.disk_history = nullptr;
    direction.disk_history = history_;
  }

  void start_production_clients() {
    set_production_disks(*active_);
    workload_ =
        create_workload(*history_, [this](const VolumeLayout& layout) { return connect_to_production(layout.name); });
    workload_->resume();
  }

  // Returns once the writes are durable.
  Task<> write_briefly(History& history, Workload::Connector connect) {
    const std::unique_ptr<Workload> workload = create_workload(history, std::move(connect));
    co_await workload->read_volumes();
    co_await workload->write_every_volume();
    workload->resume();
    co_await simulation_.sleep_up_to(1s);
    co_await workload->pause();
  }

  Task<> write_to_hosts(DirectionRun& direction, History& history) {
    direction.disk_history = &history;
    return write_briefly(history,
                         [&direction](const VolumeLayout& layout) { return connect_to_host(direction, layout.name); });
  }

  Task<> add_standby_hosts() {
    Json arguments;
    for (const std::string& host : list_active_hosts(forward_.deployment.get_spec()))
      arguments["hosts"].push_back(host + "=" + get_standby_name(host));
    co_await forward_.deployment.execute_until_success("standby.add", arguments);
  }

  Task<> wait_until_ready() {
    workload_->set_heavy(false);
    co_await active_->deployment.wait_for_status(Site::kRecovery, [](const Json& status) {
      return is_healthy(status) && status.value("switchover_ready", Json()) == true;
    });
  }

  Task<> set_mode() {
    workload_->set_synchronous(false);
    const Json arguments = {{"mode", simulation_.is_synchronous ? "sync" : "async"}, {"timeout", "5s"}};
    co_await active_->deployment.execute_until_success("group.set_mode", arguments);
    workload_->set_synchronous(simulation_.is_synchronous);
  }

  Task<> toggle_mode() {
    simulation_.is_synchronous = !simulation_.is_synchronous;
    return set_mode();
  }

  Task<> grow_volume() {
    const VolumeLayout& layout = random_.draw_element(simulation_.settings.volumes);
    const Json arguments = {{"volume", layout.name}, {"size", std::to_string(layout.grown_size_bytes)}};
    co_await active_->deployment.execute_until_success("volume.grow", arguments);
  }

  // A command whose result was lost may have succeeded. It has a base revision, as from the command line, so that a
  // cancelled one cannot start after a later takeover.
  Task<> request_switchover(DirectionRun& origin) {
    CommandAttempts attempts;
    attempts.read_revision = [&] { return origin.deployment.execute(kRevisionOperation, {{"site", "recovery"}}); };
    attempts.send_command = [&](int64_t revision) {
      return origin.deployment.execute("switchover", Json::object(), revision);
    };
    while (!co_await send_at_current_revision(attempts) && !origin.deployment.get_spec().pairing().is_standby())
      co_await simulation_.sleep(kRetryInterval);
  }

  Task<> switch_over_under_load() {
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
  Task<> replace_standby_disk() {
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

  Task<> roll_back_to_other_direction() {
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

  void assign_history(uint32_t generation, const History* history) {
    forward_.checker.set_history(generation, history);
    reverse_.checker.set_history(generation, history);
  }

  // Returns the history of the failed-over volumes, after some writes to them.
  Task<History*> fail_over(Tick required_tick) {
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

  void require_preservation(DirectionRun& direction, const History& history) {
    const Tick now = simulation_.counter.take_tick();
    for (const std::string& volume : simulation_.protected_volumes)
      direction.preservation.add_requirement(history, volume, {now, now}, "the change of sites");
  }

  void replace_site(DirectionRun& lost, DirectionRun& surviving) {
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

  std::vector<UndoGuard> crash_site(DirectionRun& direction) {
    return crash_nodes(list_site_nodes(simulation_, direction.deployment.get_location(Site::kSource)),
                       CrashKind::kPowerLoss);
  }

  Task<> lose_production_site() {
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
  Task<> choose_site_after_clock_step(Deployment& lost) {
    while (std::ranges::none_of(lost.list_hosts(), &Node::has_clock_offset) &&
           std::ranges::none_of(lost.list_appliances(Site::kRecovery), &Node::has_clock_offset))
      co_await simulation_.sleep(kRetryInterval);
    co_await choose_active_site();
  }

  Task<> take_over(DirectionRun& direction) {
    const Json arguments = {{"site", "source"}, {"operation_id", std::to_string(random_.draw_bits() / 2)}};
    co_await direction.deployment.execute_until_success("group.takeover", arguments);
  }

  // Repeats the operator's choice whenever either direction reports a conflict.
  Task<> choose_active_site() {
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

  // The site that should take over is lost, at any time until its clients have written for a while.
  Task<> lose_site_during_switchover() {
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
  Task<> lose_site_before_activation_report() {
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
  Task<> fail_over_to_earlier_period() {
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

  // A takeover waits 3 s for the other site, and decides within the next few exchanges.
  Duration draw_race_delay() { return random_.draw_duration(2700ms, 3400ms); }

  Task<> release_calls_later(std::list<CallDelay>& delays) {
    co_await simulation_.sleep(draw_race_delay());
    delays.clear();
  }

  static Task<> request_takeover(DirectionRun& direction, bool& has_succeeded) {
    const Json arguments = {{"site", "source"}, {"force", "false"}};
    has_succeeded = (co_await direction.deployment.execute("group.takeover", arguments)).has_value();
  }

  // Meanwhile, the source appliances of `surviving` may be down, so that the journal cannot ask them.
  Task<> request_failover_later(DirectionRun& surviving, DirectionRun& lost, bool& has_succeeded) {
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
  Task<> contest_takeover() {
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

  Task<> disconnect_lost_clients(DirectionRun& origin, DirectionRun& lost) {
    // The messages in flight arrive, and the disks follow the journal if it offers a point.
    co_await simulation_.sleep(5s);
    workload_->disconnect_permanently();
    origin.disk_history = lost.disk_history = nullptr;
  }

  Task<> return_to_origin(DirectionRun& origin, DirectionRun& lost, uint32_t failover_generation,
                          std::vector<UndoGuard> outages) {
    co_await disconnect_lost_clients(origin, lost);
    co_await resume_at_origin(origin, lost, failover_generation, workload_->get_last_synchronous_tick(),
                              std::move(outages));
  }

  // Production continues at `origin`, and then the `outages` of the site `lost` end. The disks of a takeover must have
  // the writes up to `disk_tick`.
  Task<> resume_at_origin(DirectionRun& origin, DirectionRun& lost, uint32_t failover_generation, Tick disk_tick,
                          std::vector<UndoGuard> outages) {
    const Tick required_tick = workload_->get_last_synchronous_tick();
    if (co_await try_takeover_before_failover(origin, lost)) {
      const Image content = read_disks(origin);
      history_->check_image(content, {disk_tick, kNever}, "the disks of the takeover");
      history_ = &simulation_.add_history(content);
      assign_history(origin.deployment.get_spec().generation() + 1, history_);
    } else {
      history_ = co_await fail_over(required_tick);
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

  // Follows the runbook: returns false once `failover` works, or true after a takeover.
  Task<bool> try_takeover_before_failover(DirectionRun& surviving, DirectionRun& lost) {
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

  Image read_disks(DirectionRun& direction) {
    Image image;
    for (const std::string& volume : simulation_.protected_volumes)
      image[volume] = direction.deployment.read_production(direction.deployment.get_layout(volume));
    return image;
  }

  // Each attempt has another name, because one that has failed may have taken effect.
  Task<Gsn> create_held_bookmark(DirectionRun& direction) {
    while (true) {
      co_await simulation_.sleep(kRetryInterval);
      const Json arguments = {{"name", fmt::format("step{}", simulation_.counter.take_tick())}, {"hold", "1h"}};
      if (const Result<Json> bookmark = co_await direction.deployment.execute("bookmark.create", arguments))
        co_return get_point(bookmark->at("point"));
    }
  }

  // Serves the same content in another generation.
  Task<> repeat_failover(DirectionRun& direction) {
    const Json target = {{"at", format_gsn(co_await create_held_bookmark(direction))}};
    co_await direction.deployment.execute_until_success("failover", target);
  }

  // The recovery appliances crash after the source site has logged the choice of its hosts.
  Task<> interrupt_choice(DirectionRun& direction) {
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

  Task<> write_at_both_sites() { return resolve_site_conflict(/*repeats_commands=*/false); }
  Task<> repeat_commands_in_conflict() { return resolve_site_conflict(/*repeats_commands=*/true); }

  Task<> resolve_site_conflict(bool repeats_commands) {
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

  Task<> check_protection() {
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
  void check_pins(const DirectionRun& direction) const {
    const pb::Retention retention = direction.deployment.get_retention();
    const auto pin_count = std::ranges::count_if(retention.pins(), [](const pb::Retention::Pin& pin) {
      return pin.owner() == pb::PIN_OWNER_PAIRING ||
             (pin.owner() >= pb::PIN_OWNER_FAILOVER && pin.owner() <= pb::PIN_OWNER_PREVIOUS_RESTORE);
    });
    TIDEMARK_CHECK(pin_count <= (&direction == active_ ? 2 : 0), "pins have accumulated: {}",
                   retention.ShortDebugString());
  }

  Task<> check_bookmarks() {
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

  Simulation& simulation_;
  SeededRandom& random_;
  const Settings reverse_settings_;
  Deployment reverse_deployment_{simulation_.deployment, reverse_settings_};
  PointChecker reverse_checker_{reverse_deployment_, reverse_settings_, random_, simulation_.counter};
  PreservationChecker reverse_preservation_{reverse_deployment_};
  DirectionRun forward_{simulation_.deployment, simulation_.checker, simulation_.preservation};
  DirectionRun reverse_{reverse_deployment_, reverse_checker_, reverse_preservation_};
  DirectionRun* active_ = &forward_;
  // The hosts keep their crash callbacks after this run.
  std::shared_ptr<PairedRun*> self_ = std::make_shared<PairedRun*>(this);
  History* history_;
  std::vector<Image> bases_;  // What each failover served at first.
  Gsn last_point_;
  bool is_switching_ = false;
  std::unique_ptr<Workload> workload_;
};

}  // namespace

void configure_switchovers(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"switchover"});
}

void configure_site_losses(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"site_loss"});
}

void configure_takeovers(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"takeover", "interruption"});
}

void configure_takeover_votes(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"contested_takeover", "repeated_commands"});
}

void configure_outdated_failovers(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"outdated_failover", "switchover"});
}

void configure_unreported_activations(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"unreported_activation"});
  settings.faults.clear();
}

void configure_standby_disks(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"standby_disk", "paired_rollback"});
  settings.active_duration = random.draw_duration(20s, 40s);
}

void configure_both_directions(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"switchover", "site_loss", "takeover", "interruption", "mode", "grow_volume"});
}

void configure_random_standby(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"switchover", "site_loss", "takeover", "interruption"});
  settings.active_duration = random.draw_duration(5s, 12s);
  settings.workflows = draw_subset(random, list_workflow_names());
  settings.workflows.insert("bookmark");
  settings.faults.merge(draw_subset(
      random, {"bit_flip", "disk_error", "double_damage", "late_mount", "late_volume", "lost_disk", "lost_marks"}));
}

Task<> move_between_sites(Simulation& simulation) { co_await PairedRun(simulation).run_steps(); }

}  // namespace tidemark::simulation
