#include "recovery/replication/transfer_share.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace tidemark {
namespace {

constexpr Duration kInterval = 2s;
// These are multiples of the load. A backup below the last would stall the group once it is in sync.
constexpr double kLinkExclusionShare = 4;
constexpr double kApplianceExclusionShare = 1.5;
constexpr double kMinimumShare = 1.25;
constexpr int64_t kEnforcedShare = 2;
constexpr double kFailedShare = 0.25;
// The share is enforced at a deficit of this much load.
constexpr Duration kMaximumDeficit = 13s;
constexpr Duration kMaximumExclusiveDeficit = 2500ms;
constexpr int64_t kMaximumCreditBytes = 64 * kMebibyte;

}  // namespace

void TransferShare::restart_interval(MonotonicTime now) {
  interval_start_time_ = now;
  interval_ = {};
  if (state_ == State::kLosing) state_ = State::kGaining;
}

void TransferShare::record_append(uint64_t appended_bytes) {
  interval_.appended_bytes += static_cast<double>(appended_bytes);
  if (state_ == State::kEnforced) append_credit_bytes_ -= static_cast<int64_t>(appended_bytes);
}

void TransferShare::record_transfer(uint64_t transferred_bytes) {
  interval_.transferred_bytes += static_cast<double>(transferred_bytes);
  if (state_ != State::kEnforced) return;
  append_credit_bytes_ =
      std::min(append_credit_bytes_ + static_cast<int64_t>(transferred_bytes) / kEnforcedShare, kMaximumCreditBytes);
}

void TransferShare::record_head_reached() {
  state_ = State::kGaining;
  deficit_bytes_ = 0;
  share_ = std::numeric_limits<double>::infinity();
}

void TransferShare::record_full_log() { interval_.had_full_log = true; }

void TransferShare::update_state(MonotonicTime now, bool may_enforce) {
  if (state_ == State::kEnforced && !may_enforce) state_ = is_catching_up() ? State::kGaining : State::kLosing;
  if (now - interval_start_time_ < kInterval) return;
  const double seconds = to_seconds(now - std::exchange(interval_start_time_, now));
  const Interval interval = std::exchange(interval_, {});
  const bool has_delayed_appends = state_ == State::kEnforced || (interval.had_full_log && retains_log());
  load_bytes_per_second_ =
      std::max(interval.appended_bytes / seconds, has_delayed_appends ? load_bytes_per_second_ : 0);
  const double load_bytes = load_bytes_per_second_ * seconds;

  share_ = interval.transferred_bytes / std::max(load_bytes, 1.0);
  if (!may_enforce || is_too_slow()) {
    deficit_bytes_ = 0;
  } else if (state_ == State::kEnforced) {
    return;
  } else {
    deficit_bytes_ = std::max(deficit_bytes_ + kMinimumShare * load_bytes - interval.transferred_bytes, 0.0);
  }
  if (deficit_bytes_ > load_bytes_per_second_ * to_seconds(kMaximumDeficit)) {
    TIDEMARK_PROBE("copy_transfer_share_enforced");
    state_ = State::kEnforced;
    append_credit_bytes_ = 0;
  } else {
    state_ = interval.transferred_bytes > load_bytes ? State::kGaining : State::kLosing;
  }
}

bool TransferShare::is_too_slow() const { return share_ <= kFailedShare; }

pb::AdmitTransfer::Exclusion TransferShare::get_exclusion() const {
  // If it stays below its minimum share anyway, the others' waiting would only make their backlogs grow.
  const bool is_exclusion_futile = deficit_bytes_ > load_bytes_per_second_ * to_seconds(kMaximumExclusiveDeficit);
  if (!is_exclusion_futile && share_ < kApplianceExclusionShare) return pb::AdmitTransfer::EXCLUSION_APPLIANCES;
  return share_ < kLinkExclusionShare ? pb::AdmitTransfer::EXCLUSION_LINK : pb::AdmitTransfer::EXCLUSION_NONE;
}

uint64_t TransferShare::get_minimum_window_bytes(Duration latency) const {
  return static_cast<uint64_t>(kMinimumShare * load_bytes_per_second_ * to_seconds(latency));
}

}  // namespace tidemark
