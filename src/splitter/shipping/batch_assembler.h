// Collects the numbered records of one epoch into batches.
#pragma once

#include "splitter/shipping/batch_sender.h"

namespace tidemark::splitter {

class BatchAssembler {
 public:
  // `on_due` must call seal_batch. `queue` and `sender` must outlive the assembler.
  BatchAssembler(HostContext& host, BatchQueue& queue, const BatchSender& sender, std::function<void()> on_due);

  // `charge` is the record's share of the buffer.
  void append_record(const StreamRecord& record, Point point, RecordBuffer::Charge charge);
  bool has_records() const { return !builder_.is_empty(); }
  // These three describe the open batch. The GSN is zero without records.
  Gsn get_last_record_gsn() const { return last_record_gsn_; }
  uint64_t get_charged_bytes() const { return charge_.get_bytes(); }
  const std::vector<RecordedExtent>& list_extents() const { return extents_; }

  // Calls `on_due` when the open batch is full or has lingered. Requires records or an unsent watermark.
  // `minimum_linger` does not apply to synchronous records.
  void schedule_seal(bool is_synchronous, Duration minimum_linger);
  // Calls `on_due` if only the sender's backlog has kept the batch open, and that has ended.
  void seal_overdue_batch();
  void seal_batch(const BatchHeader& header, Codec codec, const BatchProgress& progress);

 private:
  bool is_full() const;
  Duration get_synchronous_interval() const;

  HostContext& host_;
  BatchQueue& queue_;
  const BatchSender& sender_;
  std::function<void()> on_due_;
  uint64_t target_batch_bytes_;

  BatchBuilder builder_;
  std::vector<RecordedExtent> extents_;
  RecordBuffer::Charge charge_;
  bool has_resync_records_ = false;
  Gsn last_record_gsn_;
  MonotonicTime last_seal_time_;
  MonotonicTime seal_deadline_ = MonotonicTime::max();
  std::unique_ptr<Timer> seal_timer_;
};

}  // namespace tidemark::splitter
