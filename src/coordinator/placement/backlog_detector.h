// Recognizes a stream whose backlog is due to the speed of its copies. It does no I/O.
#pragma once

#include <optional>

#include "base/time.h"
#include "coordinator/placement/capacity_meter.h"

namespace tidemark::coordinator {

class BacklogDetector {
 public:
  struct Sample {
    uint64_t committed_bytes = 0;  // A counter.
    uint64_t buffered_bytes = 0;   // At the host, including its dirty blocks.
    MonotonicTime time;
    // A counter. It is absent for a host of release 0.6.0, and during a resync, which takes any credit.
    std::optional<Duration> credit_wait;
  };

  // Returns whether the stream commits, and has a backlog of over a second that will not end soon. With `credit_wait`,
  // the stream must have lacked credit for most of the time. Without, the backlog must grow by less than the commits:
  // a stream that commits less than half of its writes may have an outage instead.
  bool add_sample(Sample sample);
  // Between the last two samples.
  Throughput get_throughput() const { return throughput_; }

 private:
  Throughput throughput_;
  std::optional<Sample> last_sample_;
};

}  // namespace tidemark::coordinator
