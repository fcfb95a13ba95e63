#include "attach/supervisor.h"

#include "base/log.h"
#include "base/units.h"
#include "io/files/json_file.h"

namespace tidemark::attach {
namespace {

// Each can block a worker thread.
constexpr uint64_t kConcurrentCommandCount = 32;
// It runs from the latest success, so that queued devices do not each wait that long for a server that is down.
constexpr Duration kAttachTimeout = 30s;
constexpr Duration kMinimumAttachTimeout = 2s;

Status validate_spec(const DeviceSpec& spec) {
  RETURN_IF_ERROR(validate_name("device", spec.name));
  if (spec.addresses.empty()) return make_error(ErrorCode::kInvalidArgument, "device={} has no address", spec.name);
  return {};
}

Result<DeviceSpec> read_spec(const Path& path) {
  ASSIGN_OR_RETURN(DeviceSpec spec, read_json_file<DeviceSpec>(path));
  RETURN_IF_ERROR(validate_spec(spec));
  return spec;
}

// An image's export name ends with its volume's name. An unknown group matches any.
bool are_images_of_one_volume(const DeviceSpec& first, const DeviceSpec& second) {
  return first.is_test_image && second.is_test_image &&
         (first.group == second.group || first.group.empty() || second.group.empty()) &&
         Path(first.export_name).filename() == Path(second.export_name).filename();
}

}  // namespace

Supervisor::Supervisor(SystemRuntime& runtime, NbdDriver& driver, Path state_directory, Duration forced_detach_timeout)
    : runtime_(runtime),
      driver_(driver),
      state_directory_(std::move(state_directory)),
      forced_detach_timeout_(forced_detach_timeout),
      attach_slots_(kConcurrentCommandCount),
      detach_slots_(kConcurrentCommandCount) {
  tasks_.spawn(dispatch_failed_sockets());
}

Status Supervisor::resume_devices() {
  RETURN_IF_ERROR(create_private_directory(state_directory_));
  std::map<std::string, std::optional<KernelDevice>> kernel_devices;
  for (const KernelDevice& device : driver_.list_devices()) {
    kernel_devices[device.identity.name] = device;
    detached_names_.insert(device.identity.name);
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(state_directory_, error)) {
    if (entry.path().extension() != ".json") continue;
    // The other devices' I/O must not wait for one damaged file.
    if (const Result<DeviceSpec> spec = read_spec(entry.path())) {
      devices_.try_emplace(spec->name, runtime_, driver_, tls_connector_, *spec, kernel_devices[spec->name]);
    } else {
      spdlog::error("device_spec_unreadable error={:?}", spec.error().message);
    }
  }
  if (error) return make_file_error("opendir", state_directory_, error.value());
  return {};
}

Status Supervisor::check_attachable(const DeviceSpec& spec) {
  if (const auto entry = devices_.find(spec.name); entry != devices_.end()) {
    const DeviceSpec& existing = entry->second.get_spec();
    if (existing.export_name == spec.export_name && existing.is_proxied == spec.is_proxied &&
        (spec.is_proxied || existing.addresses == spec.addresses)) {
      return {};
    }
    return make_error(ErrorCode::kAlreadyExists,
                      "the name is in use for export={} at {}; detach that, or pass --prefix", existing.export_name,
                      existing.addresses.front());
  }
  if (!detached_names_.contains(spec.name)) return {};
  detached_names_.clear();
  for (const KernelDevice& device : driver_.list_devices()) detached_names_.insert(device.identity.name);
  if (!detached_names_.contains(spec.name)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "an earlier device of this name is still mounted or open; unmount or close it first");
}

// udev reports a btrfs on an md array or a loop device asynchronously, so a mount can precede the check for conflicts.
Status Supervisor::check_only_image(const DeviceSpec& spec) const {
  if (devices_.contains(spec.name)) return {};
  for (const auto& [name, device] : devices_) {
    if (device.get_state() == DeviceState::kInvalidated || !are_images_of_one_volume(spec, device.get_spec())) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "device={} is a test image of the same volume, and Linux can mix devices with equal UUIDs; detach "
        "it, use another machine, or pass --force",
        name);
  }
  return {};
}

Task<Result<nlohmann::json>> Supervisor::attach_device(DeviceSpec spec, bool is_forced) {
  CO_RETURN_IF_ERROR(validate_spec(spec));
  attach_deadline_ = runtime_.get_monotonic_time() + kAttachTimeout;
  const Semaphore::Reservation lock = co_await mutexes_.try_emplace(spec.name).first->second.acquire();
  const Semaphore::Reservation slot = co_await attach_slots_.acquire();
  CO_RETURN_IF_ERROR(check_attachable(spec));
  if (!is_forced) CO_RETURN_IF_ERROR(check_only_image(spec));
  CO_RETURN_IF_ERROR(
      co_await run_job(runtime_, [path = get_spec_path(spec.name), spec] { return write_json_file(path, spec); }));
  const auto [entry, is_new] = devices_.try_emplace(spec.name, runtime_, driver_, tls_connector_, spec, std::nullopt);
  AttachedDevice& device = entry->second;
  device.update_spec(spec);
  const Status status = co_await device.wait_until_connected(
      std::max(attach_deadline_ - runtime_.get_monotonic_time(), kMinimumAttachTimeout));
  if (status) {
    attach_deadline_ = runtime_.get_monotonic_time() + kAttachTimeout;
    co_return device.describe_state();
  }
  if (is_new) CO_RETURN_IF_ERROR(co_await remove_device(spec.name, {.is_forced = true}));
  co_return std::unexpected(status.error());
}

Task<Status> Supervisor::detach_device(std::string name, DetachOptions options) {
  Task<Status> detach = execute_detach(std::move(name), options);
  if (!options.is_forced) co_return co_await std::move(detach);
  co_return co_await wait_for_first(run_in_scope(tasks_, std::move(detach)), wait_for_detach_timeout());
}

// Without a SocketCopy, nothing interrupts a driver that is blocked in sending a request.
Task<Status> Supervisor::wait_for_detach_timeout() {
  uint64_t count = 0;
  do {
    count = ended_detach_count_;
    co_await sleep_for(runtime_, forced_detach_timeout_);
  } while (count != ended_detach_count_);
  co_return make_error(ErrorCode::kTimeout,
                       "the kernel's NBD driver waits for a server that does not answer; the detach completes when "
                       "that continues or ends, as with `systemctl kill --signal KILL tidemark-splitter`");
}

Task<Status> Supervisor::execute_detach(std::string name, DetachOptions options) {
  const Semaphore::Reservation lock = co_await mutexes_.try_emplace(name).first->second.acquire();
  const Semaphore::Reservation slot = co_await detach_slots_.acquire();
  if (!devices_.contains(name)) co_return make_error(ErrorCode::kNotFound, "not attached; see `tidemark device list`");
  const Status status = co_await remove_device(name, options);
  ++ended_detach_count_;
  co_return status;
}

Task<Status> Supervisor::remove_device(std::string name, DetachOptions options) {
  CO_RETURN_IF_ERROR(co_await devices_.at(name).remove_device(options.is_forced));
  tasks_.spawn(devices_.at(name).report_removal(options.is_forced));
  if (options.invalidation_reason.empty()) {
    devices_.erase(name);
  } else {
    devices_.at(name).mark_invalidated(options.invalidation_reason);
  }
  detached_names_.insert(name);
  spdlog::info("device_detached name={}", name);
  if (options.is_temporary) co_return Status();
  co_return co_await run_job(runtime_, [path = get_spec_path(name)]() -> Status {
    RETURN_IF_ERROR(remove_tree(path));
    return PosixFileSystem().sync_directory(path.parent_path());
  });
}

nlohmann::json Supervisor::describe_devices() const {
  nlohmann::json descriptions = nlohmann::json::array();
  for (const auto& [name, device] : devices_) descriptions.push_back(device.describe_state());
  return descriptions;
}

Task<> Supervisor::dispatch_failed_sockets() {
  while (true) {
    for (const uint32_t index : co_await driver_.wait_for_failed_sockets()) {
      for (auto& [name, device] : devices_) device.handle_failed_socket(index);
    }
  }
}

}  // namespace tidemark::attach
