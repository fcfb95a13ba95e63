#include "recovery/storage/trim_backlog.h"

#include <cmath>

namespace tidemark {
namespace {

// The time constant of the rate of trimming. It exceeds most pauses for a merge, so appends continue during those.
constexpr Duration kTrimRateWindow = 5s;
// At three quarters of the allowance, appends would use the rest in this time.
constexpr Duration kAllowanceFillTime = 1s;
constexpr double kMaximumBytesPerSecond = 1e12;

}  // namespace

void TrimBacklog::record_sample(MonotonicTime now, const Sample& sample) {
  sample_ = sample;
  if (sample.bytes <= get_allowance_bytes() / 2) peak_retained_bytes_ = 0;
  peak_retained_bytes_ = std::max(peak_retained_bytes_, sample.retained_bytes);
  // So appends beyond the allowance only refill a part of what has been trimmed there.
  if (get_net_bytes() <= get_allowance_bytes()) trimming_bytes_per_second_ = 0;
  progress_time_ = sample.bytes == 0 ? std::nullopt : std::optional(progress_time_.value_or(now));
  excess_time_ = get_excess_bytes() == 0 ? std::nullopt : std::optional(excess_time_.value_or(now));
}

void TrimBacklog::record_progress(MonotonicTime now, uint64_t trimmed_bytes) {
  if (progress_time_) progress_time_ = now;
  trimming_bytes_per_second_ =
      get_trimming_bytes_per_second(now) + static_cast<double>(trimmed_bytes) / to_seconds(kTrimRateWindow);
  trim_time_ = now;
}

uint64_t TrimBacklog::get_net_bytes() const {
  return sample_.bytes - std::min(sample_.bytes, peak_retained_bytes_ - sample_.retained_bytes);
}

double TrimBacklog::get_trimming_bytes_per_second(MonotonicTime now) const {
  if (trimming_bytes_per_second_ == 0) return 0;
  return trimming_bytes_per_second_ * std::exp(-to_seconds(now - trim_time_) / to_seconds(kTrimRateWindow));
}

std::optional<uint64_t> TrimBacklog::get_append_bytes_per_second(MonotonicTime now) const {
  const uint64_t allowance_bytes = get_allowance_bytes();
  const uint64_t net_bytes = get_net_bytes();
  if (net_bytes <= allowance_bytes / 2 || sample_.is_failing || is_stalled(now)) return std::nullopt;
  const auto unused_bytes = static_cast<double>(allowance_bytes - std::min(allowance_bytes, net_bytes));
  const uint64_t threshold_bytes = allowance_bytes / 2;
  const auto excess_bytes = static_cast<double>(net_bytes - threshold_bytes);
  // The first term lets appends continue while an oversized backlog shrinks, as after a lowering of journal_size.
  const double bytes_per_second = get_trimming_bytes_per_second(now) / 2 +
                                  unused_bytes * (unused_bytes / excess_bytes) / to_seconds(kAllowanceFillTime);
  return static_cast<uint64_t>(std::min(bytes_per_second, kMaximumBytesPerSecond));
}

}  // namespace tidemark
