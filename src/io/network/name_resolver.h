// Resolves the addresses of outgoing connections. Private to src/io, because it includes Asio.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <string>
#include <vector>

#include "io/execution/event_loop.h"
#include "io/network/address.h"

namespace tidemark {

using TcpEndpoints = std::vector<boost::asio::ip::tcp::endpoint>;

Result<TcpEndpoints> resolve_blocking(const HostAndPort& target);

// Each name has its own lookup, which outlives a caller that times out. While a lookup fails or is slow, the result is
// that of the last successful one in this process. So a lost name server delays only the first connection to a name.
Task<Result<TcpEndpoints>> resolve_address(EventLoop& loop, std::string address);

}  // namespace tidemark
