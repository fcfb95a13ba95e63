#include "simulation/partial_rollback_scenario.h"

#include "protocol/stream.pb.h"
#include "simulation/faults.h"
#include "simulation/link_cut_scenarios.h"
#include "simulation/workflow_scenarios.h"

namespace tidemark::simulation {
namespace {

Image select_volumes(Image image, const NameSet& volumes) {
  std::erase_if(image, [&](const auto& entry) { return !volumes.contains(entry.first); });
  return image;
}

class PartialRollbackRun {
 public:
  explicit PartialRollbackRun(Simulation& simulation)
      : simulation_(simulation), deployment_(simulation.deployment), random_(simulation.random) {
    while (restored_volumes_.empty() || running_volumes_.empty()) {
      restored_volumes_ = running_volumes_ = {};
      for (const std::string& volume : simulation.protected_volumes)
        (random_.draw_boolean() ? restored_volumes_ : running_volumes_).insert(volume);
    }
  }

  Task<> run_steps() {
    const Gsn point = co_await write_history();
    const std::unique_ptr<Workload> clients = start_clients();
    TaskScope rollback;
    {
      const CallDelay listings(deployment_.get_calls(), {get_method_id<pb::ListChangedExtents>()});
      rollback.spawn(attempt_rollback(point));
      while (deployment_.get_spec().restore().phase() != pb::Restore::PHASE_OVERWRITE) co_await simulation_.sleep(1ms);
      const bool keeps_ranges_open = deployment_.get_spec().restore().keeps_ranges_open();
      co_await simulation_.sleep(simulation_.settings.is_synchronous ? 1s : kOverwriteDelay);
      co_await clients->write_every_volume();
      if (keeps_ranges_open) {
        rollback.spawn(record_restore_at_end());
      } else {
        // The ranges are closed by now, so no point has a later write together with the previous content.
        simulation_.get_history().record_restore(target_);
      }
    }
    TaskScope disturbances;
    if (random_.draw_boolean(0.3)) disturbances.spawn(leave_sync_mode(*clients));
    if (random_.draw_boolean()) disturbances.spawn(restart_random_node(deployment_.list_hosts()));
    if (random_.draw_boolean(0.3))
      disturbances.spawn(restart_random_node(deployment_.list_appliances(Site::kRecovery)));
    const bool has_gap_bound = !simulation_.settings.is_synchronous && disturbances.is_empty();
    // The hosts learn of each step at different times.
    if (!simulation_.settings.is_synchronous && !has_gap_bound) disturbances.spawn(suspend_random_host());

    const uint64_t ending = random_.draw_below(4);
    std::optional<CallDelay> reports;
    if (ending < 2) {
      // Without the hosts' reports, the rollback cannot end before the failover.
      reports.emplace(deployment_.get_calls(), CallPattern{get_method_id<pb::ExchangeGroupState>()});
      co_await simulation_.sleep_up_to((1 + ending) * get_round_duration());
    } else {
      while (deployment_.get_spec().has_restore()) co_await simulation_.sleep(1ms);
    }
    if (ending < 3) {
      co_await fail_over(*clients, disturbances);
      reports.reset();
      co_await rollback.wait_until_empty();
      co_await fail_back_to_new_history(simulation_);
      co_return;
    }
    co_await disturbances.wait_until_empty();
    co_await clients->pause();
    simulation_.checker.end_restore();
    TIDEMARK_CHECK(select_volumes(simulation_.read_production(), restored_volumes_) == target_,
                   "the restored volumes differ from point={}", point);
    co_await simulation_.create_bookmark();
    co_await simulation_.checker.check_range_ends();
    const Duration gap_time = sum_gap_time(co_await deployment_.execute_until_success("point.list"), point_before_);
    const bool is_trimmed = deployment_.get_trim_point() > point_before_;
    TIDEMARK_CHECK(!has_gap_bound || is_trimmed || gap_time <= 200ms + 6 * simulation_.settings.wan_latency,
                   "the rollback has left gap_time_ms={} without points", gap_time / 1ms);
  }

 private:
  static constexpr Duration kOverwriteDelay = 3s;

  // Every host has closed its ranges by then, and none has opened the next.
  Task<> record_restore_at_end() {
    while (deployment_.get_spec().has_restore()) co_await simulation_.sleep(100us);
    simulation_.get_history().record_restore(target_);
  }

  Task<> suspend_random_host() {
    while (deployment_.get_spec().restore().keeps_ranges_open()) co_await simulation_.sleep(1ms);
    std::vector<Node*> hosts = deployment_.list_hosts();
    const UndoGuard suspension = random_.draw_element(hosts)->suspend();
    co_await simulation_.sleep_up_to(1s);
  }

  Duration get_round_duration() const { return 50ms + 14 * simulation_.settings.wan_latency; }

  // Returns the rollback's target.
  Task<Gsn> write_history() {
    co_await simulation_.wait_until_healthy();
    co_await deployment_.wait_for_status(Site::kRecovery,
                                         [](const Json& status) { return status.at("mode") != "sync_pending"; });
    const Gsn point = co_await simulation_.create_bookmark({{"hold", "1h"}});
    target_ = select_volumes((co_await simulation_.checker.check_point(format_gsn(point))).value().content,
                             restored_volumes_);
    simulation_.workload->set_heavy(true);
    co_await simulation_.sleep(2s);
    co_await simulation_.workload->write_every_volume();
    co_await simulation_.workload->pause();
    point_before_ = co_await simulation_.create_bookmark();
    previous_ = select_volumes(simulation_.read_production(), restored_volumes_);
    simulation_.overwritten_volumes = restored_volumes_;
    simulation_.checker.begin_restore();
    co_return point;
  }

  std::unique_ptr<Workload> start_clients() {
    const auto connect = [this](const VolumeLayout& layout) {
      return VolumeConnection::open(deployment_.get_node(layout.host), layout.name, layout);
    };
    auto clients = simulation_.create_workload(
        simulation_.get_history(),
        {.name = "the other volumes", .volumes = running_volumes_, .connect = connect, .worker_count = 3});
    clients->set_protected_volumes(running_volumes_);
    clients->set_synchronous(simulation_.settings.is_synchronous);
    clients->set_heavy(simulation_.settings.is_synchronous);
    clients->resume();
    return clients;
  }

  Task<> attempt_rollback(Gsn point) {
    const Json arguments = {{"at", format_gsn(point)}, {"volumes", restored_volumes_}};
    std::ignore = co_await deployment_.execute("rollback", arguments);
  }

  Task<> leave_sync_mode(Workload& clients) {
    co_await simulation_.sleep_up_to(get_round_duration() / 2);
    simulation_.is_synchronous = false;
    clients.set_synchronous(false);
    std::ignore = co_await deployment_.execute("group.set_mode", {{"mode", "async"}});
  }

  Task<> restart_random_node(std::vector<Node*> nodes) {
    co_await simulation_.sleep_up_to(get_round_duration());
    const UndoGuard outage = random_.draw_element(nodes)->crash(CrashKind::kKill);
    co_await simulation_.sleep_up_to(300ms);
  }

  Task<> fail_over(Workload& clients, TaskScope& disturbances) {
    const UndoGuard partition = partition_network(simulation_, "source", "recovery");
    const bool has_finished = !deployment_.get_spec().has_restore();
    simulation_.checker.set_history(1, nullptr);
    co_await deployment_.execute_until_success("failover");
    co_await disturbances.wait_until_empty();
    clients.disconnect_permanently();
    simulation_.checker.end_restore();
    const Image served = co_await deployment_.read_served_volumes();
    const Image restored = select_volumes(served, restored_volumes_);
    TIDEMARK_CHECK(restored == target_ || (restored == previous_ && !(has_finished && simulation_.is_synchronous)),
                   "the failover serves partly restored or outdated volumes; has_finished={}", has_finished);
    simulation_.get_history().check_image(select_volumes(served, running_volumes_),
                                          {clients.get_last_synchronous_tick(), kNever}, "the failover image");
  }

  Simulation& simulation_;
  Deployment& deployment_;
  SeededRandom& random_;
  NameSet restored_volumes_;
  NameSet running_volumes_;
  Gsn point_before_;
  // Of the restored volumes.
  Image target_;
  Image previous_;
};

}  // namespace

void configure_partial_rollback(Settings& settings, SeededRandom& random) {
  do {
    set_host_count(settings, random, settings.host_count);
  } while (settings.volumes.size() < 2);
  settings.is_synchronous = random.draw_boolean(0.8);
  settings.buffer_bytes = 4 * kMebibyte;
  settings.active_duration = 1min;
}

void configure_asynchronous_partial_rollback(Settings& settings, SeededRandom& random) {
  configure_partial_rollback(settings, random);
  settings.is_synchronous = false;
  settings.spill_bytes = 64 * kMebibyte;
}

Task<> roll_back_some_volumes(Simulation& simulation) {
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await PartialRollbackRun(simulation).run_steps();
}

}  // namespace tidemark::simulation
