#include "recovery/storage/trim_backlog.h"

#include "base/saturating.h"

namespace tidemark {
namespace {

constexpr Duration kMaximumStepSlack = 4s;
// At three quarters of the allowance, appends would use the rest in this time.
constexpr Duration kAllowanceFillTime = 1s;
constexpr double kMaximumBytesPerSecond = 1e12;

}  // namespace

void TrimBacklog::record_sample(MonotonicTime now, const Sample& sample) {
  sample_ = sample;
  if (sample.bytes <= get_allowance_bytes() / 2 || sample.missing_bytes != 0) peak_retained_bytes_ = 0;
  peak_retained_bytes_ = std::max(peak_retained_bytes_, sample.retained_bytes);
  // So appends beyond the allowance only refill a part of what has been trimmed there.
  if (get_net_bytes() <= get_allowance_bytes()) excess_trimmed_bytes_.clear();
  progress_time_ = sample.bytes == 0 ? std::nullopt : std::optional(progress_time_.value_or(now));
  excess_time_ = get_excess_bytes() == 0 ? std::nullopt : std::optional(excess_time_.value_or(now));
}

void TrimBacklog::record_progress(MonotonicTime now, uint64_t trimmed_bytes) {
  if (progress_time_) progress_time_ = now;
  excess_trimmed_bytes_.add_value(now, static_cast<double>(trimmed_bytes));
}

Duration TrimBacklog::get_step_slack() const {
  const auto unused_bytes = static_cast<double>(subtract_saturating(sample_.normal_bytes, sample_.bytes));
  return std::chrono::duration_cast<Duration>(kMaximumStepSlack * unused_bytes /
                                              (static_cast<double>(sample_.normal_bytes) + 1));
}

uint64_t TrimBacklog::get_net_bytes() const {
  return sample_.bytes - std::min(sample_.bytes, peak_retained_bytes_ - sample_.retained_bytes);
}

uint64_t TrimBacklog::get_allowance_bytes() const {
  return subtract_saturating(sample_.normal_bytes, sample_.missing_bytes) + sample_.spare_bytes;
}

std::optional<uint64_t> TrimBacklog::get_append_bytes_per_second(MonotonicTime now) const {
  const uint64_t allowance_bytes = get_allowance_bytes();
  const uint64_t net_bytes = get_net_bytes();
  if (net_bytes <= allowance_bytes / 2 || sample_.is_failing || is_stalled(now)) return std::nullopt;
  const auto unused_bytes = static_cast<double>(allowance_bytes - std::min(allowance_bytes, net_bytes));
  const uint64_t threshold_bytes = allowance_bytes / 2;
  const auto excess_bytes = static_cast<double>(net_bytes - threshold_bytes);
  // The first term lets appends continue while an oversized backlog shrinks, as after a lowering of journal_size.
  const double bytes_per_second = excess_trimmed_bytes_.get_rate(now) / 2 +
                                  unused_bytes * (unused_bytes / excess_bytes) / to_seconds(kAllowanceFillTime);
  return static_cast<uint64_t>(std::min(bytes_per_second, kMaximumBytesPerSecond));
}

}  // namespace tidemark
