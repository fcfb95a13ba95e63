// A simulated machine: its disk, and a daemon that is restarted after every outage.
#pragma once

#include <list>
#include <variant>

#include "appliance/appliance.h"
#include "simulation/simulated_connection.h"
#include "splitter/splitter.h"
#include "support/simulated_etcd.h"
#include "support/simulated_object_store.h"

namespace tidemark::simulation {

enum class CrashKind : uint8_t { kKill, kPowerLoss };

// Runs its function on destruction, which undoes a fault.
using UndoGuard = std::unique_ptr<ScopeExit<std::function<void()>>>;
inline UndoGuard make_undo_guard(std::function<void()> undo) {
  return std::make_unique<UndoGuard::element_type>(std::move(undo));
}

// Methods that end the daemon must not be called from one of its tasks.
class Node {
 public:
  using Config = std::variant<SplitterConfig, ApplianceConfig>;
  using DeviceHandle = std::weak_ptr<BlockDevice>;  // Expires when the daemon ends.
  struct OpenDevice {
    DeviceHandle handle;
    UndoGuard closer;
  };

  static inline const std::string kArchiveKeyPath = "/archive.key";
  static inline const std::string kSecondBucketName = "second";
  static inline const std::string kDataDirectory = "/data";

  Node(SimulatedWorld& world, SimulatedEtcd& etcd, NodeIdentity identity, Config config);
  Node(const Node&) = delete;
  ~Node();

  const std::string& get_name() const { return identity_.name; }
  const std::string& get_site() const { return identity_.site; }
  Direction get_direction() const { return identity_.direction; }
  bool is_host() const { return identity_.role == Role::kSplitter; }
  bool is_running() const { return (appliance_ || splitter_) && !runtime_->get_process()->is_dead(); }
  bool is_responsive() const { return is_running() && suspension_count_ == 0; }
  // Every archive URL then names `bucket`.
  void set_bucket(std::shared_ptr<SimulatedBucket> bucket) { bucket_ = std::move(bucket); }
  // The URL with the bucket kSecondBucketName leads to `bucket`.
  void set_second_bucket(std::shared_ptr<SimulatedBucket> bucket) { second_bucket_ = std::move(bucket); }
  MemoryFileSystem& get_disk() { return disk_; }
  const Config& get_config() const { return config_; }
  std::optional<Duration> get_last_power_loss_time() const { return last_power_loss_time_; }

  // `callback` runs after each end of the daemon, once the failures of its calls have been delivered.
  void add_crash_callback(std::function<void(CrashKind)> callback) { crash_callbacks_.push_back(std::move(callback)); }
  void set_wall_clock_offset(Duration offset);
  bool has_clock_offset() const { return wall_clock_offset_ != 0us; }
  void set_job_delays(const JobDelays& delays);
  // See SimulatedProcess. The daemon must be running.
  void set_event_duration(Duration duration) { runtime_->get_process()->event_duration = duration; }

  // It applies from the next start. A new node has the shipped release.
  void install_release(const Release& release) { identity_.release = &release; }
  const Release& get_installed_release() const { return *identity_.release; }
  // The daemon must be running.
  uint16_t get_storage_version() const;
  // False while the node has started, but has not stored the minimum cluster version of `release`.
  bool can_install_release(const Release& release) const;
  // Call it after erasing the data directory.
  void reset_storage_version() { highest_storage_version_ = 0; }
  bool may_downgrade = true;

  // Makes the next end of the daemon a power loss.
  void require_reboot() { requires_reboot_ = true; }
  bool requires_reboot() const { return requires_reboot_; }

  // Starts the daemon unless it runs or an outage is in progress.
  void start();
  // Returns directly after the daemon has handled `event_count` more timers, jobs and messages.
  Task<> wait_for_daemon_events(uint64_t event_count);
  // These end the daemon. It starts again when the last guard is destroyed.
  [[nodiscard]] UndoGuard crash(CrashKind kind);
  // Crashes in the middle of a job, after `mutation_count` disk mutations, or after a second without that many.
  Task<UndoGuard> crash_after_mutations(CrashKind kind, uint64_t mutation_count);
  // If another fault interrupts the stop, it ends as a crash.
  Task<UndoGuard> stop_cleanly();
  // Whether the last stop_cleanly has completed without an error.
  bool has_stopped_cleanly() const { return has_stopped_cleanly_; }
  [[nodiscard]] UndoGuard suspend();

  // These fail with kUnavailable if the daemon does not run or ends during the call.
  Task<Result<Json>> execute(AdminRequest request);
  Task<Result<OpenDevice>> open_device(std::string export_name);
  template <typename T>
  Task<Result<T>> call_device(DeviceHandle handle, std::function<Task<Result<T>>(BlockDevice&)> function) {
    if (!is_running() || handle.expired()) co_return make_not_running_error();
    co_return co_await run_in_daemon(call_with_device(handle.lock(), std::move(function)));
  }

 private:
  // Keeps the connection alive until its device is destroyed.
  struct DeviceDeleter : std::default_delete<BlockDevice> {
    std::shared_ptr<SimulatedConnection> connection = std::make_shared<SimulatedConnection>();
  };
  static SimulatedConnection& get_connection(const std::shared_ptr<BlockDevice>& device) {
    return *std::get_deleter<DeviceDeleter>(device)->connection;
  }

  template <typename T>
  Task<Result<T>> call_with_device(std::shared_ptr<BlockDevice> device,
                                   std::function<Task<Result<T>>(BlockDevice&)> function) {
    const SimulatedConnection& connection = get_connection(device);
    Result<T> result = SimulatedConnection::make_closed_error();
    if (!connection.is_closed_by_server) result = co_await function(*device);
    if (!connection.is_closed_by_server) co_return result;
    devices_.remove(device);
    co_return SimulatedConnection::make_closed_error();
  }

  // The delays stand for the client's socket, and make a call wait for a suspended daemon.
  template <typename T>
  Task<Result<T>> add_socket_delays(Task<Result<T>> task) {
    co_await sleep_for(*runtime_, world_.scheduler.get_random().draw_duration(1us, 30us));
    Result<T> result = co_await std::move(task);
    co_await sleep_for(*runtime_, 1us);
    co_return result;
  }

  template <typename T>
  Task<Result<T>> run_in_daemon(Task<Result<T>> task) {
    return run_in_scope(calls_, add_socket_delays(std::move(task)));
  }

  std::unexpected<Error> make_not_running_error() const;
  Task<Status> create_daemon();
  Task<Status> stop_daemon();
  Task<> start_daemon();
  Task<Result<OpenDevice>> open_export(std::string export_name);
  void close_device(const DeviceHandle& handle);
  void destroy_daemon();

  SimulatedWorld& world_;
  SimulatedEtcd& etcd_;
  NodeIdentity identity_;
  Config config_;
  MemoryFileSystem disk_;
  std::shared_ptr<SimulatedBucket> bucket_;
  std::shared_ptr<SimulatedBucket> second_bucket_;
  std::vector<std::function<void(CrashKind)>> crash_callbacks_;
  std::function<void()> on_event_;
  Duration wall_clock_offset_{};
  JobDelays job_delays_;
  bool requires_reboot_ = false;
  bool is_stopping_ = false;
  bool has_stopped_cleanly_ = false;
  size_t outage_count_ = 0;
  size_t suspension_count_ = 0;
  std::optional<Duration> last_power_loss_time_;
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> restart_timer_;

  // The daemon.
  uint16_t highest_storage_version_ = 0;  // Of its ended processes.
  std::unique_ptr<SimulatedRuntime> runtime_;
  std::unique_ptr<ControlStore> store_;
  std::unique_ptr<Appliance> appliance_;
  std::unique_ptr<Splitter> splitter_;
  std::list<std::shared_ptr<BlockDevice>> devices_;
  TaskScope calls_;
};

}  // namespace tidemark::simulation
