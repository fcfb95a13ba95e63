// Starts, finds and stops the processes of a deployment. Callers that start or stop hold the cluster's lock.
#pragma once

#include <functional>

#include "cluster/layout.h"
#include "cluster/process.h"

namespace tidemark::cluster {

// The hidden subcommands of `tidemark cluster` that become the process of an etcd member and of the link shaper.
inline constexpr const char* kRunEtcdCommand = "run-etcd";
inline constexpr const char* kRunLinkCommand = "run-link";

// Each node has a session, and autogroups give every session the same CPU share. An appliance carries the load of
// several hosts, so splitters that outnumber the CPUs would starve it and overflow; see journal/full-site.md.
int compute_splitter_nice_value(const Manifest& manifest, unsigned cpu_count);

Process find_node_process(const Layout& layout, const Node& node);

// Starts those of `nodes` that are not running, and returns them.
Result<std::vector<Node>> start_stopped_nodes(const Layout& layout, const std::vector<Node>& nodes);

// Polls `check` until it succeeds. Fails with its last error at `deadline` or if that is kInvalidArgument, and with the
// end of the node's log as soon as one of `required_nodes` has exited.
Status wait_for_check(const Layout& layout, const std::vector<Node>& required_nodes,
                      std::chrono::steady_clock::time_point deadline, const std::function<Status()>& check);

// Waits until `nodes` accept connections. An etcd member must also have caught up, if the other two are active.
Status wait_until_serving(const Layout& layout, const std::vector<Node>& nodes,
                          std::chrono::steady_clock::time_point deadline);

// Stops the splitters and then the appliances cleanly, resuming suspended nodes first. Kills those that take too long.
Status stop_all_nodes(const Layout& layout);

}  // namespace tidemark::cluster
