// Identifies an NBD client across its connections and across restarts of the server. Splitters store the identity.
//
//   process NAME KEY...   A process on a Unix socket, with its format_process_key. One that was forked without exec
//   also
//                         has its parent's, which may fork the next connection. If /proc is unreadable, KEY is
//                         "pid=PID".
//   processes KEY...      Several of those. Only an identity's first KEY has the boot identifier.
//   forwarder NAME        A program on a Unix socket that relays other clients, which outlive it.
//   address HOST          A TCP client, or "address unix" for a process of another PID namespace.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidemark {

class Socket;

// Stands for any client.
inline constexpr const char* kUnknownClientIdentity = "unidentified";

std::string get_client_identity(const Socket& socket);
// Whether the client may be on another machine.
bool is_remote_identity(const std::string& identity);
// Empty unless the identity is a process.
std::vector<std::string> list_process_keys(const std::string& identity);
// Returns an identity for the running processes of both, or kUnknownClientIdentity if there are too many.
std::string merge_process_identities(const std::string& first_identity, const std::string& second_identity);
bool is_merged_identity(const std::string& identity);
// Whether the client is a program that never sends NBD_CMD_DISC, and whose cache ends with its connection.
bool detaches_by_closing(const std::string& identity);
// True only on proof, so never for a forwarder or an address.
bool has_client_exited(const std::string& identity);
// Returns the earliest ProcessStatus::start_ticks of its processes, if they are of the current boot.
std::optional<uint64_t> find_start_ticks(const std::string& identity);
// False only on proof. A client can change its address.
bool may_be_same_client(const std::string& first_identity, const std::string& second_identity);
// Omits the fields that an operator does not need.
std::string describe_client(const std::string& identity);

}  // namespace tidemark
