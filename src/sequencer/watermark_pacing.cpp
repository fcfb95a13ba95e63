#include "sequencer/watermark_pacing.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr int64_t kIdleBudgetDivisor = 60;
// The other groups of an appliance send up to 20 batches per stream and second, and may take a quarter of the rate.
constexpr int64_t kSharedBudgetDivisor = 4;
// No interval makes a group reach its lag limit.
constexpr int64_t kIntervalsPerLagLimit = 6;

Duration clamp_idle_interval(Duration interval) {
  return std::clamp(interval - interval % kMinimumIdleInterval, kMinimumIdleInterval, kMaximumIdleInterval);
}

}  // namespace

pb::WatermarkPacing to_proto(const WatermarkPacing& pacing) {
  pb::WatermarkPacing message;
  message.set_round_interval_us(pacing.round_interval.count());
  message.set_idle_interval_us(pacing.idle_interval.count());
  return message;
}

WatermarkPacing from_proto(const pb::WatermarkPacing& pacing) {
  return {std::clamp(Duration(pacing.round_interval_us()), kMinimumRoundInterval, kMinimumIdleInterval),
          clamp_idle_interval(Duration(pacing.idle_interval_us()))};
}

WatermarkPacing WatermarkBudget::compute_pacing(int64_t group_stream_count, Duration lag_limit) const {
  const auto compute_interval = [&](int64_t watermark_count) {
    return std::min(Duration(1s) * watermark_count / watermarks_per_second_, lag_limit / kIntervalsPerLagLimit);
  };
  WatermarkPacing pacing{.idle_interval =
                             clamp_idle_interval(compute_interval(total_stream_count_ * kIdleBudgetDivisor))};
  if (compute_interval((total_stream_count_ - group_stream_count) * kSharedBudgetDivisor) > kMinimumRoundInterval)
    pacing.round_interval = kSharedRoundInterval;
  for (const int divisor : {4, 2, 1}) {
    if (pacing.round_interval < compute_interval(group_stream_count))
      pacing.round_interval = kMinimumIdleInterval / divisor;
  }
  return pacing;
}

}  // namespace tidemark
