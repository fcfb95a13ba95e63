#include "splitter/shipping/batch_assembler.h"

namespace tidemark::splitter {
namespace {

// A batch wakes about thirty threads on its way to both copies, whatever its size.
constexpr uint64_t kTargetBatchBytes = 2 * kMebibyte;
// While the link is the limit, or batches are at least kSmallBatchInterval apart, a batch's transfer time matters more,
// because it delays every point in the batch.
constexpr uint64_t kSmallBatchBytes = kMebibyte;
constexpr Duration kSmallBatchInterval = 20ms;
// A lingering batch occupies the buffer without using the link, so a small buffer gets small batches.
constexpr uint64_t kMinimumBatchesPerBuffer = 32;
constexpr uint64_t kMinimumSpilledBatchBytes = 16 * kKibibyte;
// Between these bounds, a batch lingers as long as batches queue on their way to the copies. Fewer batches then leave
// the relays and copies more CPU to drain the queue.
constexpr Duration kMinimumLinger = 40ms;
constexpr Duration kMaximumLinger = 80ms;
// Bounds the rate of batches in synchronous mode. A write that follows a longer pause is sent at once.
constexpr Duration kSynchronousBatchInterval = 250us;
// With this many batches in flight, the interval is at least the sum of these fractions of the round trip and of the
// queue delay. A batch costs eight messages and three syncs whatever its size; see journal/batch-path.md.
constexpr size_t kUnpacedBatchCount = 4;
constexpr int kRoundTripDivisor = 16;
constexpr int kQueueDelayDivisor = 4;
// Shorter than a round, so that one late watermark does not delay the next.
constexpr Duration kWatermarkBatchInterval = 40ms;

}  // namespace

BatchAssembler::BatchAssembler(HostContext& host, BatchQueue& queue, const BatchSender& sender,
                               std::function<void()> on_due)
    : host_(host),
      queue_(queue),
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
  has_resync_records_ |= flags != 0;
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
  // A spilling stream keeps a few batches in memory, and those of many streams must not fill the buffer.
  if (batch_bytes >= kMinimumSpilledBatchBytes && host_.spill_store.is_enabled() && sender_.is_backlogged() &&
      batch_bytes >= queue_.get_read_ahead_bytes()) {
    return true;
  }
  return batch_bytes >= kSmallBatchBytes &&
         (sender_.is_backlogged() || host_.runtime.get_monotonic_time() >= last_seal_time_ + kSmallBatchInterval);
}

Duration BatchAssembler::get_synchronous_interval() const {
  if (sender_.get_in_flight_count() < kUnpacedBatchCount) return kSynchronousBatchInterval;
  const Duration interval = sender_.get_round_trip() / kRoundTripDivisor +
                            std::max<Duration>(sender_.get_queue_delay(), 0us) / kQueueDelayDivisor;
  return std::clamp(interval, kSynchronousBatchInterval, kMinimumLinger);
}

void BatchAssembler::schedule_seal(bool is_synchronous, Duration minimum_linger) {
  if (is_full()) return on_due_();
  MonotonicTime deadline = last_seal_time_ + std::max(kWatermarkBatchInterval, minimum_linger);
  if (has_records()) {
    const Duration linger = std::clamp(sender_.get_queue_delay(), kMinimumLinger, kMaximumLinger);
    deadline = last_seal_time_ + (is_synchronous ? get_synchronous_interval() : std::max(linger, minimum_linger));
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
  queue_.append_batch({.encoded = {.progress = progress},
                       .extents = std::exchange(extents_, {}),
                       .charge = std::move(charge),
                       .has_resync_records = std::exchange(has_resync_records_, false)},
                      header, std::exchange(builder_, {}), codec);
  last_record_gsn_ = {};
  last_seal_time_ = host_.runtime.get_monotonic_time();
  seal_deadline_ = MonotonicTime::max();
  seal_timer_.reset();
}

}  // namespace tidemark::splitter
