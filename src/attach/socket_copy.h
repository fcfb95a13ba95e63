// A second descriptor of the socket that the kernel uses for a device.
#pragma once

#include <cstdint>
#include <string>

#include "io/files/file_descriptor.h"

namespace tidemark::attach {

// The driver cannot disconnect a device while it is blocked in sending a request. Shutting the socket down ends that.
// systemd's descriptor store keeps the copy across restarts of the supervisor, until the socket is closed.
class SocketCopy {
 public:
  // Takes the copy that an earlier supervisor has stored, if any.
  explicit SocketCopy(uint64_t attachment_id);

  // Call it for each socket that the kernel is offered. Like the kernel, it keeps an earlier one that is still open.
  void offer_socket(const FileDescriptor& socket);
  void shut_down();

 private:
  std::string name_;
  FileDescriptor descriptor_;
};

}  // namespace tidemark::attach
