// Receives a busy socket's bytes on a thread of its own, so that the event loop does not spend its time copying them.
// The thread also sends short replies, and so pays for waking the peer.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/buffer.h"
#include "base/synchronization.h"
#include "base/time.h"
#include "io/execution/polling_budget.h"
#include "io/execution/runtime.h"
#include "io/files/file_descriptor.h"

namespace tidemark {

class EventLoop;

// The bytes [begin, end) of `chunk`. The next bytes of the stream either begin at `end` in the same chunk, or are in a
// new one. The reader never returns to a chunk, so the consumer may write to its unused end once the reader has moved
// on or ended.
struct ReceivedBytes {
  bool is_empty() const { return begin == end; }

  Buffer chunk;
  size_t begin = 0;
  size_t end = 0;
};

// Use it on the thread of `loop`. Nothing else may read the socket until take_bytes has returned an empty result.
// Destruction discards the bytes that were not taken.
class SocketReader {
 public:
  // The thread ends after a `period` with fewer than `minimum_bytes`, at the end of the stream, and on an error.
  struct Threshold {
    Duration period{};
    uint64_t minimum_bytes = 0;
  };

  // `descriptor` is non-blocking and must stay open. Returns nullptr if the process can have no further thread or
  // descriptor. A reader queues at most 4 MiB.
  static std::unique_ptr<SocketReader> start(EventLoop& loop, int descriptor, Threshold threshold);
  ~SocketReader();

  // Returns the next bytes, or none if the thread has ended and all its bytes were taken. It always waits for the event
  // loop first, so that a busy peer cannot starve the others.
  Task<ReceivedBytes> take_bytes();
  // Sends what the socket accepts without waiting, and returns that byte count, which is 0 after an error or the end of
  // the thread. One call may be pending, and it may outlive this object.
  Task<size_t> try_send(Buffer bytes);

 private:
  using Clock = std::chrono::steady_clock;

  SocketReader(EventLoop& loop, int descriptor, Threshold threshold, FileDescriptor wake_event);

  void run_thread();
  // Returns the byte count, which is 0 if no data arrived before `deadline`, or nullopt if the thread must end.
  std::optional<size_t> receive_bytes(MutableByteSpan destination, Clock::time_point deadline);
  // Waits while the queue is full. Returns false if the thread must end.
  bool queue_bytes(const ReceivedBytes& bytes);
  void wake_consumer();
  void send_pending_bytes();

  EventLoop& loop_;
  const int descriptor_;
  const Threshold threshold_;
  const FileDescriptor wake_event_;
  PollingBudget polling_budget_ = create_handoff_polling_budget();      // Used by the thread only.
  const std::shared_ptr<Signal> changed_ = std::make_shared<Signal>();  // Posted callbacks can outlive this object.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable queue_shrunk_;
  std::deque<ReceivedBytes> queue_;  // At most one element per chunk.
  Callback pending_send_;
  std::atomic<bool> has_pending_send_ = false;  // Also read without the mutex.
  bool is_sleeping_ = false;                    // In poll.
  bool is_consumer_waiting_ = false;
  bool is_stopping_ = false;
  bool has_ended_ = false;
  std::thread thread_;
};

}  // namespace tidemark
