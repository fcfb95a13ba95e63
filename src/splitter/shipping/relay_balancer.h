// Divides one stream's batches among the relays by their speed. It does no I/O.
#pragma once

#include <map>

#include "rpc/connection_balancer.h"
#include "splitter/shipping/relay_pool.h"

namespace tidemark::splitter {

// It uses the preferred relays up to the second one that is not slow, and at most four, so that a host needs few
// connections.
//
// Batches commit in order, so equal shares would limit a stream to its slowest relay times their number. This is a
// smooth weighted round robin.
class RelayBalancer {
 public:
  RelayBalancer(RelayPool& relays, Duration initial_transit_time)
      : relays_(relays),
        initial_transit_time_(initial_transit_time),
        maximum_weight_(TransitTime(initial_transit_time).get_weight()) {}

  // Avoids suspected relays and `avoided`, unless there is no other.
  // With `is_latency_critical`, it mostly skips those that are slower than another.
  RelayClient& select_relay(const RelayClient* avoided, bool is_latency_critical = false);
  // `transit_time` is a batch's latency without its time in the primary, where it waits for other relays' batches.
  void record_transit_time(const RelayClient& relay, Duration transit_time);

 private:
  struct Path {
    TransitTime transit_time;
    double deficit_batch_count = 0;
  };

  std::vector<RelayClient*> list_candidates(const RelayClient* avoided);
  Path& get_path(const RelayClient& relay);

  RelayPool& relays_;
  Duration initial_transit_time_;
  double maximum_weight_;  // That any relay has had.
  uint64_t latency_critical_count_ = 0;
  std::map<const RelayClient*, Path> paths_;
};

}  // namespace tidemark::splitter
