#include "nbd/client_identity.h"

#include <charconv>
#include <sstream>

#include "io/local_files.h"
#include "io/socket.h"

namespace tidemark {
namespace {

constexpr std::string_view kAddressPrefix = "address ";
constexpr std::string_view kProcessIdKey = " pid=";
// Field numbers of proc_pid_stat(5).
constexpr int kStateField = 3;
constexpr int kStartTimeField = 22;

// Returns an empty string if the process has exited or is not visible.
std::string read_process_identity(int process_id) {
  const std::string status = read_text_file(fmt::format("/proc/{}/stat", process_id)).value_or("");
  const size_t name_begin = status.find('(') + 1;
  const size_t name_end = status.rfind(')');
  if (name_end == std::string::npos || status.substr(name_end).starts_with(") Z")) return "";
  std::string name = status.substr(name_begin, name_end - name_begin);
  std::erase_if(name, [](char character) { return character < '!' || character > '~'; });
  std::istringstream fields(status.substr(name_end + 1));
  std::string start_time;
  for (int field = kStateField; field <= kStartTimeField; ++field) fields >> start_time;
  const std::string boot_id = read_text_file("/proc/sys/kernel/random/boot_id").value_or("");
  return fmt::format("process {}{}{} start={} boot={}", name, kProcessIdKey, process_id, start_time,
                     boot_id.substr(0, boot_id.find('\n')));
}

}  // namespace

std::string get_client_identity(const Socket& socket) {
  if (std::string identity = read_process_identity(socket.get_peer_process_id()); !identity.empty()) return identity;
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

bool may_reconnect_transparently(const std::string& identity) {
  if (identity.starts_with(kAddressPrefix)) return true;
  return identity.starts_with("process qemu") || identity.starts_with("process kvm ") ||
         identity.starts_with("process nbdkit ");
}

std::string describe_client(const std::string& identity) { return identity.substr(0, identity.find(" start=")); }

}  // namespace tidemark
