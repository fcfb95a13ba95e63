#include "coordinator/retention/catch_up_pacer.h"

#include <algorithm>

#include "protocol/send_horizon_lifetime.h"

namespace tidemark::coordinator {
namespace {

// Exceeds the queueing delay of a saturated link plus the delay of the reports, so the trailing stream never waits.
constexpr Duration kMinimumHorizonLead = 2s;
constexpr Duration kCoverageProgressTimeout = 5s;
// There is a horizon while the log above the lowest coverage exceeds this fraction of journal_size.
constexpr uint64_t kUnofferedLogDivisor = 2;
// This fraction of journal_size lies between the lowest coverage and the horizon.
constexpr uint64_t kHorizonLogDivisor = 16;
// A host this close below the trim point soon reaches it if that stands still, even without a higher rate.
constexpr Duration kMaximumUnconditionalDistance = 30s;
// Exceeds the time in which a horizon reaches the hosts, and their batches in flight commit.
constexpr Duration kTrialDuration = 4s;
// The waiting is useless if the group's rate falls below this share, and the lowest coverage gains less than this
// factor. Neither suffices alone: hosts differ in how well their data compresses, and in their shares of the rate.
constexpr double kMinimumPacedRateShare = 0.8;
constexpr double kMinimumCoverageSpeedup = 1.2;
constexpr Duration kPriorityRetryDelay = 20s;

}  // namespace

void CatchUpPacer::record_sample(const Sample& sample, MonotonicTime now) {
  const std::optional<Sample> previous = std::exchange(sample_, sample);
  if (!previous || sample.lowest_coverage.gsn > previous->lowest_coverage.gsn) {
    const bool has_backlog =
        sample.newest_label.time - sample.lowest_coverage.time >= kMinimumHorizonLead || is_below_trim_point();
    catch_up_expiry_time_ = has_backlog ? now + kCoverageProgressTimeout : now;
    progress_time_ = now;
  } else if (sample.has_unavailable_copy && is_catching_up(now)) {
    catch_up_expiry_time_ = std::min(now + kCoverageProgressTimeout, progress_time_ + kSendHorizonLifetime);
  }
  if (previous) update_priority(now);
}

bool CatchUpPacer::is_near_trim_point() const {
  return sample_->trim_point.time - sample_->lowest_coverage.time <= kMaximumUnconditionalDistance;
}

// A host that is limited by its own network or disk would stop the others for its whole catch-up, and gain nothing.
void CatchUpPacer::update_priority(MonotonicTime now) {
  if (!is_below_trim_point() || is_near_trim_point() || !is_catching_up(now)) {
    unpaced_rates_.reset();
    return trial_.reset();
  }
  if (!trial_ || sample_->committed_bytes_total < trial_->start.committed_bytes_total) trial_ = {now, *sample_};
  if (now - trial_->start_time < kTrialDuration) return;
  const auto [start_time, start] = *std::exchange(trial_, Trial{now, *sample_});
  const double seconds = to_seconds(now - start_time);
  const Rates rates{static_cast<double>(sample_->committed_bytes_total - start.committed_bytes_total) / seconds,
                    to_seconds(sample_->lowest_coverage.time - start.lowest_coverage.time) / seconds};
  if (!unpaced_rates_) {
    if (now >= priority_retry_time_) unpaced_rates_ = rates;
  } else if (rates.bytes_per_second < kMinimumPacedRateShare * unpaced_rates_->bytes_per_second &&
             rates.coverage_speed < kMinimumCoverageSpeedup * unpaced_rates_->coverage_speed) {
    unpaced_rates_.reset();
    priority_retry_time_ = now + kPriorityRetryDelay;
  }
}

std::optional<Gsn> CatchUpPacer::find_send_horizon(JournalFootprint footprint, uint64_t journal_size_bytes) const {
  if (!sample_) return std::nullopt;
  const Point lowest_coverage = sample_->lowest_coverage;
  if (is_below_trim_point()) {
    return is_near_trim_point() || unpaced_rates_ ? std::optional(sample_->trim_point.gsn) : std::nullopt;
  }
  std::ranges::sort(footprint.segments, {}, &LogSegment::last_gsn);
  std::optional<Gsn> horizon;
  uint64_t unoffered_bytes = footprint.retained_bytes;
  uint64_t lead_bytes = 0;
  for (const LogSegment& segment : footprint.segments) {
    if (segment.last_gsn <= lowest_coverage.gsn) {
      unoffered_bytes -= std::min(unoffered_bytes, segment.bytes);
      continue;
    }
    lead_bytes += segment.bytes;
    if (lead_bytes >= journal_size_bytes / kHorizonLogDivisor &&
        segment.last_time >= lowest_coverage.time + kMinimumHorizonLead) {
      horizon = segment.last_gsn;
      break;
    }
  }
  return unoffered_bytes > journal_size_bytes / kUnofferedLogDivisor ? horizon : std::nullopt;
}

}  // namespace tidemark::coordinator
