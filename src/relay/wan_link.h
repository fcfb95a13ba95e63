// Schedules batches onto the connections from one relay to one recovery appliance.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "control/router.h"

namespace tidemark {

// Each connection has a window of undelivered bytes that shrinks when delivery slows down. A congested link therefore
// queues batches here, where groups take turns, and not in socket buffers. The window is released on delivery, not on
// commit: a commit can wait for an earlier batch that is queued at another relay.
class WanLink {
 public:
  WanLink(Runtime& runtime, Router& router, std::string appliance, uint32_t connection_count);

  // Sends an AppendBatch request. A synchronous group's batch skips the queue and has connections of its own.
  Task<Result<IncomingMessage>> send_batch(uint64_t group_id, bool is_synchronous, OutgoingMessage request);

 private:
  struct Connection {
    uint64_t window_bytes;
    uint64_t undelivered_bytes = 0;
  };
  struct QueuedBatch {
    uint64_t bytes = 0;
    std::optional<uint32_t> connection_index;
    Signal admitted;
  };

  RpcCaller& get_route(uint32_t connection_index, ChannelClass channel_class);
  Task<> open_connection(uint32_t connection_index);
  Task<uint32_t> wait_for_admission(uint64_t group_id, uint64_t bytes);
  Task<Result<IncomingMessage>> call_append(uint32_t connection_index, OutgoingMessage request);
  Task<Result<IncomingMessage>> send_synchronous_batch(OutgoingMessage request);
  void release_window(uint32_t connection_index, uint64_t bytes);
  void admit_batches();
  void record_delay(Duration delay);
  Task<> measure_delivery(uint32_t connection_index, uint64_t bytes);
  void adjust_window(Connection& connection, uint64_t bytes, Duration delay);

  Runtime& runtime_;
  Router& router_;
  std::string appliance_;
  std::vector<Connection> connections_;
  bool has_opened_connections_ = false;
  std::vector<uint64_t> synchronous_bytes_;  // In flight on each connection for synchronous batches.
  // Start-time fair queueing: the key is the group's virtual time in bytes.
  std::multimap<uint64_t, QueuedBatch*> queue_;
  std::map<uint64_t, uint64_t> group_virtual_times_;
  uint64_t virtual_time_ = 0;
  std::array<Duration, 2> minimum_delays_{Duration::max(), Duration::max()};  // The current period first.
  MonotonicTime period_start_time_;
  TaskScope tasks_;
};

}  // namespace tidemark
