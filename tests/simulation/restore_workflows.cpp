#include "simulation/restore_workflows.h"

#include "base/log.h"
#include "simulation/faults.h"
#include "simulation/host_identity_workflows.h"
#include "simulation/old_etcd.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

// The open image keeps the point offered, so that a restore with an unknown outcome can be repeated.
Task<std::optional<OpenImage>> open_restore_target(Simulation& simulation) {
  std::optional<Gsn> point = co_await simulation.checker.draw_offered_point();
  while (simulation.settings.prefers_old_targets && point >= simulation.deployment.get_trim_point() &&
         simulation.random.draw_boolean(0.7))
    point = co_await simulation.checker.draw_offered_point();
  // A full disk revokes images, but not holds.
  if (point && simulation.settings.faults.contains("disk_full")) {
    point = co_await simulation.create_bookmark({{"hold", "1h"}});
    co_await simulation.sleep_up_to(2s);
  }
  if (!point || *point < simulation.oldest_restorable_point) co_return std::nullopt;
  co_return co_await simulation.checker.open_image(format_gsn(*point));
}

void check_restored_volumes(const Image& actual, const Image& expected, std::string_view operation) {
  for (const auto& [volume, content] : expected) {
    const auto difference = std::ranges::mismatch(actual.at(volume), content);
    TIDEMARK_CHECK(difference.in2 == content.end(),
                   "after the {}, volume={} holds write={} instead of write={} in cell={}", operation, volume,
                   *difference.in1, *difference.in2, difference.in2 - content.begin());
  }
}

void require_preservation(Simulation& simulation, const History& history, const NameSet& volumes,
                          const std::string& cause) {
  const Tick now = simulation.counter.take_tick();
  for (const std::string& volume : volumes) simulation.preservation.add_requirement(history, volume, {now, now}, cause);
}

// No client writes until the rollback has finished, so the history can record it in advance.
Task<> prepare_rollback(Simulation& simulation, Image target, bool may_discard_writes = true) {
  simulation.may_requests_stall = true;
  co_await simulation.workload->pause();
  if (!may_discard_writes)
    require_preservation(simulation, simulation.get_history(), list_keys(target), "the rollback");
  simulation.checker.begin_restore();
  simulation.get_history().record_restore(target);
  simulation.overwritten_volumes = list_keys(target);
}

Task<> attempt_mode_change(Simulation& simulation) {
  simulation.workload->set_synchronous(false);
  simulation.is_synchronous = !simulation.is_synchronous;
  const Json arguments = {{"mode", simulation.is_synchronous ? "sync" : "async"}, {"timeout", "3s"}};
  const Result<Json> status = co_await simulation.deployment.execute("group.set_mode", arguments);
  if (status && status->at("mode") == "sync") simulation.workload->set_synchronous(true);
}

Task<> accept_when_refused(Simulation& simulation, std::string volume, std::string kept_side) {
  const Json arguments = {{"volume", volume}, {"keep", kept_side}};
  while (true) {
    co_await simulation.deployment.wait_for_status(
        Site::kSource, [&](const Json& status) { return is_volume_refused(status, volume); });
    std::ignore = co_await simulation.deployment.execute("volume.accept", arguments);
    co_await simulation.sleep(kRetryInterval);
  }
}

// One disaster, from the failover to the end of the failback.
class FailoverRun {
 public:
  explicit FailoverRun(Simulation& simulation, std::function<UndoGuard()> inject_fault = {})
      : inject_fault_(std::move(inject_fault)),
        simulation_(simulation),
        deployment_(simulation.deployment),
        checker_(simulation.checker),
        random_(simulation.random),
        old_history_(simulation.get_history()),
        served_volumes_(simulation.protected_volumes) {}

  // Fails over to the latest point once a rollback to `target` has committed its decision to overwrite.
  Task<> interrupt_rollback(OpenImage target, std::function<void()> on_failover) {
    co_await prepare_rollback(simulation_, target.content);
    interrupted_operations_.spawn(attempt_rollback(simulation_, target.point));
    while (deployment_.get_spec().restore().phase() != pb::Restore::PHASE_OVERWRITE) co_await simulation_.sleep(1ms);
    const Image base = co_await fail_over(std::nullopt, false);
    old_history_.check_image(base, {simulation_.workload->get_last_synchronous_tick(), kNever}, "the failover image");
    on_failover();
    co_await interrupted_operations_.wait_until_empty();
    co_await fail_back();
  }

  Task<> run() {
    simulation_.may_requests_fail = true;
    simulation_.may_requests_stall = true;
    std::optional<StoreSnapshot> etcd_snapshot = draw_etcd_snapshot(simulation_);
    std::optional<OpenImage> target;
    const bool prefers_old_targets = simulation_.settings.prefers_old_targets;
    if (random_.draw_boolean(prefers_old_targets ? 0.9 : 0.2)) target = co_await open_restore_target(simulation_);
    const bool is_latest = !target;
    const bool is_planned = is_latest && random_.draw_boolean(0.15);
    if (is_latest && !is_planned && random_.draw_boolean(0.2)) exclude_last_host();
    Tick required_tick = co_await find_offered_tick();
    if (is_planned) {
      required_tick = simulation_.counter.take_tick();
    } else {
      co_await start_disaster();
    }
    const Image base = co_await fail_over(std::move(target), is_planned);
    if (is_latest) old_history_.check_image(base, {required_tick, kNever}, "the failover image");
    if (!etcd_snapshot) etcd_snapshot = draw_etcd_snapshot(simulation_);
    co_await simulation_.sleep_up_to(2s);
    if (etcd_snapshot) co_await lose_failover(*etcd_snapshot);
    const bool serves_every_volume = excluded_host_.empty() && simulation_.list_groups().size() == 1;
    if (is_source_destroyed_ && serves_every_volume && random_.draw_boolean()) rebuild_source_site();
    disaster_.clear();
    co_await simulation_.sleep_up_to(1s);
    // P1. This includes what the old production has acknowledged synchronously since the failover.
    required_tick = simulation_.workload->get_last_synchronous_tick();
    if (is_latest) old_history_.check_image(base, {required_tick, kNever}, "the synchronous failover image");
    if (excluded_host_.empty() && random_.draw_boolean(0.25)) co_await repeat_failover();
    while (prefers_old_targets && excluded_host_.empty() && random_.draw_boolean()) co_await repeat_failover();
    co_await interrupted_operations_.wait_until_empty();
    co_await fail_back();
  }

 private:
  void exclude_last_host() {
    const std::vector<VolumeLayout>& layouts = simulation_.settings.volumes;
    if (layouts.back().host == layouts.front().host) return;
    excluded_host_ = layouts.back().host;
    std::erase_if(served_volumes_,
                  [this](const std::string& name) { return deployment_.get_layout(name).host == excluded_host_; });
  }

  // Returns a tick before which every acknowledged write is in an offered point.
  Task<Tick> find_offered_tick() {
    const std::optional<OpenImage> latest = co_await checker_.check_point("latest");
    co_return latest ? checker_.get_earliest_tick(latest->point) : 0;
  }

  // The source site is destroyed, is cut off or keeps running, sometimes during a mode change or a rollback.
  Task<> start_disaster() {
    const uint64_t percentile = random_.draw_below(100);
    if (percentile < 35) {
      interrupted_operations_.spawn(attempt_mode_change(simulation_));
    } else if (const auto target = percentile < 45 ? co_await open_restore_target(simulation_) : std::nullopt) {
      co_await prepare_rollback(simulation_, target->content);
      interrupted_operations_.spawn(attempt_rollback(simulation_, target->point));
    }
    co_await simulation_.sleep_up_to(
        random_.draw_choice<Duration>({300ms, 300ms + 12 * simulation_.settings.wan_latency}));
    const uint64_t kind = random_.draw_below(3);
    is_source_destroyed_ = kind == 0;
    if (kind == 0) disaster_ = crash_nodes(list_site_nodes(simulation_, Site::kSource), CrashKind::kPowerLoss);
    if (kind == 1) disaster_.push_back(partition_network(simulation_, "source", "recovery"));
    co_await simulation_.sleep_up_to(random_.draw_choice<Duration>({1ms, 500ms}));
  }

  // The site returns with an empty etcd, and some of its hosts with empty disks.
  void rebuild_source_site() {
    TIDEMARK_PROBE("simulation_source_site_rebuilt");
    spdlog::info("simulation_etcd_erased site=source");
    deployment_.get_etcd(Site::kSource).erase_data();
    for (Node* node : list_site_nodes(simulation_, Site::kSource)) {
      if (node->get_direction() == Direction::kReverse)
        node->get_disk().restore_snapshot(Node::kDataDirectory, MemoryFileSystem().take_snapshot("/"));
    }
    // The old clients ended with their hosts.
    simulation_.workload->disconnect_permanently();
    simulation_.overwritten_volumes.insert(served_volumes_.begin(), served_volumes_.end());
    for (Node* host : deployment_.list_hosts()) {
      if (!random_.draw_boolean(0.7)) continue;
      spdlog::info("simulation_disk_replaced node={}", host->get_name());
      deployment_.install_host_disk(*host, true);
    }
  }

  // Returns the first generation that the next failover or failback can use, and suspends the checks of its content.
  uint32_t begin_generation(const NameSet& volumes) {
    const uint32_t generation = deployment_.get_spec().generation() + 1;
    checker_.set_history(generation, nullptr);
    checker_.require_volumes({get_generation_base(generation), 0}, volumes);
    return generation;
  }

  Task<Json> execute_failover(Json arguments) {
    constexpr Duration kDetectionDelay = 2s;  // Of the fault's start, and of its end.
    if (!inject_fault_) co_return co_await deployment_.execute_until_success("failover", arguments);
    UndoGuard fault = inject_fault_();
    co_await simulation_.sleep(kDetectionDelay);
    const Json result = co_await deployment_.execute_until_success("failover", arguments);
    fault.reset();
    co_await simulation_.sleep(kDetectionDelay);
    co_return result;
  }

  // Starts clients at the recovery site, and returns what it served at first.
  Task<Image> fail_over(std::optional<OpenImage> target, bool is_planned) {
    Json arguments = Json::object();
    if (target) arguments["at"] = format_gsn(target->point);
    if (is_planned) arguments["planned"] = "true";
    if (!excluded_host_.empty()) arguments["exclude_hosts"] = {excluded_host_};
    const uint32_t generation = begin_generation(served_volumes_);
    const Json result = co_await execute_failover(arguments);
    // A final cut is in no range, so the random checks draw it only after this read.
    const std::string undo_bookmark = result.value("undo_bookmark", "");
    if (undo_bookmark.ends_with(".0")) co_await checker_.check_point(undo_bookmark);
    const Image base = bases_.emplace_back(co_await deployment_.read_served_volumes());
    TIDEMARK_CHECK(list_keys(base) == served_volumes_, "the failover serves volume_count={} instead of {}", base.size(),
                   served_volumes_.size());
    if (target) {
      check_restored_volumes(base, target->content, "failover");
      co_await checker_.close_image(target->id);
    }
    History& history = simulation_.add_history(base);
    checker_.set_history(generation, &history);
    const auto connect = [this](const VolumeLayout& layout) { return deployment_.open_served_volume(layout.name); };
    workload_ = simulation_.create_workload(history, {.name = "the failed-over group",
                                                      .volumes = served_volumes_,
                                                      .connect = connect,
                                                      .worker_count = simulation_.settings.worker_count});
    workload_->set_heavy(true);
    workload_->resume();
    co_return base;
  }

  // The clients continue with the same history, so they notice any write that is lost.
  Task<> lose_failover(StoreSnapshot etcd_snapshot) {
    co_await workload_->disconnect();
    co_await recover_from_old_etcd(simulation_, std::move(etcd_snapshot));
    Json arguments = Json::object();
    if (!excluded_host_.empty()) arguments["exclude_hosts"] = {excluded_host_};
    co_await deployment_.execute_until_success("failover", arguments);
    co_await workload_->read_volumes();
    workload_->resume();
    TIDEMARK_PROBE("simulation_lost_failover_served");
  }

  Task<> repeat_failover() {
    std::optional<OpenImage> target = co_await open_restore_target(simulation_);
    if (!target) co_return;
    co_await workload_->disconnect();
    require_preservation(simulation_, simulation_.get_history(), served_volumes_, "the repeated failover");
    co_await fail_over(std::move(target), false);
    TIDEMARK_PROBE("simulation_failover_repeated");
    co_await simulation_.sleep_up_to(1s);
  }

  // Fails back to an empty replacement of one host, and after a planned failover to the original host again.
  Task<> fail_back_through_replacement_host() {
    Node& host = deployment_.get_node(deployment_.get_layout(random_.draw_element(served_volumes_)).host);
    const std::string new_name = fmt::format("{}-new{}", host.get_name(), deployment_.get_spec().generation());
    const std::unique_ptr<Node> replacement = copy_host(simulation_, host, new_name, /*is_exact=*/false);
    deployment_.install_host_disk(*replacement, /*are_volumes_grown=*/true, host.get_name());
    replacement->start();
    co_await request_failback(simulation_, {host.get_name() + '=' + new_name});
    for (const std::string& volume : served_volumes_) {
      const VolumeLayout& layout = deployment_.get_layout(volume);
      if (layout.host != host.get_name()) continue;
      const Tick now = simulation_.counter.take_tick();
      simulation_.get_history().check_read(volume, 0, Deployment::read_host_volume(*replacement, layout), {now, now},
                                           "the replacement host");
    }
    TIDEMARK_PROBE("simulation_host_replaced");
    co_await deployment_.execute_until_success("failover", {{"planned", "true"}});
    co_await request_failback(simulation_, {new_name + '=' + host.get_name()});
  }

  Task<> fail_back() {
    // Fenced splitters may hold requests without limit, so their clients are abandoned instead of drained.
    simulation_.workload.reset();
    for (const std::string& volume : served_volumes_) write_back(volume);
    // The model records a crash of this instant first.
    co_await simulation_.sleep(1us);
    for (const std::string& volume : served_volumes_) {
      // A rollback may have overwritten it with the operator's consent, or its disk may be new.
      if (!simulation_.overwritten_volumes.insert(volume).second) continue;
      require_preservation(simulation_, old_history_, {volume}, "the failback");
    }
    const uint32_t generation = begin_generation(simulation_.protected_volumes);
    const bool replaces_host = excluded_host_.empty() && simulation_.list_groups().size() == 1 &&
                               !simulation_.settings.has_standby_hosts && random_.draw_boolean(0.2);
    if (replaces_host || random_.draw_boolean()) co_await workload_->disconnect();
    TaskScope scope;
    scope.spawn(replaces_host ? fail_back_through_replacement_host() : request_failback(simulation_));
    co_await simulation_.sleep_up_to(4s);
    co_await workload_->disconnect();
    co_await scope.wait_until_empty();

    // An excluded host replicates again before the next history begins.
    if (!excluded_host_.empty()) {
      // The interrupted rollback may have overwritten a part of an excluded volume, which is then refused.
      TaskScope acceptances;
      for (const std::string& volume : simulation_.overwritten_volumes) {
        if (!served_volumes_.contains(volume))
          acceptances.spawn(accept_when_refused(simulation_, volume, "production"));
      }
      co_await simulation_.wait_until_healthy();
    }
    const Image production = simulation_.read_production();
    const Tick now = simulation_.counter.take_tick();
    for (const auto& [volume, content] : production) {
      if (!served_volumes_.contains(volume)) {
        // The next history starts from durable data, and nothing has flushed an excluded volume.
        write_back(volume);
        if (simulation_.overwritten_volumes.contains(volume)) continue;
      }
      const History& history = served_volumes_.contains(volume) ? simulation_.get_history() : old_history_;
      history.check_read(volume, 0, content, {now, now}, "production after the failback");
    }
    TIDEMARK_PROBE("simulation_failback_checked");
    bases_.push_back(production);
    checker_.end_restore();
    History& new_history = simulation_.add_history(production);
    // An excluded host may apply the writes of closed connections after its first points.
    for (const std::string& volume : list_keys(production)) {
      if (!simulation_.overwritten_volumes.contains(volume)) new_history.inherit_possible_values(old_history_, volume);
    }
    checker_.set_history(generation, &new_history);
    simulation_.create_production_workload();
    simulation_.workload->resume();
    // The points in between lack the excluded volumes.
    if (!excluded_host_.empty()) simulation_.oldest_restorable_point = co_await simulation_.create_bookmark();
    co_await set_mode(simulation_, simulation_.is_synchronous);
    co_await simulation_.preservation.check_requirements(bases_);
  }

  void write_back(const std::string& volume) { deployment_.write_back_production(deployment_.get_layout(volume)); }

  const std::function<UndoGuard()> inject_fault_;
  Simulation& simulation_;
  Deployment& deployment_;
  PointChecker& checker_;
  SeededRandom& random_;
  const History& old_history_;
  NameSet served_volumes_;
  std::vector<Image> bases_;  // What each failover and the failback served at first.
  std::string excluded_host_;
  bool is_source_destroyed_ = false;
  std::vector<UndoGuard> disaster_;
  std::unique_ptr<Workload> workload_;
  TaskScope interrupted_operations_;
};

}  // namespace

Task<> attempt_rollback(Simulation& simulation, Gsn point) {
  std::ignore =
      co_await simulation.deployment.execute("rollback", {{"at", format_gsn(point)}, {"discard_unreplicated", "true"}});
}

// A failback whose result was lost cannot be repeated.
Task<> request_failback(Simulation& simulation, std::vector<std::string> host_mappings) {
  Json arguments = Json::object();
  if (!host_mappings.empty()) arguments["hosts"] = host_mappings;
  while (!co_await simulation.deployment.execute("failback", arguments)) {
    co_await simulation.sleep(kRetryInterval);
    if (simulation.deployment.get_spec().serving_site() == pb::SERVING_SITE_SOURCE) break;
  }
}

Task<> complete_rollback(Simulation& simulation, Gsn point) {
  const Json arguments = {{"at", format_gsn(point)}};
  TaskScope acceptances;
  while (true) {
    const Result<Json> result = co_await simulation.deployment.execute("rollback", arguments);
    if (result) co_return;
    // Only a source etcd that has lost PHASE_OVERWRITE cancels a rollback that has overwritten.
    const bool is_abandoned = simulation.has_lost_etcd && result.error().message.contains("had begun to overwrite");
    if (is_abandoned && acceptances.is_empty()) {
      for (const std::string& volume : simulation.overwritten_volumes)
        acceptances.spawn(accept_when_refused(simulation, volume, "recovery"));
    }
    co_await simulation.sleep(kRetryInterval);
  }
}

Task<> roll_back(Simulation& simulation) {
  const std::optional<OpenImage> target = co_await open_restore_target(simulation);
  if (!target) co_return;
  co_await prepare_rollback(simulation, target->content, false);
  co_await complete_rollback(simulation, target->point);
  simulation.checker.end_restore();
  check_restored_volumes(simulation.read_production(), target->content, "rollback");
  simulation.overwritten_volumes.clear();
  TIDEMARK_PROBE("simulation_rollback_checked");
  co_await simulation.checker.close_image(target->id);
  simulation.workload->resume();
  co_await simulation.preservation.check_requirements({target->content});
}

Task<> fail_over_and_back(Simulation& simulation) { return fail_over_during_fault(simulation, {}); }

Task<> fail_over_during_fault(Simulation& simulation, std::function<UndoGuard()> inject_fault) {
  // Every volume must be part of the new history, and a point must exist.
  if (simulation.protected_volumes.size() < simulation.settings.volumes.size()) co_return;
  if (co_await simulation.checker.draw_offered_point()) co_await FailoverRun(simulation, std::move(inject_fault)).run();
}

Task<> fail_over_during_rollback(Simulation& simulation, OpenImage target, std::function<void()> on_failover) {
  co_await FailoverRun(simulation).interrupt_rollback(std::move(target), std::move(on_failover));
}

}  // namespace tidemark::simulation
