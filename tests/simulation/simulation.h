// One group of a run: its deployment under load, and the state that its faults, workflows and checks share.
#pragma once

#include "simulation/point_checker.h"
#include "simulation/preservation_checker.h"
#include "simulation/workload.h"

namespace tidemark::simulation {

// Every check aborts on a violation.
class Simulation {
 public:
  // `scheduled_world` must outlive the simulation.
  Simulation(SimulatedWorld& scheduled_world, Settings drawn_settings);
  // A second group on the nodes of `first`, which must outlive it.
  Simulation(Simulation& first, Settings drawn_settings);

  // Every group of the run, including this one.
  std::vector<Simulation*> list_groups();

  // Starts the nodes, creates the group and starts the workload, without waiting for the initial copy.
  Task<> start();
  // Checks that the group becomes healthy, and that production, the newest point and every copy are then equal.
  Task<> check_convergence();

  Task<> sleep(Duration duration) { return sleep_for(deployment.get_runtime(), duration); }
  Task<> sleep_up_to(Duration maximum) { return sleep(random.draw_duration(0us, maximum)); }
  // Waits until both sites report the group as healthy.
  Task<> wait_until_healthy();
  // Gives the operator's consent to losing what the emptied disks of `appliances` held.
  Task<> declare_copies_lost(std::vector<Node*> appliances);
  // Creates a bookmark and requires it to hold every write that has been acknowledged.
  Task<Gsn> create_bookmark(Json arguments = Json::object());
  // Returns whether `verify` found the copies equal to production.
  Task<bool> run_verify(bool should_repair = false);
  void add_protected_volumes(Gsn first_point, const NameSet& volumes);

  History& get_history() { return histories_.back(); }
  // Begins the history of a failover, which starts from `base`.
  History& add_history(const Image& base) { return histories_.emplace_back(counter, settings.volumes, base); }
  std::unique_ptr<Workload> create_workload(History& history, Workload::Options options);
  // Replaces `workload` by a paused one that writes to the production volumes and records in get_history().
  void create_production_workload() { create_production_workload(get_history()); }
  void create_production_workload(History& history);
  Image read_production();

  SimulatedWorld& world;
  const Settings settings;
  SeededRandom& random;
  EventCounter counter;
  Deployment deployment;
  PointChecker checker;
  PreservationChecker preservation{deployment};

 private:
  void initialize_model();
  void write_initial_data();
  void record_host_crash(const std::string& host, CrashKind kind);

  Simulation* other_group_ = nullptr;
  std::deque<History> histories_;
  History* production_history_ = nullptr;
  size_t bookmark_count_ = 0;
  TaskScope copy_set_check_;

 public:
  std::unique_ptr<Workload> workload;
  // The production files that a restore may be overwriting, so that what a crash leaves in them is not checked.
  NameSet overwritten_volumes;
  NameSet protected_volumes;
  // Rollback and failover use this point or a later one, so that they keep the current volumes and sizes.
  Gsn oldest_restorable_point;
  bool is_synchronous = false;
  // Set for good by the first event that entitles a running splitter to fail or delay a request of any group.
  bool may_requests_fail = false;
  bool may_requests_stall = false;
  // After a loss of the source etcd, an asynchronous group may be synchronous again without an operator's command.
  bool has_lost_etcd = false;
  bool has_skipped_etcd_loss = false;  // See check_skipped_etcd_loss.
  // Held while one recovery appliance has lost or damaged data, because the fault model allows only one.
  Semaphore data_loss_lock;
  // Each task keeps flipped bits of `damaged_node` in place. Its end undoes those that are still latent.
  const Node* damaged_node = nullptr;
  TaskScope latent_damage;
};

}  // namespace tidemark::simulation
