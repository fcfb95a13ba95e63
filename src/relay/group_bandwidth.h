// Enforces one group's bandwidth limit for all relays together. Use it on the runtime's thread only.
#pragma once

#include "control/appliance_context.h"
#include "protocol/group.pb.h"
#include "relay/bandwidth_limiter.h"
#include "relay/relay.pb.h"

namespace tidemark {

// Every relay has an instance for each group, and reserves its transfers at that of the group's source coordinator. So
// the limit does not depend on how the hosts spread their requests. While the coordinator does not answer, a relay
// enforces an equal share of the limit by itself. A group without a limit causes no request.
//
// The two directions of a paired group share the limit. The active one reports its usage, and the standby one gets the
// remainder.
class GroupBandwidth {
 public:
  // `get_bytes_per_second` returns the group's current limit, or 0 for none.
  GroupBandwidth(ApplianceContext& context, const pb::GroupSpec& spec,
                 const std::function<uint64_t()>& get_bytes_per_second);

  // Waits until the limit admits `bytes`. Returns the bytes that it has reserved, which is 0 without a limit.
  Task<uint64_t> reserve_bytes(pb::LinkDirection direction, uint64_t bytes, TrafficClass traffic_class);
  // Accounts for a transfer whose size differs from its reservation. It does not wait.
  void correct_usage(pb::LinkDirection direction, uint64_t reserved_bytes, uint64_t used_bytes,
                     TrafficClass traffic_class);

  // These two serve the other relays.
  Task<Status> serve_reservation(pb::ReserveBandwidth request, CallContext& call);
  void serve_correction(const pb::CorrectBandwidthUsage& request);
  // Serves the relays of the other direction.
  void charge_paired_usage(const pb::ChargePairedUsage& request);

 private:
  struct LimiterPair {
    LimiterPair(Runtime& runtime, const std::function<uint64_t()>& get_bytes_per_second)
        : to_copies(runtime, get_bytes_per_second), to_hosts(runtime, get_bytes_per_second) {}

    Task<Status> admit_transfer(pb::ReserveBandwidth request);
    void apply_correction(const pb::CorrectBandwidthUsage& request);
    BandwidthLimiter& get_limiter(pb::LinkDirection direction) {
      return direction == pb::LINK_DIRECTION_TO_HOSTS ? to_hosts : to_copies;
    }

    BandwidthLimiter to_copies;
    BandwidthLimiter to_hosts;
  };

  // Returns an empty name if there is no coordinator, or it has just failed a request.
  std::string find_responsive_coordinator() const;
  uint64_t get_equal_share() const;
  Versioned<pb::GroupSpec> get_spec() const;
  Task<uint64_t> wait_for_reservation(pb::ReserveBandwidth request);
  void record_paired_usage(pb::LinkDirection direction, int64_t bytes);
  Task<> send_paired_usage();
  Task<> send_correction(std::string coordinator, pb::CorrectBandwidthUsage request);

  ApplianceContext& context_;
  std::string group_name_;
  uint64_t group_id_;
  std::function<uint64_t()> get_bytes_per_second_;
  LimiterPair group_limiters_;
  LimiterPair fallback_limiters_;
  std::string failed_coordinator_;
  MonotonicTime retry_time_;
  std::optional<pb::ChargePairedUsage> unsent_usage_;
  TaskScope corrections_;
};

}  // namespace tidemark
