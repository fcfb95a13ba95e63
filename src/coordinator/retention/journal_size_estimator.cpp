#include "coordinator/retention/journal_size_estimator.h"

#include <algorithm>

namespace tidemark::coordinator {
namespace {

constexpr int kSamplesPerRetention = 64;
constexpr Duration kMinimumObservation = 1s;
// Exceeds the log's bytes per written byte of incompressible data.
constexpr double kMaximumStoredShare = 1.05;

}  // namespace

void JournalSizeEstimator::add_sample(const Sample& sample, Duration retention) {
  if (!samples_.empty() && sample.resync_bytes != last_sample_.resync_bytes) last_resync_gsn_ = sample.newest_gsn;
  // The counter decreases when a stream is removed or loses history.
  if (sample.written_bytes < last_sample_.written_bytes) samples_.clear();
  last_sample_ = sample;
  if (samples_.empty() || sample.time - samples_.back().time >= retention / kSamplesPerRetention) {
    samples_.push_back(sample);
  }
  while (samples_.size() > 1 && sample.time - samples_[1].time >= retention) samples_.pop_front();
}

std::optional<uint64_t> JournalSizeEstimator::estimate_size(const RetainedLog& log, Duration retention) const {
  if (samples_.empty() || log.duration <= 0us) return std::nullopt;
  double bytes_per_second = static_cast<double>(log.bytes) / to_seconds(log.duration);
  if (log.starts_in_gap || last_resync_gsn_ >= log.trim_gsn) {
    const Duration observation = last_sample_.time - samples_.front().time;
    if (observation < kMinimumObservation) return std::nullopt;
    const auto written_bytes = static_cast<double>(last_sample_.written_bytes - samples_.front().written_bytes);
    bytes_per_second = std::min(bytes_per_second, kMaximumStoredShare * written_bytes / to_seconds(observation));
  }
  return static_cast<uint64_t>(std::min(bytes_per_second * to_seconds(retention), 0x1p63));
}

}  // namespace tidemark::coordinator
