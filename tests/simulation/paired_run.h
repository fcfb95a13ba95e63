// The state and the steps of move_between_sites; see switchover_scenario.h.
#pragma once

#include <list>

#include "simulation/faults.h"
#include "simulation/simulation.h"

namespace tidemark::simulation {

// The other faults rely on the roles of the forward direction.
inline const NameSet kPairFaultNames{"appliances_down", "clean_stop", "clock",           "delayed_call", "etcd_down",
                                     "etcd_error",      "kill",       "link_down",       "message",      "partition",
                                     "power_loss",      "reset",      "site_power_loss", "slow_disk",    "slow_link",
                                     "split_site",      "suspend",    "upgrade"};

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

  Task<> run_steps();

 private:
  // Clients, planned switchovers and checks: paired_run.cpp.
  DirectionRun& get_standby();
  NameSet list_unprotected_volumes() const;
  Task<> run_step(const std::string& step);
  Task<> run_workflows_with_standby();
  Task<> replace_production_workload();
  std::unique_ptr<Workload> create_workload(History& history, Workload::Connector connect);
  static Task<Result<std::shared_ptr<VolumeConnection>>> connect_to_host(DirectionRun& direction, std::string volume);
  Task<Result<std::shared_ptr<VolumeConnection>>> connect_to_production(std::string volume);
  void set_production_disks(DirectionRun& direction);
  void start_production_clients();
  Task<> write_briefly(History& history, Workload::Connector connect);
  Task<> write_to_hosts(DirectionRun& direction, History& history);
  Task<> add_standby_hosts();
  Task<> wait_until_ready();
  Task<> set_mode();
  Task<> toggle_mode();
  Task<> grow_volume();
  Task<> request_switchover(DirectionRun& origin);
  Task<> switch_over_under_load();
  Task<> replace_standby_disk();
  Task<> roll_back_to_other_direction();
  void assign_history(uint32_t generation, const History* history);
  Task<History*> fail_over(Tick required_tick);
  void require_preservation(DirectionRun& direction, const History& history);
  Image read_disks(DirectionRun& direction);
  Task<Gsn> create_held_bookmark(DirectionRun& direction);
  Task<> check_protection();
  void check_pins(const DirectionRun& direction) const;
  Task<> check_bookmarks();

  // site_loss_steps.cpp.
  void replace_site(DirectionRun& lost, DirectionRun& surviving);
  std::vector<UndoGuard> crash_site(DirectionRun& direction);
  Task<> lose_production_site();
  Task<> choose_site_after_clock_step(Deployment& lost);
  Task<> lose_site_during_switchover();
  Task<> lose_site_before_activation_report();
  Task<> fail_over_to_earlier_period();
  Task<> disconnect_lost_clients(DirectionRun& origin, DirectionRun& lost);
  Task<> return_to_origin(DirectionRun& origin, DirectionRun& lost, uint32_t failover_generation,
                          std::vector<UndoGuard> outages);
  Task<> resume_at_origin(DirectionRun& origin, DirectionRun& lost, uint32_t failover_generation, Tick disk_tick,
                          std::vector<UndoGuard> outages);
  Task<> check_failed_over_mode(DirectionRun& direction);
  Task<bool> try_takeover_before_failover(DirectionRun& surviving, DirectionRun& lost);

  // takeover_steps.cpp.
  Task<> take_over(DirectionRun& direction);
  Task<> choose_active_site();
  Duration draw_race_delay();
  Task<> release_calls_later(std::list<CallDelay>& delays);
  static Task<> request_takeover(DirectionRun& direction, bool& has_succeeded);
  Task<> request_failover_later(DirectionRun& surviving, DirectionRun& lost, bool& has_succeeded);
  Task<> contest_takeover();
  Task<> repeat_failover(DirectionRun& direction);
  Task<> interrupt_choice(DirectionRun& direction);
  Task<> write_at_both_sites();
  Task<> repeat_commands_in_conflict();
  Task<> resolve_site_conflict(bool repeats_commands);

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

}  // namespace tidemark::simulation
