#include "coordinator/placement/backlog_detector.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace tidemark::coordinator {
namespace {

// A change of placement would take about as long to help.
constexpr Duration kAcceptedCatchUpDuration = 20s;

}  // namespace

bool BacklogDetector::add_sample(Sample sample) {
  const std::optional<Sample> previous = std::exchange(last_sample_, sample);
  throughput_ = {};
  if (!previous || sample.committed_bytes <= previous->committed_bytes) return false;
  const Duration interval = sample.time - previous->time;
  const auto committed_bytes = static_cast<double>(sample.committed_bytes - previous->committed_bytes);
  const auto buffered_bytes = static_cast<double>(sample.buffered_bytes);
  const double growth_bytes = buffered_bytes - static_cast<double>(previous->buffered_bytes);
  throughput_ = {committed_bytes / to_seconds(interval), (committed_bytes + growth_bytes) / to_seconds(interval)};
  if (buffered_bytes <= std::max<double>(throughput_.committed, kMebibyte)) return false;
  if (!sample.credit_wait || !previous->credit_wait) return growth_bytes > 0 && growth_bytes < committed_bytes;
  return *sample.credit_wait - *previous->credit_wait > interval / 2 &&
         buffered_bytes + growth_bytes / to_seconds(interval) * to_seconds(kAcceptedCatchUpDuration) > 0;
}

}  // namespace tidemark::coordinator
