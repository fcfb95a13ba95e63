// Collects the numbered records of one epoch into batches, and tracks each batch until it is committed.
#pragma once

#include <deque>

#include "splitter/shipping/batch_sender.h"
#include "splitter/write_path/stream_record.h"

namespace tidemark::splitter {

// What the commit of a batch means for its stream.
struct BatchProgress {
  uint64_t last_ticket = 0;     // The stream holds the records up to this ticket, or dropped them.
  uint64_t session_number = 0;  // See AcknowledgementQueue.
  uint64_t range_number = 0;    // Of its watermark, or 0.
  Gsn last_gsn;
};

class BatchAssembler {
 public:
  struct SealedBatch {
    uint64_t sequence = 0;
    std::vector<RecordedExtent> extents;
    BatchProgress progress;
  };

  // `on_due` must call seal_batch. `sender` must outlive the assembler.
  BatchAssembler(HostContext& host, BatchSender& sender, std::function<void()> on_due);

  // `charge` is the record's share of the buffer.
  void append_record(const StreamRecord& record, Point point, RecordBuffer::Charge charge);
  bool has_records() const { return !builder_.is_empty(); }
  // These two describe the open batch. The GSN is zero without records.
  Gsn get_last_record_gsn() const { return last_record_gsn_; }
  uint64_t get_charged_bytes() const { return charge_.get_bytes(); }

  // Calls `on_due` when the open batch is full or has lingered. Requires records or an unsent watermark.
  void schedule_seal(bool is_synchronous);
  // Calls `on_due` if only the sender's backlog has kept the batch open, and that has ended.
  void seal_overdue_batch();
  void seal_batch(const BatchHeader& header, Codec codec, const BatchProgress& progress);

  bool has_uncommitted_batches() const { return !batches_.empty(); }
  // Returns the oldest batch, unless it follows `committed_sequence`.
  std::optional<SealedBatch> take_committed_batch(uint64_t committed_sequence);
  // Of the sealed batches and the open one.
  // Moves a sealed batch's extents to StreamVolume::spilled, and leaves an empty one per volume. Returns their number.
  size_t compact_batch(uint64_t sequence);
  bool has_compacted_batches() const {
    return !batches_.empty() && batches_.front().sequence <= last_compacted_sequence_;
  }
  std::vector<RecordedExtent> list_uncommitted_extents() const;

 private:
  bool is_full() const;

  HostContext& host_;
  BatchSender& sender_;
  std::function<void()> on_due_;
  uint64_t target_batch_bytes_;

  BatchBuilder builder_;
  std::vector<RecordedExtent> extents_;
  RecordBuffer::Charge charge_;
  uint64_t last_compacted_sequence_ = 0;
  Gsn last_record_gsn_;
  MonotonicTime last_seal_time_;
  MonotonicTime seal_deadline_ = MonotonicTime::max();
  std::unique_ptr<Timer> seal_timer_;
  std::deque<SealedBatch> batches_;
};

}  // namespace tidemark::splitter
