#include "recovery/transfer_pacer.h"

namespace tidemark {
namespace {

// The slices follow the wall clock, so that the transfers of a site pause together if its clocks agree.
constexpr Duration kSliceInterval = 1s;
constexpr Duration kSliceDuration = 250ms;

}  // namespace

void TransferPacer::record_append(uint64_t appended_bytes) {
  const auto bytes = static_cast<int64_t>(appended_bytes);
  transfer_credit_bytes_ = std::min(transfer_credit_bytes_ + bytes * 3 / 2, kMaximumCreditBytes);
  append_credit_bytes_ = std::max(append_credit_bytes_ - bytes, -kMaximumCreditBytes);
}

void TransferPacer::record_transfer(uint64_t sent_bytes) {
  const auto bytes = static_cast<int64_t>(sent_bytes);
  if (transfer_credit_bytes_ > 0) transfer_credit_bytes_ -= bytes;
  append_credit_bytes_ = std::min(append_credit_bytes_ + bytes * 3 / 4, kMaximumCreditBytes);
}

bool TransferPacer::should_pause_transfer(bool has_payload_in_flight) const {
  if (transfer_credit_bytes_ > 0 || (!has_backup_slow_commits_ && !context_.resources.has_slow_commits())) return false;
  return has_payload_in_flight ||
         context_.runtime.get_wall_time().time_since_epoch() % kSliceInterval >= kSliceDuration;
}

}  // namespace tidemark
