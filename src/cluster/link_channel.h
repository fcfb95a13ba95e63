// The model of the shaped link: its settings, and the bandwidth and delay of one direction.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <mutex>

namespace tidemark::cluster {

using LinkClock = std::chrono::steady_clock;

struct LinkSettings {
  bool is_up = true;
  std::chrono::nanoseconds round_trip{};
  uint64_t bytes_per_second = 1;
};

// One direction of the link, shared by all connections. Thread-safe.
//
// A connection transmits at most one quantum at a time and then waits for its turn, so the queue holds about one
// quantum per busy connection, the connections get equal shares, and a small message waits for at most one round.
class LinkChannel {
 public:
  struct Transmission {
    LinkClock::time_point next_turn;  // When this connection may transmit again.
    LinkClock::time_point arrival;
  };

  // Also forgets the transmissions that are queued at the old bandwidth.
  void apply_settings(const LinkSettings& settings);

  size_t get_quantum_bytes() const;
  Transmission transmit_bytes(size_t byte_count, LinkClock::time_point now);
  uint64_t get_transmitted_bytes() const;

 private:
  mutable std::mutex mutex_;
  LinkSettings settings_;
  LinkClock::time_point busy_until_;
  uint64_t transmitted_bytes_ = 0;
};

}  // namespace tidemark::cluster
