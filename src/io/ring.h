// Submits a thread's socket and file operations through io_uring, with one system call per event loop iteration.
#pragma once

#include <liburing.h>

#include <functional>

#include "base/synchronization.h"

namespace tidemark {

class EventLoop;

// A File that the ring can write.
class RingFile {
 public:
  virtual ~RingFile() = default;
  virtual int get_descriptor() const = 0;
};

// Names the loop that reaps the calling thread's completions.
void set_ring_loop(EventLoop& loop);

// Abandons the calling thread's ring if `loop` reaps it.
void clear_ring_loop(const EventLoop& loop);

// Returns the operation's result, or a negated errno. Cancellation blocks until the kernel has released the buffers.
Task<int> run_ring_operation(std::function<void(io_uring_sqe*)> prepare);

}  // namespace tidemark
