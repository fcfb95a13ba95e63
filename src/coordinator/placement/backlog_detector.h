// Recognizes a stream whose copies commit steadily, but more slowly than its host writes. It does no I/O.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "base/units.h"

namespace tidemark::coordinator {

class BacklogDetector {
 public:
  struct Sample {
    uint64_t committed_bytes = 0;  // A counter.
    uint64_t buffered_bytes = 0;   // At the host, including its dirty blocks.
    MonotonicTime time;
  };

  // Returns whether the backlog has grown since the previous sample, and takes over a second to commit. A stream that
  // commits less than half of its writes has an outage instead, which another primary would not end.
  bool add_sample(Sample sample) {
    const std::optional<Sample> previous = std::exchange(last_sample_, sample);
    if (!previous || sample.committed_bytes <= previous->committed_bytes ||
        sample.buffered_bytes <= std::max(previous->buffered_bytes, kMebibyte)) {
      return false;
    }
    const uint64_t committed_bytes = sample.committed_bytes - previous->committed_bytes;
    const double bytes_per_second = static_cast<double>(committed_bytes) / to_seconds(sample.time - previous->time);
    return static_cast<double>(sample.buffered_bytes) > bytes_per_second &&
           sample.buffered_bytes - previous->buffered_bytes < committed_bytes;
  }

 private:
  std::optional<Sample> last_sample_;
};

}  // namespace tidemark::coordinator
