#include "splitter/write_path/coverage_tracker.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::splitter {

bool is_sequencing_reason(pb::GapReason reason) {
  return reason == pb::GAP_REASON_GRANT_TIMEOUT || reason == pb::GAP_REASON_TERM_CHANGE;
}

// A gap with several causes is attributed to the first one that needs a resync.
void CoverageTracker::close_range(pb::GapReason reason) {
  if (range_ || is_sequencing_reason(gap_reason_)) gap_reason_ = reason;
  range_.reset();
  first_opening_request_.reset();
}

void CoverageTracker::require_numbering(uint64_t ticket) {
  TIDEMARK_CHECK(!range_, "ticket={} needs a GSN inside an open range", ticket);
  required_ticket_ = std::max(required_ticket_, ticket);
  first_opening_request_.reset();
}

void CoverageTracker::note_late_writes(uint64_t ticket) {
  if (range_) gap_reason_ = pb::GAP_REASON_GRANT_TIMEOUT;
  range_.reset();
  late_ticket_ = ticket;
}

bool CoverageTracker::needs_opening_request(bool is_clean) const {
  return !range_ && !first_opening_request_ && is_clean && numbered_ticket_ >= required_ticket_;
}

void CoverageTracker::note_request(uint64_t request_number, bool is_clean) {
  if (needs_opening_request(is_clean)) first_opening_request_ = request_number;
}

bool CoverageTracker::note_grant(uint64_t request_number, Point first, Point last) {
  if (first_opening_request_ && request_number >= *first_opening_request_) first_opening_request_ = 0;
  const bool opens_range = !range_ && first_opening_request_ == 0 && numbered_ticket_ >= late_ticket_;
  if (opens_range) {
    if (late_gsn_ <= last.gsn) first.gsn = std::max(first.gsn, late_gsn_);
    TIDEMARK_CHECK(!unsent_watermark_, "the range that opens at gsn={} would replace an unsent watermark", first.gsn);
    range_ = Watermark{.first = first, .preceding_gap_reason = gap_reason_};
  }
  if (!range_) return false;
  TIDEMARK_CHECK(last.gsn.term == range_->first.gsn.term && last.gsn > range_->last.gsn,
                 "gsn={} cannot extend the range that ends at gsn={}", last.gsn, range_->last.gsn);
  range_->last = last;
  unsent_watermark_ = range_;
  return opens_range;
}

void CoverageTracker::discard_range() {
  close_range(pb::GAP_REASON_COPY_CHANGE);
  unsent_watermark_.reset();
}

}  // namespace tidemark::splitter
