// IPv4 and Unix socket helpers for the launcher and the link shaper.
#pragma once

#include <netinet/in.h>

#include <string>

#include "cluster/files.h"

namespace tidemark::cluster {

// Parses "A.B.C.D:PORT".
Result<sockaddr_in> parse_ipv4_address(const std::string& address);

// The socket is non-blocking.
Result<FileDescriptor> create_listener(const std::string& address);

// Whether something listens at "A.B.C.D:PORT" or "unix:PATH".
bool is_listening(const std::string& address);

}  // namespace tidemark::cluster
