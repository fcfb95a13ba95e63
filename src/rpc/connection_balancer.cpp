#include "rpc/connection_balancer.h"

#include <algorithm>

#include "base/units.h"

namespace tidemark {
namespace {

// Shorter times differ only by noise.
constexpr Duration kMinimumTransitTime = 20ms;
// A slower path keeps a small share, which shows when it has recovered.
constexpr Duration kMaximumTransitTime = 1s;
// A connection with less in flight counts as idle.
constexpr uint64_t kBusyConnectionBytes = 256 * kKibibyte;

}  // namespace

void TransitTime::add_sample(Duration transit_time) {
  smoothed_time_ = (smoothed_time_ + std::min(transit_time, kMaximumTransitTime)) / 2;
}

double TransitTime::get_weight() const {
  const double seconds = to_seconds(std::max(smoothed_time_, kMinimumTransitTime));
  return 1 / (seconds * seconds);
}

uint32_t ConnectionBalancer::begin_request(uint64_t request_bytes) {
  const auto selected = std::ranges::min_element(connections_, {}, [](const Connection& connection) {
    if (connection.in_flight_bytes < kBusyConnectionBytes) return 0.0;
    return static_cast<double>(connection.in_flight_bytes) / connection.transit_time.get_weight();
  });
  selected->in_flight_bytes += request_bytes;
  return static_cast<uint32_t>(selected - connections_.begin());
}

bool ConnectionBalancer::is_first_connection_busy() const {
  return connections_.front().in_flight_bytes >= kBusyConnectionBytes;
}

}  // namespace tidemark
