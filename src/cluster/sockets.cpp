#include "cluster/sockets.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "io/address.h"

namespace tidemark::cluster {
namespace {

template <typename Address>
bool can_connect(int family, const Address& address) {
  const FileDescriptor connection(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = 1};
  setsockopt(connection.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  return connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

Result<sockaddr_in> parse_ipv4_address(const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort parts, parse_host_and_port(address));
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(parts.port)};
  if (inet_pton(AF_INET, parts.host.c_str(), &result.sin_addr) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "address=\"{}\" is not of the form A.B.C.D:PORT", address);
  }
  return result;
}

Result<FileDescriptor> create_listener(const std::string& address) {
  ASSIGN_OR_RETURN(const sockaddr_in parsed_address, parse_ipv4_address(address));
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&parsed_address), sizeof(parsed_address)) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("listen on", address);
  }
  return listener;
}

bool is_listening(const std::string& address) {
  if (const auto path = get_unix_socket_path(address)) {
    sockaddr_un unix_address{.sun_family = AF_UNIX};
    path->copy(unix_address.sun_path, sizeof(unix_address.sun_path) - 1);
    return can_connect(AF_UNIX, unix_address);
  }
  const Result<sockaddr_in> parsed_address = parse_ipv4_address(address);
  return parsed_address && can_connect(AF_INET, *parsed_address);
}

}  // namespace tidemark::cluster
