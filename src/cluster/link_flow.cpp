#include "cluster/link_flow.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

namespace tidemark::cluster {
namespace {

constexpr size_t kBlockBytes = BlockPool::kBlockBytes;
constexpr size_t kMaximumFreeBlockCount = 512;
constexpr uint64_t kMaximumUndeliveredBytes = 1 << 20;
constexpr uint64_t kMaximumFlowBytes = 256 << 20;

}  // namespace

BlockPool::Block BlockPool::acquire_block() {
  if (free_blocks_.empty()) return std::make_unique_for_overwrite<Block::element_type>();
  Block block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  return block;
}

void BlockPool::release_block(Block block) {
  if (free_blocks_.size() < kMaximumFreeBlockCount) free_blocks_.push_back(std::move(block));
}

LinkFlow::LinkFlow(LinkSocket& source, LinkSocket& destination, LinkChannel& channel, BlockPool& pool)
    : source_(source), destination_(destination), channel_(channel), pool_(pool) {}

LinkClock::time_point LinkFlow::advance_flow(LinkClock::time_point now) {
  if (!is_finished_) deliver_arrived_bytes(now);
  if (is_finished_) return LinkClock::time_point::max();
  if (can_receive() && now >= next_turn_) receive_quantum(now);
  const auto next_arrival = arrivals_.empty() ? LinkClock::time_point::max() : arrivals_.front().time;
  return can_receive() ? std::min(next_arrival, next_turn_) : next_arrival;
}

bool LinkFlow::can_receive() const {
  return source_.is_readable && !has_source_ended_ && arrived_offset_ - delivered_offset_ < kMaximumUndeliveredBytes &&
         received_offset_ - delivered_offset_ < kMaximumFlowBytes;
}

void LinkFlow::receive_quantum(LinkClock::time_point now) {
  const size_t position = received_offset_ % kBlockBytes;
  if (received_offset_ / kBlockBytes - delivered_offset_ / kBlockBytes == blocks_.size()) {
    blocks_.push_back(pool_.acquire_block());
  }
  const size_t capacity = std::min(channel_.get_quantum_bytes(), kBlockBytes - position);
  const ssize_t result = recv(source_.descriptor, blocks_.back()->data() + position, capacity, 0);
  if (result < 0 && errno == EAGAIN) {
    source_.is_readable = false;
    return;
  }
  // A reset or a refused connection travels like the end of the stream.
  has_source_ended_ = result <= 0;
  const size_t byte_count = has_source_ended_ ? 0 : result;
  // A short read emptied the socket, but an end of stream behind it raises no further event.
  source_.is_readable = byte_count == capacity || source_.has_hung_up;
  received_offset_ += byte_count;
  const LinkChannel::Transmission transmission = channel_.transmit_bytes(byte_count, now);
  next_turn_ = transmission.next_turn;
  arrivals_.push_back({received_offset_, transmission.arrival});
}

void LinkFlow::deliver_arrived_bytes(LinkClock::time_point now) {
  for (; !arrivals_.empty() && arrivals_.front().time <= now; arrivals_.pop_front()) {
    arrived_offset_ = arrivals_.front().end_offset;
  }
  while (destination_.is_writable && delivered_offset_ < arrived_offset_) {
    const size_t position = delivered_offset_ % kBlockBytes;
    const size_t length = std::min(arrived_offset_ - delivered_offset_, kBlockBytes - position);
    const ssize_t result = send(destination_.descriptor, blocks_.front()->data() + position, length, MSG_NOSIGNAL);
    if (result < 0) {
      destination_.is_writable = false;
      is_finished_ = errno != EAGAIN;
      return;
    }
    delivered_offset_ += result;
    if (delivered_offset_ % kBlockBytes == 0 || delivered_offset_ == received_offset_) {
      pool_.release_block(std::move(blocks_.front()));
      blocks_.pop_front();
    }
  }
  if (has_source_ended_ && arrivals_.empty() && delivered_offset_ == received_offset_) {
    shutdown(destination_.descriptor, SHUT_WR);
    is_finished_ = true;
  }
}

}  // namespace tidemark::cluster
