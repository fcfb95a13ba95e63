// Divides large requests among several connections to one node. It does no I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace tidemark {

// The smoothed time that requests spend on one path, without their time at the destination.
class TransitTime {
 public:
  explicit TransitTime(Duration initial_time = {}) : smoothed_time_(initial_time) {}

  void add_sample(Duration transit_time);
  // The path's share of the requests should be proportional to this: the inverse square of the time.
  double get_weight() const;

 private:
  Duration smoothed_time_;
};

// One connection is limited by its window, by a core for TLS, and by the one member of a bonded link that it hashes to.
// A light load stays on the first connection; a heavy one is divided by the connections' weights.
class ConnectionBalancer {
 public:
  explicit ConnectionBalancer(uint32_t connection_count) : connections_(connection_count) {}

  // Returns the index of the request's connection.
  uint32_t begin_request(uint64_t request_bytes);
  void end_request(uint32_t index, uint64_t request_bytes) { connections_[index].in_flight_bytes -= request_bytes; }
  void record_transit_time(uint32_t index, Duration time) { connections_[index].transit_time.add_sample(time); }
  bool is_first_connection_busy() const;

 private:
  struct Connection {
    uint64_t in_flight_bytes = 0;
    TransitTime transit_time{0us};
  };

  std::vector<Connection> connections_;
};

}  // namespace tidemark
