#include "cluster/sockets.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <charconv>

namespace tidemark::cluster {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

template <typename Address>
bool can_connect(int family, const Address& address) {
  const Descriptor connection(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = 1};
  setsockopt(connection.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  return connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

Result<sockaddr_in> parse_ipv4_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  const char* end = address.data() + address.size();
  sockaddr_in result{.sin_family = AF_INET};
  uint16_t port = 0;
  if (colon == std::string::npos || inet_pton(AF_INET, address.substr(0, colon).c_str(), &result.sin_addr) != 1 ||
      std::from_chars(&address[colon + 1], end, port).ptr != end || port == 0) {
    return make_error(ErrorCode::kInvalidArgument, "address=\"{}\" is not of the form A.B.C.D:PORT", address);
  }
  result.sin_port = htons(port);
  return result;
}

Result<Descriptor> create_listener(const std::string& address) {
  ASSIGN_OR_RETURN(const sockaddr_in parsed_address, parse_ipv4_address(address));
  Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&parsed_address), sizeof(parsed_address)) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("listen on", address);
  }
  return listener;
}

bool is_listening(const std::string& address) {
  if (address.starts_with(kUnixPrefix)) {
    sockaddr_un unix_address{.sun_family = AF_UNIX};
    address.copy(unix_address.sun_path, sizeof(unix_address.sun_path) - 1, kUnixPrefix.size());
    return can_connect(AF_UNIX, unix_address);
  }
  const Result<sockaddr_in> parsed_address = parse_ipv4_address(address);
  return parsed_address && can_connect(AF_INET, *parsed_address);
}

}  // namespace tidemark::cluster
