// The attached devices of a machine.
#pragma once

#include <map>
#include <set>

#include "attach/attached_device.h"
#include "io/files/local_files.h"

namespace tidemark::attach {

struct DetachOptions {
  bool is_forced = false;           // See AttachedDevice::remove_device.
  bool is_temporary = false;        // The next supervisor attaches the device again.
  std::string invalidation_reason;  // If not empty, the device stays listed as invalidated until its next detach.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DetachOptions, is_forced, is_temporary, invalidation_reason)

// Runtime thread only. A device's spec is on disk from before its creation until after its removal, so the next
// supervisor adopts or recreates every device, whenever this one ends.
class Supervisor {
 public:
  Supervisor(SystemRuntime& runtime, NbdDriver& driver, Path state_directory, Duration forced_detach_timeout = 45s);

  // Call it first. It does not wait for any server.
  Status resume_devices();

  // Returns the device's state. Repeating it updates the addresses and TLS files. A new device that fails is not kept.
  // Without `is_forced`, it refuses a second test image of one volume.
  Task<Result<nlohmann::json>> attach_device(DeviceSpec spec, bool is_forced = false);
  // A forced one returns kTimeout if no detach has ended for `forced_detach_timeout`, and continues in the background.
  Task<Status> detach_device(std::string name, DetachOptions options);
  nlohmann::json describe_devices() const;

 private:
  Task<> dispatch_failed_sockets();
  Status check_attachable(const DeviceSpec& spec);
  Status check_only_image(const DeviceSpec& spec) const;
  Task<Status> execute_detach(std::string name, DetachOptions options);
  Task<Status> wait_for_detach_timeout();
  Task<Status> remove_device(std::string name, DetachOptions options);
  Path get_spec_path(const std::string& name) const { return state_directory_ / (name + ".json"); }

  SystemRuntime& runtime_;
  NbdDriver& driver_;
  const Path state_directory_;
  const Duration forced_detach_timeout_;
  TlsConnector tls_connector_{runtime_};
  std::map<std::string, AttachedDevice> devices_;
  std::set<std::string> detached_names_;      // A kernel device with such a name may still be open.
  std::map<std::string, Semaphore> mutexes_;  // By name. Each is held during a command for that device.
  MonotonicTime attach_deadline_;
  Semaphore attach_slots_;
  Semaphore detach_slots_;
  uint64_t ended_detach_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark::attach
