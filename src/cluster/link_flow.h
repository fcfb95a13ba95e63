#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "cluster/link_channel.h"

namespace tidemark::cluster {

// Recycles the memory of bytes in flight, since faulting in new pages is slower than the link. Not thread-safe.
class BlockPool {
 public:
  static constexpr size_t kBlockBytes = 256 << 10;
  using Block = std::unique_ptr<std::array<char, kBlockBytes>>;

  Block acquire_block();
  void release_block(Block block);

 private:
  std::vector<Block> free_blocks_;
};

// A non-blocking socket and its readiness, as reported by edge-triggered epoll.
struct LinkSocket {
  int descriptor = -1;
  bool is_readable = false;
  bool is_writable = false;
  bool has_hung_up = false;
};

// Carries one direction of one TCP connection through a LinkChannel. It reads only while the destination accepts what
// has arrived, so it holds at most the bandwidth-delay product, and the sender sees backpressure. Not thread-safe.
class LinkFlow {
 public:
  LinkFlow(LinkSocket& source, LinkSocket& destination, LinkChannel& channel, BlockPool& pool);

  // Does what is due at `now`. Returns the time of the next action that does not wait for a socket event.
  LinkClock::time_point advance_flow(LinkClock::time_point now);

  // Lets the flow transmit at once, after a change of the bandwidth.
  void reset_turn() { next_turn_ = {}; }

  // The source's end of stream was delivered, or the destination is gone.
  bool is_finished() const { return is_finished_; }

 private:
  // The bytes before the stream offset `end_offset` may be delivered from `time` on.
  struct Arrival {
    uint64_t end_offset;
    LinkClock::time_point time;
  };

  bool can_receive() const;
  void receive_quantum(LinkClock::time_point now);
  void deliver_arrived_bytes(LinkClock::time_point now);

  LinkSocket& source_;
  LinkSocket& destination_;
  LinkChannel& channel_;
  BlockPool& pool_;
  std::deque<BlockPool::Block> blocks_;  // Hold the stream from delivered_offset_ to received_offset_.
  std::deque<Arrival> arrivals_;
  uint64_t received_offset_ = 0;
  uint64_t arrived_offset_ = 0;
  uint64_t delivered_offset_ = 0;
  LinkClock::time_point next_turn_;
  bool has_source_ended_ = false;
  bool is_finished_ = false;
};

}  // namespace tidemark::cluster
