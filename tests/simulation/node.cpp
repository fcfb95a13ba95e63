#include "simulation/node.h"

#include "base/log.h"
#include "control/peers/role_handover.h"
#include "nbd/export_request.h"
#include "next_release/next_release.h"
#include "object_store/retrying_store.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kRestartDelay = 500ms;

}  // namespace

Node::Node(SimulatedWorld& world, SimulatedEtcd& etcd, NodeIdentity identity, Config config)
    : world_(world),
      etcd_(etcd),
      identity_(std::move(identity)),
      config_(std::move(config)),
      disk_(world.scheduler.get_random().draw_bits()) {
  install_release(get_shipped_release());
  TIDEMARK_CHECK(disk_.create_directories(kDataDirectory).has_value(), "node={} has no data directory", get_name());
}

Node::~Node() { destroy_daemon(); }

uint16_t Node::get_storage_version() const { return runtime_->get_cluster_version().get_storage_version(); }

bool Node::can_install_release(const Release& release) const {
  const uint16_t version = std::max<uint16_t>(highest_storage_version_, runtime_ ? get_storage_version() : 0);
  return version == 0 || version >= release.minimum_cluster_version;
}

void Node::set_wall_clock_offset(Duration offset) {
  wall_clock_offset_ = offset;
  if (runtime_) runtime_->set_wall_clock_offset(offset);
}

void Node::set_job_delays(const JobDelays& delays) {
  job_delays_ = delays;
  if (runtime_) runtime_->set_job_delays(delays);
}

void Node::start() {
  start_timer_ = world_.scheduler.start_timer(1ms, nullptr, [this] {
    if (runtime_ || outage_count_ > 0) return;
    spdlog::info("simulation_start node={}", get_name());
    runtime_ = std::make_unique<SimulatedRuntime>(world_, disk_, identity_);
    runtime_->set_wall_clock_offset(wall_clock_offset_);
    runtime_->set_job_delays(job_delays_);
    runtime_->get_process()->on_event = [this] {
      if (on_event_) on_event_();
    };
    calls_.spawn(start_daemon());
  });
}

UndoGuard Node::crash(CrashKind kind) {
  if (std::exchange(requires_reboot_, false)) {
    kind = CrashKind::kPowerLoss;
    disk_.set_faults({});
  }
  const bool is_power_loss = kind == CrashKind::kPowerLoss;
  spdlog::info("simulation_{} node={}", is_power_loss ? "power_loss" : "kill", get_name());
  ++outage_count_;
  if (is_power_loss) {
    last_power_loss_time_ = world_.scheduler.get_time();
    world_.network.abandon_channels(get_name());
    world_.network.block_traffic("*", get_name());
  }
  destroy_daemon();
  if (is_power_loss) {
    disk_.lose_power(world_.scheduler.get_random().draw_choice({PowerLossMode::kDropAll, PowerLossMode::kTear}));
  } else {
    disk_.restart();
  }
  for (const auto& callback : crash_callbacks_)
    world_.scheduler.schedule(0us, nullptr, std::bind_front(callback, kind));
  return make_undo_guard([this, is_power_loss] {
    if (is_power_loss) world_.network.unblock_traffic("*", get_name());
    --outage_count_;
    start();
  });
}

Task<UndoGuard> Node::crash_after_mutations(CrashKind kind, uint64_t mutation_count) {
  const Promise<bool> interrupted;
  disk_.halt_after(mutation_count, [this, interrupted] {
    if (runtime_) runtime_->kill();
    interrupted.set_value(true);
  });
  const auto timer = world_.scheduler.start_timer(1s, nullptr, [interrupted] { interrupted.set_value(false); });
  co_await interrupted.wait_for_value();
  co_return crash(kind);
}

Task<> Node::wait_for_daemon_events(uint64_t event_count) {
  const Promise<bool> reached;
  on_event_ = [reached, event_count]() mutable {
    if (--event_count == 0) reached.set_value(true);
  };
  co_await reached.wait_for_value();
  on_event_ = nullptr;
}

Task<Status> Node::stop_daemon() {
  if (splitter_) co_return co_await splitter_->stop();
  co_await hand_over_roles(appliance_->get_context());
  co_return Status();
}

Task<UndoGuard> Node::stop_cleanly() {
  spdlog::info("simulation_stop node={}", get_name());
  bool is_clean = false;
  // A second call would return at once.
  if (is_running() && !std::exchange(is_stopping_, true)) {
    const Status status = co_await run_in_daemon(stop_daemon());
    spdlog::info("simulation_stopped node={} result={}", get_name(), status ? "ok" : status.error().message);
    is_clean = status.has_value();
  }
  has_stopped_cleanly_ = is_clean;
  co_return crash(CrashKind::kKill);
}

UndoGuard Node::suspend() {
  spdlog::info("simulation_suspend node={}", get_name());
  ++suspension_count_;
  if (runtime_) runtime_->suspend();
  return make_undo_guard([this] {
    spdlog::info("simulation_resume node={}", get_name());
    if (--suspension_count_ == 0 && runtime_) runtime_->resume();
  });
}

Task<Result<Json>> Node::execute(AdminRequest request) {
  if (!is_running()) co_return make_not_running_error();
  co_return co_await run_in_daemon(appliance_->get_context().admin.execute(std::move(request)));
}

Task<Result<Node::OpenDevice>> Node::open_device(std::string export_name) {
  if (!is_running()) co_return make_not_running_error();
  co_return co_await run_in_daemon(open_export(std::move(export_name)));
}

void Node::close_device(const DeviceHandle& handle) {
  if (handle.expired() || !runtime_) return;
  get_connection(handle.lock()).is_closed_by_client = true;
  world_.scheduler.schedule(1us, runtime_->get_process(), [this, handle] { devices_.remove(handle.lock()); });
}

std::unexpected<Error> Node::make_not_running_error() const {
  return make_error(ErrorCode::kUnavailable, "node={} is not running or has restarted", get_name());
}

Task<Status> Node::create_daemon() {
  if (const auto* config = std::get_if<SplitterConfig>(&config_)) {
    CO_ASSIGN_OR_RETURN(splitter_, co_await Splitter::start(*runtime_, *config));
  } else {
    store_ = etcd_.create_client(*runtime_);
    const auto open_object_store = [this](const StoreUrl& url) {
      SimulatedBucket& bucket = url.bucket == kSecondBucketName ? *second_bucket_ : *bucket_;
      return make_retrying_store(*runtime_, connect_to_bucket(*runtime_, bucket));
    };
    CO_ASSIGN_OR_RETURN(appliance_,
                        Appliance::start(*runtime_, std::get<ApplianceConfig>(config_), *store_, open_object_store));
  }
  co_return Status();
}

Task<> Node::start_daemon() {
  const Status status = co_await create_daemon();
  if (status) co_return;
  spdlog::warn("simulation_start_failed node={} error={}", get_name(), status.error().message);
  restart_timer_ = world_.scheduler.start_timer(kRestartDelay, nullptr, [this] {
    if (!is_running()) crash(CrashKind::kKill).reset();
  });
}

Task<Result<Node::OpenDevice>> Node::open_export(std::string export_name) {
  ExportCatalog* catalog = splitter_ ? splitter_.get() : appliance_->get_export_catalog();
  CO_ASSIGN_OR_RETURN(OpenExport opened, co_await open_requested_export(*catalog, std::move(export_name)));
  const std::shared_ptr<BlockDevice> device(opened.device.release(), DeviceDeleter());
  co_await device->attach_client(get_connection(device), opened.attachment);
  const DeviceHandle handle = devices_.emplace_back(device);
  // Like the NBD server, it releases the device of a connection that it has closed, also while the client is idle.
  const auto release_device = [this, handle] {
    world_.scheduler.schedule(1us, runtime_->get_process(), [this, handle] { devices_.remove(handle.lock()); });
  };
  get_connection(device).on_server_close = release_device;
  co_return OpenDevice{handle, make_undo_guard([this, handle] { close_device(handle); })};
}

void Node::destroy_daemon() {
  if (!runtime_) return;
  highest_storage_version_ = std::max(highest_storage_version_, get_storage_version());
  is_stopping_ = false;
  runtime_->kill();
  calls_.cancel_all();
  devices_.clear();
  splitter_.reset();
  appliance_.reset();
  store_.reset();
  runtime_.reset();
}

}  // namespace tidemark::simulation
