#include "coordinator/retention/overwrite_detector.h"

#include <algorithm>

namespace tidemark::coordinator {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr size_t kBaselineSampleCount = 32;
// An overwrite ends when the rate over this many samples is low, so that a stall does not end it.
constexpr size_t kEndSampleCount = 8;
constexpr double kStartRateFactor = 2;
constexpr double kEndRateFactor = 1.5;
constexpr Duration kMaximumPhasePause = 1min;

}  // namespace

double OverwriteDetector::measure_rate(const Sample& first, const Sample& last) {
  const uint64_t bytes = last.total_bytes - std::min(last.total_bytes, first.total_bytes);
  return bytes / to_seconds(std::max(last.elapsed_time - first.elapsed_time, kSampleInterval));
}

void OverwriteDetector::add_sample(Duration elapsed_time, const KeptPoint& latest, uint64_t total_bytes,
                                   uint64_t minimum_bytes) {
  minimum_bytes_ = std::max<uint64_t>(minimum_bytes, 1);
  const Sample current{elapsed_time, latest, total_bytes};
  if (samples_.empty()) {
    last_bulk_time_ = elapsed_time;
  } else {
    // A small journal can be trimmed past the start within one interval, so every call counts.
    detect_start(current);
    update_overwrites(current);
    if (elapsed_time - samples_.back().elapsed_time < kSampleInterval) return;
  }
  was_rate_high_ = std::exchange(is_rate_high_, false);
  samples_.push_back(current);
  if (samples_.size() > kBaselineSampleCount) samples_.pop_front();
}

void OverwriteDetector::extend_idle_time(Duration elapsed_time, const KeptPoint& latest, uint64_t total_bytes) {
  if (samples_.empty()) return;
  const Duration earliest_time = elapsed_time - static_cast<int64_t>(kBaselineSampleCount) * kSampleInterval;
  for (Duration time = std::max(samples_.back().elapsed_time + kSampleInterval, earliest_time); time <= elapsed_time;
       time += kSampleInterval) {
    add_sample(time, latest, total_bytes, minimum_bytes_);
  }
}

void OverwriteDetector::detect_start(const Sample& current) {
  const double baseline = measure_rate(samples_.front(), samples_.back());
  if (is_rate_high_ || measure_rate(samples_.back(), current) <= kStartRateFactor * baseline) return;
  is_rate_high_ = true;
  if (was_rate_high_) return;
  // The overwrite's first writes can be too few to show in the previous interval.
  const Sample& preceding = samples_[samples_.size() - std::min<size_t>(samples_.size(), 2)];
  overwrites_.push_back({preceding.latest, samples_.back(), baseline});
}

void OverwriteDetector::update_overwrites(const Sample& current) {
  const Sample& window_start = samples_[samples_.size() - std::min(samples_.size(), kEndSampleCount)];
  for (Overwrite& overwrite : overwrites_) {
    if (overwrite.has_ended) continue;
    const double excess_rate = measure_rate(overwrite.start, current) - overwrite.baseline_bytes_per_second;
    const Duration duration = std::max(current.elapsed_time - overwrite.start.elapsed_time, kSampleInterval);
    uint64_t& bytes = overwrite.preceding_point.overwrite_bytes;
    const bool was_bulk = bytes >= minimum_bytes_;
    bytes = std::max(bytes, static_cast<uint64_t>(std::max(excess_rate, 0.0) * to_seconds(duration)));
    overwrite.has_ended = window_start.elapsed_time >= overwrite.start.elapsed_time &&
                          measure_rate(window_start, current) <= kEndRateFactor * overwrite.baseline_bytes_per_second;
    if (bytes < minimum_bytes_) continue;
    if (!was_bulk) assign_phase(overwrite);
    if (overwrite.has_ended) last_bulk_time_ = std::max(last_bulk_time_, window_start.elapsed_time);
  }
  std::erase_if(overwrites_, [&](const Overwrite& overwrite) {
    return overwrite.has_ended && overwrite.preceding_point.overwrite_bytes < minimum_bytes_;
  });
}

void OverwriteDetector::assign_phase(Overwrite& overwrite) {
  const Duration pause = overwrite.start.elapsed_time - last_bulk_time_;
  if (pause < Duration::zero()) return;  // A gradual increase that encloses the newest one.
  overwrite.preceding_point.continues_overwrite = pause < maximum_phase_pause_;
  if (!overwrite.preceding_point.continues_overwrite) maximum_phase_pause_ = std::min(pause / 2, kMaximumPhasePause);
  last_bulk_time_ = overwrite.start.elapsed_time;
}

std::vector<KeptPoint> OverwriteDetector::list_points() const {
  std::vector<KeptPoint> points;
  for (const Overwrite& overwrite : overwrites_) {
    if (overwrite.is_point_trimmed) continue;
    if (overwrite.preceding_point.overwrite_bytes >= minimum_bytes_) points.push_back(overwrite.preceding_point);
  }
  return points;
}

void OverwriteDetector::confirm_overwrites_below(Gsn target) {
  for (Overwrite& overwrite : overwrites_) {
    uint64_t& bytes = overwrite.preceding_point.overwrite_bytes;
    if (bytes >= minimum_bytes_ || overwrite.start.latest.point.gsn >= target) continue;
    bytes = minimum_bytes_;
    assign_phase(overwrite);
  }
}

void OverwriteDetector::forget_points_below(Gsn gsn) {
  for (Overwrite& overwrite : overwrites_) overwrite.is_point_trimmed |= overwrite.preceding_point.point.gsn < gsn;
  // An unfinished overwrite stays, because the next pause begins at its end. One that outlasts both the journal and
  // kMaximumPhasePause may be a steady load, and a later overwrite must not count as a phase of that.
  std::erase_if(overwrites_, [this](const Overwrite& overwrite) {
    return overwrite.is_point_trimmed &&
           (overwrite.has_ended || samples_.back().elapsed_time - overwrite.start.elapsed_time > kMaximumPhasePause);
  });
}

}  // namespace tidemark::coordinator
