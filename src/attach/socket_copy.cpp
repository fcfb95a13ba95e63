#include "attach/socket_copy.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <systemd/sd-daemon.h>

#include <map>
#include <memory>
#include <utility>

namespace tidemark::attach {
namespace {

bool is_open(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get(), .events = POLLRDHUP};
  return socket.is_valid() && poll(&request, 1, 0) == 0;
}

std::map<std::string, FileDescriptor> take_stored_sockets() {
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/0, &names);
  const std::unique_ptr<char*, decltype(&free)> name_list(names, free);
  std::map<std::string, FileDescriptor> sockets;
  for (int index = 0; index < count; ++index) {
    const std::unique_ptr<char, decltype(&free)> name(names[index], free);
    FileDescriptor socket(SD_LISTEN_FDS_START + index);
    if (is_open(socket)) sockets[name.get()] = std::move(socket);
  }
  return sockets;
}

}  // namespace

SocketCopy::SocketCopy(uint64_t attachment_id) : name_(std::to_string(attachment_id)) {
  static std::map<std::string, FileDescriptor> stored_sockets = take_stored_sockets();
  if (auto entry = stored_sockets.extract(name_)) descriptor_ = std::move(entry.mapped());
}

void SocketCopy::offer_socket(const FileDescriptor& socket) {
  if (is_open(descriptor_)) return;
  shut_down();
  descriptor_ = FileDescriptor(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  const int descriptor = descriptor_.get();
  sd_pid_notify_with_fds(0, /*unset_environment=*/0, ("FDSTORE=1\nFDNAME=" + name_).c_str(), &descriptor, 1);
}

void SocketCopy::shut_down() {
  const FileDescriptor descriptor = std::exchange(descriptor_, FileDescriptor());
  if (descriptor.is_valid()) shutdown(descriptor.get(), SHUT_RDWR);
}

}  // namespace tidemark::attach
