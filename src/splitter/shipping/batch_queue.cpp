#include "splitter/shipping/batch_queue.h"

#include "base/log.h"
#include "io/network/cluster_version.h"
#include "protocol/compression.h"

namespace tidemark::splitter {
namespace {

// Checksumming or compressing this much is faster than handing it to a job.
constexpr uint64_t kMaximumInlineEncodingBytes = 128 * kKibibyte;
constexpr uint64_t kMaximumInlineCompressionBytes = 16 * kKibibyte;

// The queues of a host divide a sixteenth of the buffer into at least four shares.
constexpr uint64_t kReadAheadBufferDivisor = 16;
constexpr size_t kMinimumReadAheadShareCount = 4;
constexpr uint64_t kMaximumReadAheadBytes = 4 * kMebibyte;
// The memory of a write is released only when all of it has finished.
constexpr uint64_t kWriteBufferDivisor = 8;
constexpr uint64_t kMaximumSpillWriteBytes = 8 * kMebibyte;
// After that, a resync continues the replication without the hung disk.
constexpr Duration kSpillReadTimeout = 60s;
constexpr int kSpillReadAttemptCount = 3;
constexpr Duration kSpillReadRetryDelay = 500ms;

BufferChain encode_batch(const BatchHeader& header, const BatchBuilder& builder, Codec codec) {
  if (codec == Codec::kNone || builder.is_empty()) return builder.encode(header);
  return encode_compressed_batch(builder, header, codec);
}

void copy_encoded_batches(const std::deque<QueuedBatch>& source, std::vector<EncodedBatch>& destination) {
  std::ranges::transform(source, std::back_inserter(destination), &QueuedBatch::encoded);
}

}  // namespace

BatchQueue::BatchQueue(HostContext& host, StreamId stream_id, StreamPosition committed_position, uint64_t last_sequence,
                       std::vector<SpillLog::Part> parts)
    : host_(host),
      stream_id_(stream_id),
      committed_position_(committed_position),
      last_sequence_(last_sequence),
      log_(host.spill_store, stream_id) {
  ++host_.spill_store.queue_count;
  for (SpillLog::Part& part : parts) log_.append_part(std::move(part));
  spilled_bytes_ = log_.get_size_bytes();
  space_watch_.spawn(watch_disk_space());
  start_transfers();
}

void BatchQueue::append_batch(QueuedBatch batch, BatchHeader header, BatchBuilder builder, Codec codec) {
  header.version = host_.runtime.get_cluster_version().get_format_version(StoredFormat::kBatch);
  header.stream_id = stream_id_;
  header.epoch = committed_position_.epoch;
  header.sequence = ++last_sequence_;
  if (codec != Codec::kNone && !compression_sampler_.should_compress(builder, codec)) {
    codec = Codec::kNone;
    header.flags |= kCompressionDoneFlag;
  }
  batch.encoded.position = header.get_position();
  batch.size_bytes = builder.get_encoded_bytes();
  QueuedBatch& queued = recent_.emplace_back(std::move(batch));
  recent_bytes_ += queued.size_bytes;
  if (queued.size_bytes <= (codec == Codec::kNone ? kMaximumInlineEncodingBytes : kMaximumInlineCompressionBytes)) {
    set_encoded_bytes(queued, encode_batch(header, builder, codec));
  } else {
    encodings_.spawn(encode_in_job(queued, header, std::move(builder), codec));
  }
}

// `batch` stays in `recent_` until it is encoded.
Task<> BatchQueue::encode_in_job(QueuedBatch& batch, BatchHeader header, BatchBuilder builder, Codec codec) {
  BufferChain bytes = co_await run_job(
      host_.runtime, [header, builder = std::move(builder), codec] { return encode_batch(header, builder, codec); });
  // Compression at most doubles the buffer's capacity, so that the overflow threshold stays predictable.
  if (codec != Codec::kNone) batch.charge.shrink_to(std::max(get_total_size(bytes), batch.charge.get_bytes() / 2));
  set_encoded_bytes(batch, std::move(bytes));
  host_.changed.notify_all();
}

void BatchQueue::set_encoded_bytes(QueuedBatch& batch, BufferChain bytes) {
  const uint64_t encoded_bytes = get_total_size(bytes);
  compression_sampler_.note_encoded_batch(batch.size_bytes, encoded_bytes);
  if (!batch.extents.empty() && !batch.has_resync_records)
    host_.spill_store.note_written_bytes(encoded_bytes, batch.charge.get_bytes());
  recent_bytes_ = recent_bytes_ - std::exchange(batch.size_bytes, encoded_bytes) + encoded_bytes;
  batch.encoded.bytes = std::move(bytes);
  notify_listener();
  start_transfers();
}

void BatchQueue::notify_listener() const {
  if (listener_) listener_();
}

const QueuedBatch* BatchQueue::take_next_batch() {
  const bool is_recent = loaded_.empty() && log_.is_empty();
  std::deque<QueuedBatch>& source = is_recent ? recent_ : loaded_;
  if (is_stopped_ || source.empty() || source.front().encoded.bytes.empty()) return nullptr;
  QueuedBatch& batch = sent_.emplace_back(std::move(source.front()));
  source.pop_front();
  (is_recent ? recent_bytes_ : loaded_bytes_) -= batch.size_bytes;
  batch.charge.mark_in_flight();
  if (!is_recent) start_transfers();
  return &batch;
}

QueuedBatch BatchQueue::take_committed_batch() {
  QueuedBatch batch = std::move(sent_.front());
  sent_.pop_front();
  const RecordBuffer::Charge released = std::move(batch.charge);
  committed_position_ = batch.encoded.position;
  if (batch.was_spilled) spilled_bytes_ -= SpillLog::get_stored_bytes(batch.size_bytes);
  return batch;
}

uint64_t BatchQueue::get_read_ahead_bytes() const {
  const size_t share_count = std::max(host_.spill_store.queue_count, kMinimumReadAheadShareCount);
  return std::min(kMaximumReadAheadBytes, host_.buffer.get_capacity_bytes() / kReadAheadBufferDivisor / share_count);
}

void BatchQueue::start_transfers() {
  if (is_stopped_) return;
  if (loading_.is_empty() && should_load()) loading_.spawn(load_batches());
  if (spilling_.is_empty() && recent_bytes_ > get_read_ahead_bytes()) spilling_.spawn(spill_batches());
}

Task<> BatchQueue::load_batches() {
  for (int failure_count = 0; should_load();) {
    const StreamPosition position{committed_position_.epoch,
                                  committed_position_.sequence + sent_.size() + loaded_.size() + 1};
    auto batches = co_await log_.take_batches(position, get_read_ahead_bytes(), kSpillReadTimeout);
    if (has_error_code(batches, ErrorCode::kIoError) && ++failure_count < kSpillReadAttemptCount) {
      co_await sleep_for(host_.runtime, kSpillReadRetryDelay);
      continue;
    }
    if (!batches) {
      TIDEMARK_PROBE("splitter_spill_unreadable");
      host_.spill_store.note_failure(batches.error());
      co_return record_failure(std::move(batches).error());
    }
    failure_count = 0;
    for (EncodedBatch& encoded : *batches) {
      const uint64_t size_bytes = get_total_size(encoded.bytes);
      loaded_.push_back({.encoded = std::move(encoded),
                         .charge = RecordBuffer::Charge(host_.buffer),
                         .was_spilled = true,
                         .size_bytes = size_bytes});
      loaded_.back().charge.add(size_bytes);
      loaded_bytes_ += size_bytes;
    }
    notify_listener();
  }
}

std::vector<EncodedBatch> BatchQueue::select_batches_to_spill() const {
  std::vector<EncodedBatch> batches;
  if (recent_bytes_ <= get_read_ahead_bytes() || (log_.is_empty() && !host_.buffer.should_spill())) return batches;
  const uint64_t target_bytes =
      std::min(kMaximumSpillWriteBytes, host_.buffer.get_capacity_bytes() / kWriteBufferDivisor);
  const uint64_t free_bytes = host_.spill_store.get_free_bytes();
  uint64_t total_bytes = 0;
  for (const QueuedBatch& batch : recent_) {
    total_bytes += SpillLog::get_stored_bytes(batch.size_bytes);
    // Clients wait for the batches of a sync session, until a batch outside it ends it.
    const uint64_t session_number = batch.encoded.progress.session_number;
    const bool is_awaited = session_number != 0 && session_number == recent_.back().encoded.progress.session_number;
    if (batch.encoded.bytes.empty() || is_awaited || total_bytes > free_bytes) break;
    batches.push_back(batch.encoded);
    if (total_bytes >= target_bytes) break;
  }
  return batches;
}

Task<> BatchQueue::spill_batches() {
  for (std::vector<EncodedBatch> batches; !(batches = select_batches_to_spill()).empty();) {
    Result<SpillLog::Part> part = co_await log_.write_batches(batches, SpillLog::WriteKind::kAppend);
    if (!part) co_return;
    // The first ones may have been sent meanwhile.
    const uint64_t previous_bytes = spilled_bytes_;
    while (!recent_.empty() && recent_.front().encoded.position <= batches.back().position) release_spilled_batch();
    const uint64_t length = spilled_bytes_ - previous_bytes;
    log_.append_part({std::move(part->segment), {part->extent.get_end() - length, length}});
    start_transfers();
    notify_listener();
    host_.changed.notify_all();
  }
}

void BatchQueue::release_spilled_batch() {
  TIDEMARK_PROBE("splitter_batch_spilled");
  const QueuedBatch& batch = recent_.front();
  for (const RecordedExtent& recorded : batch.extents) {
    recorded.member->spilled.add(recorded.extent);
    host_.buffer.remove_volume_bytes(recorded.member->buffered_bytes, recorded.charged_bytes);
  }
  recent_bytes_ -= batch.size_bytes;
  spilled_bytes_ += SpillLog::get_stored_bytes(batch.size_bytes);
  recent_.pop_front();
}

// Volumes may share the disk, and their writes matter more than the points of a backlog.
Task<> BatchQueue::watch_disk_space() {
  while (true) {
    co_await host_.spill_store.get_space_signal().wait();
    if (host_.spill_store.is_disk_low() && !log_.is_empty()) {
      TIDEMARK_PROBE("splitter_spill_released_for_full_disk");
      discard_spill({ErrorCode::kNoSpace,
                     fmt::format("the disk of directory={} is almost full", host_.spill_store.get_directory())});
    }
    start_transfers();
  }
}

void BatchQueue::discard_spill(Error cause) {
  if (is_stopped_) return;
  loading_.cancel_all();
  record_failure(std::move(cause));
}

void BatchQueue::record_failure(Error cause) {
  spdlog::warn("spill_discarded stream={:x} spilled_bytes={} cause={}", stream_id_, spilled_bytes_, cause.message);
  is_stopped_ = true;
  failure_ = std::move(cause);
  spilling_.cancel_all();
  log_.remove_parts();
  notify_listener();
  host_.changed.notify_all();
}

std::vector<RecordedExtent> BatchQueue::stop_transfers() {
  is_stopped_ = true;
  loading_.cancel_all();
  spilling_.cancel_all();
  std::vector<RecordedExtent> extents;
  for (std::deque<QueuedBatch>* batches : {&sent_, &recent_}) {
    for (QueuedBatch& batch : *batches)
      std::ranges::copy(std::exchange(batch.extents, {}), std::back_inserter(extents));
  }
  return extents;
}

Task<Result<std::deque<SpillLog::Part>>> BatchQueue::store_batches() {
  if (failure_) co_return std::unexpected(*failure_);
  co_await encodings_.wait_until_empty();
  std::vector<EncodedBatch> older;
  std::vector<EncodedBatch> newer;
  copy_encoded_batches(sent_, older);
  copy_encoded_batches(loaded_, older);
  copy_encoded_batches(recent_, newer);
  if (!older.empty()) {
    CO_ASSIGN_OR_RETURN(SpillLog::Part part, co_await log_.write_batches(older, SpillLog::WriteKind::kFinal));
    log_.prepend_part(std::move(part));
  }
  if (!newer.empty()) {
    CO_ASSIGN_OR_RETURN(SpillLog::Part part, co_await log_.write_batches(newer, SpillLog::WriteKind::kFinal));
    log_.append_part(std::move(part));
  }
  CO_RETURN_IF_ERROR(co_await log_.sync_segments());
  co_return log_.list_parts();
}

}  // namespace tidemark::splitter
