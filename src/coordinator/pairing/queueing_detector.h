// Detects that the active direction's batches queue, so that the standby hosts yield to them. It does no I/O.
#pragma once

#include <array>

#include "base/time.h"

namespace tidemark::coordinator {

// The queueing delay is the age of the latest point's label above its recent minimum, which removes the link's latency
// and the offset between the sites' clocks.
class QueueingDetector {
 public:
  // `lag` is the hosts' own measure. It is zero for an idle group, whose points advance only twice a second.
  void record_sample(MonotonicTime now, Duration label_age, Duration lag);
  bool is_queueing(MonotonicTime now) const { return now < queueing_end_time_; }

 private:
  std::array<Duration, 2> minimum_ages_{Duration::max(), Duration::max()};  // Of this period and the previous one.
  MonotonicTime period_end_time_ = MonotonicTime::min();
  MonotonicTime queueing_end_time_ = MonotonicTime::min();
};

}  // namespace tidemark::coordinator
