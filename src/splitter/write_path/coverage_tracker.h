// The rules by which a stream's writer opens, extends and closes coverage ranges. It does no I/O.
#pragma once

#include <optional>
#include <utility>

#include "protocol/gsn.h"
#include "protocol/stream.pb.h"

namespace tidemark::splitter {

struct Watermark {
  bool operator==(const Watermark&) const = default;

  Point first;
  Point last;
  pb::GapReason preceding_gap_reason = pb::GAP_REASON_UNKNOWN;
};

// Whether a gap with that reason has needed no resync, and lies between two ranges of one epoch.
bool is_sequencing_reason(pb::GapReason reason);

// Records are identified by ascending tickets, and get their GSNs in that order. Grant requests have ascending numbers.
// The caller discards grants of older terms and grants that are not above the highest received, and closes the range
// when the term changes.
class CoverageTracker {
 public:
  // The reason for the gap before the next range, replacing the current one.
  void set_gap_reason(pb::GapReason reason) { gap_reason_ = reason; }

  // Ends the open range, and cancels the requests that could have opened one.
  void close_range(pb::GapReason reason);
  // No range opens at a GSN that is requested before the records up to `ticket` have their GSNs: they were
  // acknowledged, or they replace dirty blocks.
  void require_numbering(uint64_t ticket);
  // The writes up to `ticket` are acknowledged before their grants. Ends the open range, but cancels no request: the
  // next range can open at the GSN of the last of them. journal/late-grants.md has the proof.
  void note_late_writes(uint64_t ticket);
  // The record with `ticket` has got `gsn`.
  void note_record_gsn(uint64_t ticket, Gsn gsn) {
    if (ticket == late_ticket_) late_gsn_ = gsn;
  }
  // Every record up to `ticket` has its GSN or was dropped.
  void note_numbered(uint64_t ticket) { numbered_ticket_ = ticket; }

  // Whether a request sent now could open a range. `is_clean`: the epoch is open, no block is dirty or still to be
  // compared, and no resync read is in progress.
  bool needs_opening_request(bool is_clean) const;
  void note_request(uint64_t request_number, bool is_clean);
  // Call it after the records that were numbered from the grant [first, last] have been appended to the stream. Returns
  // whether the grant opened a range.
  bool note_grant(uint64_t request_number, Point first, Point last);

  bool is_range_open() const { return range_.has_value(); }
  bool has_unsent_watermark() const { return unsent_watermark_.has_value(); }
  // The watermark of a closed range must be taken before the next grant.
  std::optional<Watermark> take_watermark() { return std::exchange(unsent_watermark_, std::nullopt); }
  // Forgets the range and its watermark, because the stream's uncommitted batches were discarded.
  void discard_range();

 private:
  std::optional<Watermark> range_;
  std::optional<Watermark> unsent_watermark_;
  std::optional<uint64_t> first_opening_request_;  // 0 once its grant or a later one has arrived.
  pb::GapReason gap_reason_ = pb::GAP_REASON_UNKNOWN;
  uint64_t required_ticket_ = 0;
  uint64_t numbered_ticket_ = 0;
  uint64_t late_ticket_ = 0;
  Gsn late_gsn_;
};

}  // namespace tidemark::splitter
