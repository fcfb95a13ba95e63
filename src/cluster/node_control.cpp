#include "cluster/node_control.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "cluster/etcd_member.h"
#include "io/network/address.h"
#include "io/network/socket.h"

namespace tidemark::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kWaitNoticeInterval = 15s;
constexpr Duration kCleanStopTimeout = 20s;
constexpr Duration kKillTimeout = 60s;
constexpr size_t kLogExcerptBytes = 1000;
constexpr double kWeightRatioPerNiceValue = 1.25;
constexpr int kMaximumNiceValue = 10;

Path get_pid_path(const Layout& layout, const Node& node) { return layout.get_run_path(node.name + ".pid"); }

Result<Command> create_node_command(const Layout& layout, const Node& node) {
  std::error_code error;
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_error(ErrorCode::kIoError, "cannot locate this executable: {}", error.message());
  if (node.role == NodeRole::kEtcd) {
    return Command{executable, "cluster", kRunEtcdCommand, "--dir", layout.get_directory(), node.name};
  }
  if (node.role == NodeRole::kLink)
    return Command{executable, "cluster", kRunLinkCommand, layout.get_config_path(node)};
  return Command{executable, std::string(get_node_role_name(node.role)), "--config", layout.get_config_path(node)};
}

std::unexpected<Error> make_exit_error(const Layout& layout, const Node& node) {
  const Path path = layout.get_log_path(node);
  std::string log = read_text_file(path).value_or("");
  if (log.size() > kLogExcerptBytes) log.erase(0, log.rfind('\n', log.size() - kLogExcerptBytes) + 1);
  return make_error(ErrorCode::kFailedPrecondition, "node {} exited; {} ends with:\n{}", node.name, path.native(), log);
}

Status check_listening(const Node& node, const std::string& address) {
  if (is_listening(address)) return {};
  return make_error(ErrorCode::kUnavailable, "node {} does not listen on {}", node.name, address);
}

// With a member missing, `member` may be unable to join, so there is nothing to wait for.
bool are_all_members_active(const Layout& layout, const Node& member) {
  return std::ranges::all_of(layout.select_nodes(NodeRole::kEtcd, member.site), [&](const Node& node) {
    const Process process = find_node_process(layout, node);
    return process.is_running() && !process.is_suspended();
  });
}

Status check_node_is_serving(const Layout& layout, const Node& node) {
  switch (node.role) {
    case NodeRole::kEtcd:
      if (!find_node_process(layout, node).is_running()) return make_exit_error(layout, node);
      return are_all_members_active(layout, node) ? check_etcd_member(layout, node) : Status();
    case NodeRole::kLink:
      return check_listening(node, layout.select_nodes(NodeRole::kAppliance).back().wan_address);
    case NodeRole::kAppliance:
      return check_listening(node, node.api_address);
    case NodeRole::kSplitter:
      return check_listening(node, node.nbd_address);
  }
  std::unreachable();
}

// Returns the names of the nodes that are still running after `timeout`.
std::vector<std::string> signal_and_wait(const Layout& layout, const std::vector<Node>& nodes, int signal_number,
                                         Duration timeout) {
  for (const Node& node : nodes) find_node_process(layout, node).send_signal(signal_number);
  const auto deadline = Clock::now() + timeout;
  std::vector<std::string> running_names;
  for (const Node& node : nodes) {
    if (!find_node_process(layout, node).wait_for_exit(std::chrono::ceil<Duration>(deadline - Clock::now()))) {
      running_names.push_back(node.name);
    }
  }
  return running_names;
}

}  // namespace

int compute_splitter_nice_value(const Manifest& manifest, unsigned cpu_count) {
  if (manifest.host_count <= std::max<uint64_t>(cpu_count, manifest.appliance_count)) return 0;
  const double hosts_per_appliance = static_cast<double>(manifest.host_count) / manifest.appliance_count;
  return std::min<int>(std::lround(std::log(hosts_per_appliance) / std::log(kWeightRatioPerNiceValue)),
                       kMaximumNiceValue);
}

Process find_node_process(const Layout& layout, const Node& node) {
  return Process::find_recorded(get_pid_path(layout, node));
}

Result<std::vector<Node>> start_stopped_nodes(const Layout& layout, const std::vector<Node>& nodes) {
  const int nice_value = compute_splitter_nice_value(layout.get_manifest(), std::thread::hardware_concurrency());
  std::vector<Node> started_nodes;
  for (const Node& node : nodes) {
    if (find_node_process(layout, node).is_running()) continue;
    RETURN_IF_ERROR(create_private_directory(layout.get_data_directory(node)));
    if (const auto socket_path = get_unix_socket_path(node.nbd_address)) {
      RETURN_IF_ERROR(create_private_directory(Path(*socket_path).parent_path()));
    }
    ASSIGN_OR_RETURN(const Command command, create_node_command(layout, node));
    ASSIGN_OR_RETURN(const Process process,
                     Process::start_detached(command, layout.get_log_path(node), get_pid_path(layout, node)));
    if (node.role == NodeRole::kSplitter && nice_value != 0) process.set_session_nice_value(nice_value);
    started_nodes.push_back(node);
  }
  return started_nodes;
}

Status wait_for_check(const Layout& layout, const std::vector<Node>& required_nodes, Clock::time_point deadline,
                      const std::function<Status()>& check) {
  Clock::time_point notice_time = Clock::now() + kWaitNoticeInterval;
  while (true) {
    Status status = check();
    if (status || status.error().code == ErrorCode::kInvalidArgument) return status;
    for (const Node& node : required_nodes) {
      if (!find_node_process(layout, node).is_running()) return make_exit_error(layout, node);
    }
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout,
                        "timed out: {}; the nodes keep running, and `cluster status` names their logs",
                        status.error().message);
    }
    if (Clock::now() > notice_time) {
      spdlog::warn("still_waiting cause={:?}", status.error().message);
      notice_time = Clock::now() + kWaitNoticeInterval;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status wait_until_serving(const Layout& layout, const std::vector<Node>& nodes, Clock::time_point deadline) {
  for (const Node& node : nodes) {
    RETURN_IF_ERROR(wait_for_check(layout, nodes, deadline, [&] { return check_node_is_serving(layout, node); }));
  }
  return {};
}

Status stop_all_nodes(const Layout& layout) {
  for (const Node& node : layout.get_nodes()) find_node_process(layout, node).send_signal(SIGCONT);
  // A splitter's clean stop drains through the appliances, and both record theirs in etcd.
  for (const NodeRole role : {NodeRole::kSplitter, NodeRole::kAppliance}) {
    for (const std::string& name : signal_and_wait(layout, layout.select_nodes(role), SIGTERM, kCleanStopTimeout)) {
      spdlog::warn("clean_stop_timed_out node={} timeout_seconds={}", name, kCleanStopTimeout / 1s);
    }
  }
  // etcd needs no clean stop, and would spend seconds transferring its leadership to members that are stopping too.
  const auto running_names = signal_and_wait(layout, layout.get_nodes(), SIGKILL, kKillTimeout);
  if (running_names.empty()) return remove_tree(layout.get_socket_directory());
  return make_error(ErrorCode::kTimeout, "nodes still run after SIGKILL: {}", fmt::join(running_names, ", "));
}

}  // namespace tidemark::cluster
