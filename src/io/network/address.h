// The syntax of socket addresses: "unix:PATH", "HOST:PORT" and "[IPV6]:PORT".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tidemark {

struct HostAndPort {
  std::string host;  // Without brackets.
  uint16_t port = 0;
};

Result<HostAndPort> parse_host_and_port(std::string_view address);

// Returns nullopt unless `address` has the form "unix:PATH".
std::optional<std::string> get_unix_socket_path(std::string_view address);

// True for a Unix socket, a numeric loopback address and "localhost".
bool is_local_address(std::string_view address);

// True if the host is 0.0.0.0 or [::], which a server can listen on but no client can connect to.
bool is_wildcard_address(std::string_view address);

// Returns `listen_address`, with the host of `node_address` if its own is a wildcard. Both must be HOST:PORT.
std::string get_advertised_address(const std::string& listen_address, const std::string& node_address);

}  // namespace tidemark
