// Paces one group's batches at one relay. Use it on the runtime's thread only.
#pragma once

#include <functional>

#include "io/runtime.h"

namespace tidemark {

// Admits batches in the order of their arrival. A new limit also applies to the batches that are waiting, and a
// cancelled batch consumes no bandwidth.
class BandwidthLimiter {
 public:
  // `get_bytes_per_second` returns the current limit, or 0 for none.
  BandwidthLimiter(Runtime& runtime, std::function<uint64_t()> get_bytes_per_second)
      : runtime_(runtime), get_bytes_per_second_(std::move(get_bytes_per_second)) {}

  Task<> wait_for_admission(uint64_t batch_bytes);

 private:
  // When the last admitted batch has been transmitted at the current limit.
  MonotonicTime get_idle_time() const;

  Runtime& runtime_;
  std::function<uint64_t()> get_bytes_per_second_;
  Semaphore mutex_;
  MonotonicTime last_admission_time_;
  uint64_t last_batch_bytes_ = 0;
};

}  // namespace tidemark
