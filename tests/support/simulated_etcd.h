// One site's control store, with latency, outages, ambiguous commits, compaction and watch failures.
#pragma once

#include <deque>
#include <map>

#include "control/store/control_store.h"
#include "support/simulated_runtime.h"

namespace tidemark {

struct EtcdConditions {
  Duration maximum_latency = 2ms;  // Of a request, and again of its reply.
  // Half of the failed commits take effect, up to `maximum_commit_delay` later.
  double request_failure_probability = 0;
  Duration maximum_commit_delay = 5s;
  double watch_failure_probability = 0;  // Per delivery.
  double watch_stall_probability = 0;    // Per delivery; the stall lasts up to `maximum_commit_delay`.
};

// It is a node of the simulated network, so partitions apply to it. Must outlive its clients, and no event may run
// after its destruction.
class SimulatedEtcd {
 public:
  explicit SimulatedEtcd(SimulatedWorld& world, const std::string& site = "source")
      : world_(world), identity_{.name = site + "-etcd", .site = site} {}
  SimulatedEtcd(const SimulatedEtcd&) = delete;

  // `runtime` must outlive the client.
  std::unique_ptr<ControlStore> create_client(SimulatedRuntime& runtime);

  const std::string& get_name() const { return identity_.name; }
  void set_conditions(const EtcdConditions& conditions) { conditions_ = conditions; }
  // Without a quorum, requests time out and watches are silent.
  void set_quorum(bool has_quorum) { has_quorum_ = has_quorum; }
  // Discards the history, so that a watch from an older revision fails.
  void compact_history();
  // Replaces the cluster by a new, empty one. Requests and watches that are in progress fail.
  void erase_data();
  // Likewise, by one with the result of an earlier read_prefix("").
  void restore_data(const StoreSnapshot& snapshot);

  // Returns when a key that starts with `prefix` has changed.
  Task<> wait_for_change(std::string prefix);

  // These act at once and ignore faults.
  StoreSnapshot read_prefix(const std::string& prefix) const;
  Result<int64_t> commit(const Transaction& transaction);
  // The sum of the sizes of all values that have been stored.
  uint64_t get_written_bytes_total() const { return written_bytes_total_; }

 private:
  class Client;

  SimulatedWorld& world_;
  NodeIdentity identity_;
  EtcdConditions conditions_;
  bool has_quorum_ = true;
  std::map<std::string, StoreEntry> entries_;
  uint64_t erasure_count_ = 0;
  uint64_t written_bytes_total_ = 0;
  int64_t revision_ = 1;
  int64_t compacted_revision_ = 0;
  std::deque<StoreEntry> history_;
  Signal changed_;
};

}  // namespace tidemark
