#include "nbd/client_identity.h"

#include <charconv>

#include "io/process_status.h"
#include "io/socket.h"

namespace tidemark {
namespace {

constexpr std::string_view kAddressPrefix = "address ";
constexpr std::string_view kProcessIdKey = " pid=";

// Returns an empty string if the process has exited or is not visible.
std::string read_process_identity(int process_id) {
  std::optional<ProcessStatus> status = read_process_status(process_id);
  if (!status || status->state == 'Z') return "";
  std::erase_if(status->name, [](char character) { return character < '!' || character > '~'; });
  return fmt::format("process {} {}", status->name, format_process_key(process_id, *status));
}

}  // namespace

std::string get_client_identity(const Socket& socket) {
  const int process_id = socket.get_peer_process_id();
  if (std::string identity = read_process_identity(process_id); !identity.empty()) return identity;
  // A process that has exited during the handshake must not become an address, which only the operator can clear.
  if (process_id != 0 && socket.is_closed()) return fmt::format("process exited{}{}", kProcessIdKey, process_id);
  const std::string& address = socket.get_peer_address();
  return std::string(kAddressPrefix) + address.substr(0, address.rfind(':'));
}

bool is_process_identity(const std::string& identity) {
  return identity.starts_with("process ") && identity.contains(kProcessIdKey);
}

bool has_client_exited(const std::string& identity) {
  if (!is_process_identity(identity)) return false;
  // A process can change its name, so only the fields after it are compared.
  const std::string_view fields = std::string_view(identity).substr(identity.find(kProcessIdKey));
  int process_id = 0;
  std::from_chars(fields.begin() + kProcessIdKey.size(), fields.end(), process_id);
  return !read_process_identity(process_id).ends_with(fields);
}

bool has_process_key(const std::string& identity, const std::string& process_key) {
  return is_process_identity(identity) && identity.substr(identity.find(kProcessIdKey) + 1) == process_key;
}

std::string describe_client(const std::string& identity) { return identity.substr(0, identity.find(" start=")); }

}  // namespace tidemark
