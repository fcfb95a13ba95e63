// Identifies an NBD client across its connections and across restarts of the server.
//
// The identity is "process NAME pid=PID start=TICKS boot=ID" for a visible process on a Unix socket, and otherwise
// "address HOST". Splitters store it.
#pragma once

#include <string>

namespace tidemark {

class Socket;

std::string get_client_identity(const Socket& socket);
bool is_process_identity(const std::string& identity);
// Always false for an address.
bool has_client_exited(const std::string& identity);
// See format_process_key.
bool has_process_key(const std::string& identity, const std::string& process_key);
// Omits the fields that an operator does not need.
std::string describe_client(const std::string& identity);

}  // namespace tidemark
