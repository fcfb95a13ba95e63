#include "splitter/shipping/batch_assembler.h"

namespace tidemark::splitter {
namespace {

// A batch wakes about thirty threads on its way to both copies, whatever its size.
constexpr uint64_t kTargetBatchBytes = 2 * kMebibyte;
// While the link is the limit, or batches are at least kSmallBatchInterval apart, a batch's transfer time matters more,
// because it delays every point in the batch.
constexpr uint64_t kSmallBatchBytes = kMebibyte;
constexpr Duration kSmallBatchInterval = 8ms;
// A lingering batch occupies the buffer without using the link, so a small buffer gets small batches.
constexpr uint64_t kMinimumBatchesPerBuffer = 32;
// Between these bounds, a batch lingers as long as batches queue on their way to the copies. Fewer batches then leave
// the relays and copies more CPU to drain the queue.
constexpr Duration kMinimumLinger = 40ms;
constexpr Duration kMaximumLinger = 80ms;
// Bounds the rate of batches in synchronous mode. A write that follows a longer pause is sent at once.
constexpr Duration kSynchronousBatchInterval = 250us;
constexpr Duration kWatermarkBatchInterval = 50ms;

}  // namespace

BatchAssembler::BatchAssembler(HostContext& host, BatchSender& sender, std::function<void()> on_due)
    : host_(host),
      sender_(sender),
      on_due_(std::move(on_due)),
      target_batch_bytes_(std::min(kTargetBatchBytes, host.buffer.get_capacity_bytes() / kMinimumBatchesPerBuffer)),
      charge_(host.buffer) {}

void BatchAssembler::append_record(const StreamRecord& record, Point point, RecordBuffer::Charge charge) {
  if (is_full()) on_due_();
  charge_.merge(std::move(charge));
  last_record_gsn_ = point.gsn;
  if (record.kind == RecordKind::kRevert) return builder_.add_revert(point, record.revert_target);
  const uint16_t flags = record.kind == RecordKind::kResync ? kResyncFlag : 0;
  const LocalWrite& write = record.write;
  if (write.is_zeros()) {
    builder_.add_zeros(point, record.member->id, write.extent, flags);
  } else {
    builder_.add_write(point, record.member->id, write.extent.offset, write.data, flags, write.data_checksum);
  }
  extents_.push_back(record.get_recorded_extent());
}

bool BatchAssembler::is_full() const {
  const uint64_t batch_bytes = builder_.get_encoded_bytes();
  if (batch_bytes >= target_batch_bytes_) return true;
  return batch_bytes >= kSmallBatchBytes &&
         (sender_.is_backlogged() || host_.runtime.get_monotonic_time() >= last_seal_time_ + kSmallBatchInterval);
}

void BatchAssembler::schedule_seal(bool is_synchronous) {
  if (is_full()) return on_due_();
  MonotonicTime deadline = last_seal_time_ + kWatermarkBatchInterval;
  if (has_records()) {
    const Duration linger = std::clamp(sender_.get_queue_delay(), kMinimumLinger, kMaximumLinger);
    deadline = last_seal_time_ + (is_synchronous ? kSynchronousBatchInterval : linger);
  }
  if (deadline >= seal_deadline_) return;
  seal_deadline_ = deadline;
  seal_timer_ = host_.runtime.start_timer(std::max(deadline - host_.runtime.get_monotonic_time(), 0us), [this] {
    seal_timer_.reset();
    seal_overdue_batch();
  });
}

// While the sender is backlogged, the batch keeps growing.
void BatchAssembler::seal_overdue_batch() {
  if (seal_deadline_ != MonotonicTime::max() && !seal_timer_ && !sender_.is_backlogged()) on_due_();
}

void BatchAssembler::seal_batch(const BatchHeader& header, Codec codec, const BatchProgress& progress) {
  RecordBuffer::Charge charge = charge_.split(charge_.get_bytes());
  charge.add(kRecordOverheadBytes);
  const uint64_t sequence = sender_.send(header, std::exchange(builder_, {}), codec, std::move(charge));
  batches_.push_back({sequence, std::exchange(extents_, {}), progress});
  last_record_gsn_ = {};
  last_seal_time_ = host_.runtime.get_monotonic_time();
  seal_deadline_ = MonotonicTime::max();
  seal_timer_.reset();
}

std::optional<BatchAssembler::SealedBatch> BatchAssembler::take_committed_batch(uint64_t committed_sequence) {
  if (batches_.empty() || batches_.front().sequence > committed_sequence) return std::nullopt;
  SealedBatch batch = std::move(batches_.front());
  batches_.pop_front();
  return batch;
}

size_t BatchAssembler::compact_batch(uint64_t sequence) {
  std::vector<RecordedExtent>& extents = batches_.at(sequence - batches_.front().sequence).extents;
  std::vector<RecordedExtent> totals;
  for (const RecordedExtent& recorded : extents) {
    if (recorded.extent.length != 0) recorded.member->spilled.add(recorded.extent);
    const auto total = std::ranges::find(totals, recorded.member, &RecordedExtent::member);
    (total == totals.end() ? totals.emplace_back(recorded.member) : *total).charged_bytes += recorded.charged_bytes;
  }
  extents = std::move(totals);
  last_compacted_sequence_ = std::max(last_compacted_sequence_, sequence);
  return extents.size();
}

std::vector<RecordedExtent> BatchAssembler::list_uncommitted_extents() const {
  std::vector<RecordedExtent> extents;
  for (const SealedBatch& batch : batches_) extents.insert(extents.end(), batch.extents.begin(), batch.extents.end());
  extents.insert(extents.end(), extents_.begin(), extents_.end());
  return extents;
}

}  // namespace tidemark::splitter
