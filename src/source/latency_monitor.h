// Gives up this appliance's sequencers when hosts reach it much more slowly than its peers, or it stalls repeatedly.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// A host's report of slow grants makes several hosts of its group compare round trips, and after a stall also stalls.
// If most of them find this appliance slow for longer than a transient load can explain, it sets
// pb::ApplianceRecord::slow_reason for a few minutes, and the election moves its groups to appliances without one. They
// do not move back. journal/slow-sequencer.md has the reasons.
class LatencyMonitor {
 public:
  explicit LatencyMonitor(ApplianceContext& context);

  void handle_slow_grants(const SourceGroupState& state, const std::string& reporting_host, bool has_stalled);

 private:
  struct Comparison {
    std::string group;
    std::vector<std::shared_ptr<RpcConnection>> hosts;
    MonotonicTime start_time;
    MonotonicTime confirmation_time;        // A slow verdict before it only repeats the comparison.
    MonotonicTime stall_confirmation_time;  // Replaces that if every such verdict shows a stall.
  };

  // Returns the fastest other appliances. With `allows_slow_peer`, one that is marked as slow if there is no other.
  std::vector<pb::ApplianceRecord> select_peers(bool allows_slow_peer) const;
  // `Request` is pb::CompareLatency or pb::CountStalls.
  template <typename Request>
  Task<> compare_with_peers(Comparison comparison, Request request, Duration timeout);
  Task<> expire_slow_reason();
  Task<Status> commit_slow_reason(std::string appliance, std::string reason);
  Versioned<pb::ApplianceRecord> get_own_record() const;

  ApplianceContext& context_;
  MonotonicTime last_stall_time_ = MonotonicTime::min();
  TaskScope round_trip_comparison_;
  TaskScope stall_comparison_;
  TaskScope tasks_;
};

// One sentence for each appliance of the site that is marked as slow.
std::vector<std::string> list_slow_appliance_warnings(const Membership& membership);

}  // namespace tidemark
