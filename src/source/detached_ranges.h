// Records the ranges of GSNs in which a cleanly stopped host has acknowledged no write, without the recovery site.
#pragma once

#include <deque>

#include "source/group_state.h"

namespace tidemark {

// A range spans GSNs that were granted after one linearizable operation saw the host detached and before another saw
// the same attachment record. The host acknowledged nothing in between, because it attaches first. That record stores
// each range when it begins, and while it waits for the recovery site. The next coordinator finds the ranges there, and
// extends the last one if it continues the term.
class DetachedRanges {
 public:
  // The host must be detached.
  DetachedRanges(SourceGroupState& state, std::string host);

  const pb::AttachmentRecord& get_attachment() const { return *attachment_; }
  // Extends the ranges, and ends only if another writer has changed the attachment record.
  Task<Status> record_ranges();
  // Commits the next epoch in the attachment record.
  Task<Status> advance_epoch();

  // Returns the oldest range that has unsent GSNs, once this object has confirmed the detachment.
  Task<pb::CoverageRange> wait_for_unsent_range();
  // The revision of synchronous mode at the last confirmation of the detachment, or 0.
  uint32_t get_sync_revision() const { return sync_revision_; }
  void note_sent_gsn(Gsn gsn);
  // The next grant begins another range.
  void discard_ranges() { ranges_.clear(); }

 private:
  Task<Status> record_grant(Point point, uint64_t term_id);
  // Requires `mutex_`.
  Task<Status> store_attachment(pb::AttachmentRecord attachment);
  bool has_unsent_range() const { return !ranges_.empty() && from_proto(ranges_.back().last().gsn()) > sent_gsn_; }

  SourceGroupState& state_;
  std::string host_;
  Semaphore mutex_;  // Held across each transaction on `attachment_`.
  Versioned<pb::AttachmentRecord> attachment_;
  std::deque<pb::CoverageRange> ranges_;  // Ascending.
  Gsn confirmed_gsn_;                     // The last grant of this object.
  Gsn sent_gsn_;
  uint32_t sync_revision_ = 0;
  MonotonicTime store_time_;  // When the unsent ranges are stored next.
  Signal extended_;
};

}  // namespace tidemark
