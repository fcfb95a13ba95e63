// The nodes of both sites, and the admin client that operates one group on them.
#pragma once

#include <deque>

#include "control/site.pb.h"
#include "coordinator/coordinator.pb.h"
#include "protocol/group.pb.h"
#include "simulation/call_delays.h"
#include "simulation/history.h"
#include "simulation/settings.h"
#include "simulation/volume_connection.h"

namespace tidemark::simulation {

// Between the attempts of an operation that failed.
inline constexpr Duration kRetryInterval = 200ms;

class Deployment {
 public:
  static inline const std::string kVolumeDirectory = "/volumes";

  // `world` and `settings` must outlive the deployment. The nodes are not started.
  Deployment(SimulatedWorld& world, const Settings& settings);
  // For another group on the nodes of `other`, or for the reverse direction, whose nodes it adds. A Site then names
  // a role in that direction.
  Deployment(const Deployment& other, const Settings& settings);

  SimulatedNetwork& get_network() { return world_.network; }
  CallTracker& get_calls() { return sites_->calls; }
  Site get_location(Site site) const { return tidemark::get_location(settings_.direction, site); }
  SimulatedEtcd& get_etcd(Site site) {
    return get_location(site) == Site::kSource ? sites_->source_etcd : sites_->recovery_etcd;
  }
  // The runtime of clients and operators, which no fault affects.
  Runtime& get_runtime() { return sites_->client_runtime; }
  LinkConditions get_normal_wan_conditions() const;
  LinkConditions get_normal_local_conditions() const { return {.jitter = settings_.local_jitter}; }
  JobDelays get_normal_job_delays() const { return {.maximum_delay = settings_.maximum_job_delay}; }

  Node& get_node(const std::string& name);
  std::vector<Node*> list_nodes(const std::function<bool(const Node&)>& predicate = {});
  std::vector<Node*> list_hosts();
  std::vector<Node*> list_appliances(Site site);

  const VolumeLayout& get_layout(const std::string& volume) const;
  static std::string get_volume_path(const VolumeLayout& layout);
  // Reads the volume's file directly.
  VolumeImage read_production(const VolumeLayout& layout) { return read_host_volume(get_node(layout.host), layout); }
  static VolumeImage read_host_volume(Node& host, const VolumeLayout& layout);
  // Writes the volume's file directly and durably.
  void write_production(const VolumeLayout& layout, CellRange cells, WriteId id);
  // Makes the volume's file durable, as the kernel's writeback does.
  void write_back_production(const VolumeLayout& layout) {
    get_node(layout.host).get_disk().write_back(get_volume_path(layout));
  }
  // Checks and records what a crash has left in the host's volumes, except `unchecked_volumes`. With
  // `is_switching_over`, production may continue on the standby hosts, from a cut that precedes the crash.
  void record_host_crash(History& history, const std::string& host, CrashKind kind,
                         const NameSet& unchecked_volumes = {}, bool is_switching_over = false);
  // Gives the host an empty disk with empty volumes. Its daemon must not be running.
  // A replacement gets the volumes of `replaced_host`.
  void install_host_disk(Node& host, bool are_volumes_grown, const std::optional<std::string>& replaced_host = {});
  // Opens an element of the `volumes` array of an admin result.
  Task<Result<std::shared_ptr<VolumeConnection>>> open_volume(Json volume);
  // Reads every element of such an array.
  Task<Result<Image>> read_volumes(Json volumes);
  // Reads every volume that the failed-over group serves, and repeats that until it succeeds.
  Task<Image> read_served_volumes();
  // Opens a volume of the failed-over group.
  Task<Result<std::shared_ptr<VolumeConnection>>> open_served_volume(std::string name);

  // Runs an admin operation through a random appliance. The `group` argument is added where the operation has one.
  // Aborts on kInternal and kInvalidArgument.
  Task<Result<Json>> execute(std::string operation, Json arguments = Json::object(), int64_t base_revision = 0);
  // Whether `error` says that the group itself is not found, as while the recovery site's etcd is empty.
  bool is_group_missing(const Error& error) const;
  // Repeats the operation until it succeeds or fails with `final_error`. A missing group is never final.
  Task<Result<Json>> execute_with_retries(std::string operation, Json arguments, std::optional<ErrorCode> final_error);
  Task<Json> execute_until_success(std::string operation, Json arguments = Json::object());
  Task<Result<Json>> get_status(Site site);
  Task<Json> wait_for_status(Site site, std::function<bool(const Json&)> predicate);
  // The last result of each operation, for the report of a liveness failure.
  std::string format_last_results() const;

  // That etcd runs with `other_data`, or without any, until the guard is destroyed.
  [[nodiscard]] UndoGuard unmount_recovery_etcd(const std::optional<StoreSnapshot>& other_data = {});
  StoreSnapshot read_recovery_data(const std::string& prefix) const;
  // Until `site recover` succeeds, read_recovery_data returns the data from before the call.
  void replace_recovery_etcd(const StoreSnapshot& other_data);
  // Precedes a loss of changes that no catalog has yet. It keeps get_trim_point from going back.
  void record_catalog_loss() {
    lost_trim_point_ = get_trim_point();
    has_lost_catalog_changes_ = true;
  }
  // Whether a fault may have ended an open test image.
  bool may_have_lost_images() const { return has_lost_catalog_changes_ || settings_.faults.contains("disk_full"); }
  // These look into the recovery site's etcd. They keep faults within the fault model, and tell trimming from loss.
  pb::GroupSpec get_spec() const;
  pb::CoordinatorState get_coordinator_state() const;
  pb::Retention get_retention() const;
  Gsn get_trim_point() const { return std::max(lost_trim_point_, from_proto(get_retention().trim_point())); }
  // Whether the volume is in the group, and has been since `point`.
  bool is_protected(const std::string& volume_name, Gsn point = kMaximumGsn) const;
  bool has_redundant_copies() const;

 private:
  struct Sites {
    explicit Sites(SimulatedWorld& world);

    CallTracker calls;
    SimulatedEtcd source_etcd;
    SimulatedEtcd recovery_etcd;
    std::optional<StoreSnapshot> unmounted_recovery_data;
    std::optional<StoreSnapshot> lost_recovery_data;
    MemoryFileSystem client_disk;
    SimulatedRuntime client_runtime;
    std::deque<Node> nodes;
  };

  std::vector<VolumeLayout> list_host_volumes(const std::string& host) const;
  void add_nodes();
  NodeIdentity make_identity(std::string name, Role role, Site site) const;
  void add_host(const std::string& name);
  void add_appliance(Site site, size_t index);
  std::vector<std::string> list_addresses(Site site, std::optional<Direction> direction = {}) const;
  std::vector<std::string> list_paired_addresses(Site site) const;
  Node* select_appliance(const AdminOperation& operation, const Json& arguments);

  SimulatedWorld& world_;
  const Settings& settings_;
  std::shared_ptr<Sites> sites_;
  // Both directions of a group share them.
  std::shared_ptr<std::map<std::string, std::string>> last_results_ =
      std::make_shared<std::map<std::string, std::string>>();
  Gsn lost_trim_point_;
  bool has_lost_catalog_changes_ = false;
};

// Whether a `group status` result reports a replicating group with all of its copies and without lag.
bool is_healthy(const Json& status);
// Whether it asks for `volume accept` of `volume`.
bool is_volume_refused(const Json& status, const std::string& volume);
// Parses a point in an admin result.
Gsn get_point(const Json& value);

}  // namespace tidemark::simulation
