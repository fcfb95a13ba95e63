#include "cluster/link_channel.h"

#include <algorithm>

namespace tidemark::cluster {
namespace {

constexpr uint64_t kMinimumQuantumBytes = 1500;
constexpr uint64_t kMaximumQuantumBytes = 256 << 10;
constexpr uint64_t kQuantaPerSecond = 1000;

// A turn starts this long before the link becomes idle, so that scheduling delays cost no bandwidth.
constexpr auto kTurnLookahead = std::chrono::milliseconds(4);

// Arrivals are rounded up to this unit, so that neighbouring ones share a wake-up.
using ArrivalUnit = std::chrono::duration<int64_t, std::ratio<1, 10'000>>;

}  // namespace

void LinkChannel::apply_settings(const LinkSettings& settings) {
  const std::lock_guard lock(mutex_);
  settings_ = settings;
  busy_until_ = {};
}

size_t LinkChannel::get_quantum_bytes() const {
  const std::lock_guard lock(mutex_);
  return std::clamp(settings_.bytes_per_second / kQuantaPerSecond, kMinimumQuantumBytes, kMaximumQuantumBytes);
}

LinkChannel::Transmission LinkChannel::transmit_bytes(size_t byte_count, LinkClock::time_point now) {
  const std::lock_guard lock(mutex_);
  transmitted_bytes_ += byte_count;
  busy_until_ =
      std::max(busy_until_, now) + std::chrono::nanoseconds(byte_count * std::nano::den / settings_.bytes_per_second);
  return {.next_turn = busy_until_ - kTurnLookahead,
          .arrival = std::chrono::ceil<ArrivalUnit>(busy_until_ + settings_.round_trip / 2)};
}

uint64_t LinkChannel::get_transmitted_bytes() const {
  const std::lock_guard lock(mutex_);
  return transmitted_bytes_;
}

}  // namespace tidemark::cluster
