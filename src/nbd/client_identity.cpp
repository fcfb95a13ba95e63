#include "nbd/client_identity.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <set>

#include "io/network/socket.h"
#include "io/system/process_status.h"

namespace tidemark {
namespace {

constexpr std::string_view kKeyPrefix = "pid=";
constexpr std::string_view kKeySeparator = " pid=";
constexpr uint64_t kForkedWithoutExecFlag = 0x40;  // PF_FORKNOEXEC.
// As /proc has them, with at most 15 characters.
constexpr auto kForwarderNames =
    std::to_array<std::string_view>({"haproxy", "nc", "nc.openbsd", "ncat", "netcat", "nginx", "socat", "socat1", "ssh",
                                     "sshd", "sshd-session", "stunnel", "stunnel4", "systemd-socket-"});

constexpr std::string_view kStartSeparator = " start=";
constexpr std::string_view kBootSeparator = " boot=";
constexpr std::string_view kMergedName = "processes";
constexpr size_t kMaximumMergedKeyCount = 48;

bool is_complete_key(const std::string& key) { return key.contains(kBootSeparator); }

void append_key(std::string& identity, const std::string& key) {
  identity += " " + (is_complete_key(identity) ? key.substr(0, key.find(kBootSeparator)) : key);
}

bool has_process_exited(const std::string& key) {
  if (is_complete_key(key) && !key.ends_with(read_boot_id())) return true;
  int process_id = 0;
  std::from_chars(key.data() + kKeyPrefix.size(), key.data() + key.size(), process_id);
  if (kill(process_id, 0) != 0 && errno == ESRCH) return true;
  const std::optional<ProcessStatus> status = read_process_status(process_id);
  return status && (status->state == 'Z' || (is_complete_key(key) && key != format_process_key(process_id, *status)));
}

std::string read_process_identity(int process_id) {
  const std::optional<ProcessStatus> status = read_process_status(process_id);
  if (!status) return fmt::format("process unknown{}{}", kKeySeparator, process_id);
  if (std::ranges::count(kForwarderNames, status->name) > 0) return "forwarder " + status->name;
  std::string name = status->name;
  std::erase_if(name, [](char character) { return character < '!' || character > '~' || character == '='; });
  std::string identity = fmt::format("process {} {}", name, format_process_key(process_id, *status));
  if ((status->flags & kForkedWithoutExecFlag) != 0) {
    const std::optional<ProcessStatus> parent = read_process_status(status->parent_id);
    if (parent && parent->name == status->name) append_key(identity, format_process_key(status->parent_id, *parent));
  }
  return identity;
}

}  // namespace

std::string get_client_identity(const Socket& socket) {
  if (const int process_id = socket.get_peer_process_id(); process_id != 0) return read_process_identity(process_id);
  const std::string& address = socket.get_peer_address();
  return "address " + address.substr(0, address.starts_with("unix:") ? address.find(':') : address.rfind(':'));
}

bool is_remote_identity(const std::string& identity) {
  return list_process_keys(identity).empty() && identity != "address unix";
}

std::vector<std::string> list_process_keys(const std::string& identity) {
  std::vector<std::string> keys;
  for (size_t begin = identity.find(kKeySeparator); begin != std::string::npos;) {
    const size_t end = identity.find(kKeySeparator, begin + 1);
    keys.push_back(identity.substr(0, end).substr(begin + 1));
    if (is_complete_key(keys.front()) && !is_complete_key(keys.back()))
      keys.back() += keys.front().substr(keys.front().find(kBootSeparator));
    begin = end;
  }
  return keys;
}

std::string merge_process_identities(const std::string& first_identity, const std::string& second_identity) {
  std::set<std::string> keys;
  for (const std::string& identity : {first_identity, second_identity}) {
    for (std::string& key : list_process_keys(identity)) {
      if (!has_process_exited(key)) keys.insert(std::move(key));
    }
  }
  if (keys.empty() || keys.size() > kMaximumMergedKeyCount || !std::ranges::all_of(keys, is_complete_key))
    return kUnknownClientIdentity;
  std::string merged_identity(kMergedName);
  for (const std::string& key : keys) append_key(merged_identity, key);
  return merged_identity;
}

bool is_merged_identity(const std::string& identity) { return identity.starts_with(kMergedName); }

bool detaches_by_closing(const std::string& identity) {
  return identity.starts_with("process nbdfuse ") || identity.starts_with("process fio ");
}

bool has_client_exited(const std::string& identity) {
  const std::vector<std::string> keys = list_process_keys(identity);
  return !keys.empty() && std::ranges::all_of(keys, has_process_exited);
}

std::optional<uint64_t> find_start_ticks(const std::string& identity) {
  std::optional<uint64_t> earliest_ticks;
  for (const std::string& key : list_process_keys(identity)) {
    if (!is_complete_key(key) || !key.ends_with(read_boot_id())) return std::nullopt;
    uint64_t ticks = 0;
    std::from_chars(key.data() + key.find(kStartSeparator) + kStartSeparator.size(), key.data() + key.size(), ticks);
    earliest_ticks = std::min(ticks, earliest_ticks.value_or(ticks));
  }
  return earliest_ticks;
}

bool may_be_same_client(const std::string& first_identity, const std::string& second_identity) {
  if (first_identity == kUnknownClientIdentity || second_identity == kUnknownClientIdentity) return true;
  const std::vector<std::string> first_keys = list_process_keys(first_identity);
  const std::vector<std::string> second_keys = list_process_keys(second_identity);
  if (first_keys.empty() || second_keys.empty()) return first_keys.empty() == second_keys.empty();
  return !is_complete_key(first_keys.front()) || !is_complete_key(second_keys.front()) ||
         std::ranges::find_first_of(first_keys, second_keys) != first_keys.end();
}

std::string describe_client(const std::string& identity) {
  const std::vector<std::string> keys = list_process_keys(identity);
  std::string description = identity.substr(0, identity.find(kStartSeparator));
  if (keys.size() < 2) return description;
  if (is_merged_identity(identity)) return fmt::format("{} and {} more", description, keys.size() - 1);
  return fmt::format("{}, forked by {}", description, keys.back().substr(0, keys.back().find(' ')));
}

}  // namespace tidemark
