#include "splitter/shipping/lag_tracker.h"

#include <algorithm>

namespace tidemark::splitter {
namespace {

constexpr Duration kResolution = 5ms;
constexpr size_t kMaximumSampleCount = 4096;

}  // namespace

void LagTracker::add_write(Gsn gsn, MonotonicTime time) {
  while (!samples_.empty() && samples_.back().time >= time) samples_.pop_back();
  if (!samples_.empty() && time < samples_.back().time + kResolution) {
    samples_.back().gsn = gsn;
    return;
  }
  if (samples_.size() == kMaximumSampleCount) {
    for (size_t index = 0; index < kMaximumSampleCount / 2; ++index) {
      samples_[index] = {samples_[2 * index + 1].gsn, samples_[2 * index].time};
    }
    samples_.resize(kMaximumSampleCount / 2);
  }
  samples_.push_back({gsn, time});
}

void LagTracker::note_offered_point(Gsn gsn) {
  offered_point_ = gsn;
  while (!samples_.empty() && samples_.front().gsn <= gsn) samples_.pop_front();
}

std::optional<MonotonicTime> LagTracker::get_oldest_write_time(Gsn gsn) const {
  const auto sample = std::ranges::upper_bound(samples_, gsn, {}, &Sample::gsn);
  if (sample == samples_.end()) return std::nullopt;
  return sample->time;
}

}  // namespace tidemark::splitter
