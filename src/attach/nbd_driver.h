// The kernel's NBD block driver.
#pragma once

#include "attach/nbd_client.h"

namespace tidemark::attach {

// What the kernel stores with a device, so that a restarted supervisor needs no other record of it.
struct DeviceIdentity {
  std::string name;
  uint64_t attachment_id = 0;
  uint64_t restore_generation = 0;
  bool is_test_image = false;
};

struct KernelDevice {
  std::string get_path() const { return fmt::format("/dev/nbd{}", index); }

  uint32_t index = 0;
  DeviceIdentity identity;
};

// A device whose socket has failed holds its requests without a time limit, and resends them on its next socket. Use it
// on the runtime's thread only. Cancelling a call does not undo it.
class NbdDriver {
 public:
  virtual ~NbdDriver() = default;

  // Returns Tidemark's devices. A disconnected device remains until its last user has closed it.
  virtual std::vector<KernelDevice> list_devices() = 0;
  // Returns the indexes of devices whose socket may have failed since the previous call.
  virtual Task<std::vector<uint32_t>> wait_for_failed_sockets() = 0;

  virtual Task<Result<KernelDevice>> create_device(DeviceIdentity identity, FileDescriptor socket, ExportInfo info) = 0;
  // Closes `socket` if the device's own has not failed. kStaleEpoch if the device no longer exists.
  virtual Task<Status> replace_failed_socket(KernelDevice device, FileDescriptor socket) = 0;
  // kUnavailable while a request is stalled.
  virtual Task<Status> resize_device(KernelDevice device, uint64_t size_bytes) = 0;
  virtual Task<Status> flush_device(KernelDevice device) = 0;
  // kFailedPrecondition if the device is mounted or open.
  virtual Task<Status> remove_unused_device(KernelDevice device) = 0;
  // Fails the device's pending and later requests.
  virtual Task<Status> disconnect_device(KernelDevice device) = 0;
};

// Returns nullopt unless /dev/nbdINDEX is a device of Tidemark.
std::optional<DeviceIdentity> read_device_identity(uint32_t index);

// Uses the generic netlink family "nbd", which needs CAP_SYS_ADMIN and Linux 5.14.
Result<std::unique_ptr<NbdDriver>> open_netlink_driver(SystemRuntime& runtime);

}  // namespace tidemark::attach
