// The writing end of the log: group commit, sealing, recovery of the tail and truncation.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "base/units.h"
#include "journal/frames/frame_writer.h"
#include "journal/frames/segment_parity.h"
#include "journal/journal_state.h"
#include "journal/log/header_ranges.h"
#include "journal/log/segment_pool.h"

namespace tidemark::journal {

// Thread-safe. After a failed write or sync, every method that writes fails.
class LogWriter {
 public:
  LogWriter(JournalState& state, SegmentPool& segment_pool) : state_(state), segment_pool_(segment_pool) {}

  // Scans the segments that are not indexed, discards a torn tail, and publishes the rest.
  Status recover();
  Status append(std::span<const Batch> batches);
  void set_segment_bytes(uint64_t segment_bytes);
  void set_segment_duration(Duration duration) { segment_duration_ = duration; }
  void set_stores_parity_per_commit(bool stores_parity) { stores_parity_per_commit_ = stores_parity; }
  // Makes `append` fail with `error`.
  void record_failure(const Error& error);

  // The caller of the remaining methods excludes maintenance.
  Status truncate(StreamPosition last);
  // Seals the active segment if `trim_point` is past its start.
  Status seal_if_passed(Gsn trim_point);
  Status seal_unless_empty();
  Result<pb::StreamSummary> read_start_summary(const Segment& segment);
  // Calls restore_segment_prologue between appends, and restores the segment's parity.
  Status restore_prologue(const Segment& segment);
  // Stores the parity of the commits that it does not cover yet, unless an append is running.
  Status flush_parity();
  // Calls restore_damaged_sector between appends.
  Result<bool> restore_sector(uint32_t segment_id);

 private:
  // These require mutex_.
  bool is_active_segment_full() const;
  Status check_records(const Batch& batch) const;
  Status write_batches(std::span<const Batch> batches);
  Status store_parity();
  void activate_segment(WritableSegment empty);
  Status seal_active_segment();
  Status discard_suffix(const View& view, WritableSegment kept, pb::StreamSummary summary);
  Status store_failure(Status status);

  JournalState& state_;
  SegmentPool& segment_pool_;
  std::atomic<uint64_t> segment_bytes_ = 64 * kMebibyte;
  std::atomic<Duration> segment_duration_ = Duration::max();
  std::atomic<bool> stores_parity_per_commit_ = false;

  std::mutex mutex_;
  WritableSegment active_;
  FrameWriter frame_writer_;
  SegmentParity parity_;
  pb::StreamSummary summary_;
  HeaderRanges header_ranges_;
  Status write_status_;
};

}  // namespace tidemark::journal
