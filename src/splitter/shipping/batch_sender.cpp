#include "splitter/shipping/batch_sender.h"

#include "protocol/compression.h"
#include "protocol/stream.pb.h"

namespace tidemark::splitter {
namespace {

// Checksumming or compressing this much is faster than handing it to a job.
constexpr uint64_t kMaximumInlineEncodingBytes = 128 * kKibibyte;
constexpr uint64_t kMaximumInlineCompressionBytes = 16 * kKibibyte;
constexpr size_t kMaximumBatchesInFlight = 512;

constexpr Duration kBaseCallTimeout = 120s;
constexpr uint64_t kSlowestBytesPerSecond = 64 * kKibibyte;
constexpr Duration kProbeInterval = 400ms;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kInitialBackoff = 20ms;
constexpr uint32_t kMaximumBackoffDoublings = 4;

constexpr Duration kStallCheckInterval = 200ms;
constexpr Duration kMaximumRoundTrip = 1s;
constexpr Duration kSilenceTimeout = 700ms;
constexpr Duration kLossTimeout = 10s;
constexpr uint32_t kMaximumStallDoublings = 3;
// A batch above this size has at most one duplicate at a time.
constexpr uint64_t kLargeBatchBytes = 2 * kMebibyte;

// Spilled batches return to memory when they are among the next ones to be sent, within each of these limits.
constexpr size_t kReadAheadBatchCount = 8;
constexpr uint64_t kMaximumReadAheadBytes = 4 * kMebibyte;
constexpr uint64_t kReadAheadBufferDivisor = 64;
// The memory that a spilled batch retains, here and in the stream's list of uncommitted extents.
constexpr uint64_t kSpilledBatchBytes = 512;
constexpr uint64_t kSpilledExtentBytes = 64;

BufferChain encode_batch(const BatchHeader& header, const BatchBuilder& builder, Codec codec) {
  if (codec == Codec::kNone || builder.is_empty()) return builder.encode(header);
  return encode_compressed_batch(builder, header, codec);
}

}  // namespace

BatchSender::BatchSender(HostContext& host, StreamId stream_id, uint64_t epoch, Duration round_trip,
                         Callbacks callbacks)
    : host_(host),
      stream_id_(stream_id),
      epoch_(epoch),
      callbacks_(std::move(callbacks)),
      balancer_(host.relays, std::min(round_trip, kMaximumRoundTrip)),
      round_trip_(std::min(round_trip, kMaximumRoundTrip)),
      last_commit_time_(host.runtime.get_monotonic_time()) {}

uint64_t BatchSender::send(BatchHeader header, BatchBuilder builder, Codec codec, RecordBuffer::Charge charge) {
  header.stream_id = stream_id_;
  header.epoch = epoch_;
  header.sequence = ++last_sequence_;
  if (codec != Codec::kNone && !compression_sampler_.should_compress(builder, codec)) {
    codec = Codec::kNone;
    header.flags |= kCompressionDoneFlag;
  }
  Entry& entry = entries_.emplace_back(
      Entry{.sequence = header.sequence, .charge = std::move(charge), .size_bytes = builder.get_encoded_bytes()});
  unsent_bytes_ += entry.size_bytes;
  if (entry.size_bytes <= (codec == Codec::kNone ? kMaximumInlineEncodingBytes : kMaximumInlineCompressionBytes)) {
    set_encoded_bytes(entry, encode_batch(header, builder, codec));
  } else {
    tasks_.spawn(encode_in_job(header, std::move(builder), codec));
  }
  return header.sequence;
}

bool BatchSender::is_backlogged() const {
  return !window_.has_credit() || sent_count_ >= kMaximumBatchesInFlight || is_sending_oldest_only_ || is_rejected_;
}

BatchSender::Entry* BatchSender::find_entry(uint64_t sequence) {
  if (entries_.empty() || sequence < entries_.front().sequence) return nullptr;
  return &entries_[sequence - entries_.front().sequence];
}

Task<> BatchSender::encode_in_job(BatchHeader header, BatchBuilder builder, Codec codec) {
  BufferChain bytes = co_await run_job(
      host_.runtime, [header, builder = std::move(builder), codec] { return encode_batch(header, builder, codec); });
  Entry& entry = *find_entry(header.sequence);
  // Compression at most doubles the buffer's capacity, so that the overflow threshold stays predictable.
  if (codec != Codec::kNone) entry.charge.shrink_to(std::max(get_total_size(bytes), entry.charge.get_bytes() / 2));
  set_encoded_bytes(entry, std::move(bytes));
  host_.changed.notify_all();
}

void BatchSender::set_encoded_bytes(Entry& entry, BufferChain bytes) {
  compression_sampler_.note_encoded_batch(entry.size_bytes, get_total_size(bytes));
  unsent_bytes_ -= entry.size_bytes;
  entry.size_bytes = get_total_size(bytes);
  unsent_bytes_ += entry.size_bytes;
  entry.bytes = std::move(bytes);
  send_ready_batches();
  if (entry.relay == nullptr && host_.buffer.should_spill() &&
      unsent_bytes_ > entry.size_bytes + get_read_ahead_bytes() && host_.spill_file.has_room(entry.size_bytes)) {
    tasks_.spawn(spill_batch(entry.sequence));
  }
}

uint64_t BatchSender::get_read_ahead_bytes() const {
  return std::min(kMaximumReadAheadBytes, host_.buffer.get_capacity_bytes() / kReadAheadBufferDivisor);
}

Task<> BatchSender::spill_batch(uint64_t sequence) {
  Result<SpillFile::AllocationPointer> allocation = co_await host_.spill_file.store(find_entry(sequence)->bytes);
  Entry* entry = find_entry(sequence);
  if (!allocation || entry == nullptr || entry->relay != nullptr) co_return;
  TIDEMARK_PROBE("splitter_batch_spilled");
  entry->spilled = std::move(*allocation);
  entry->bytes.clear();
  entry->charge.shrink_to(kSpilledBatchBytes + callbacks_.on_spill(sequence) * kSpilledExtentBytes);
  load_upcoming_batches();
  host_.changed.notify_all();
}

void BatchSender::load_upcoming_batches() {
  uint64_t upcoming_bytes = 0;
  const size_t end_index = std::min(entries_.size(), sent_count_ + kReadAheadBatchCount);
  for (size_t index = sent_count_; index < end_index && upcoming_bytes <= get_read_ahead_bytes(); ++index) {
    upcoming_bytes += entries_[index].size_bytes;
    if (entries_[index].spilled) tasks_.spawn(load_batch(entries_[index].sequence));
  }
}

// The entry cannot be sent, and so not be committed, before this ends.
Task<> BatchSender::load_batch(uint64_t sequence) {
  Entry& entry = *find_entry(sequence);
  entry.charge.add(entry.size_bytes);
  Result<Buffer> bytes = co_await host_.spill_file.take(std::move(entry.spilled));
  if (!bytes) co_return reject(bytes.error());
  entry.bytes = {std::move(*bytes)};
  send_ready_batches();
}

Task<> BatchSender::hold_batches(uint64_t first_sequence, Task<> condition) {
  const auto hold = held_sequences_.insert(first_sequence);
  co_await std::move(condition);
  held_sequences_.erase(hold);
  send_ready_batches();
}

void BatchSender::send_ready_batches() {
  if (is_rejected_ || backoff_timer_) return;
  if (is_sending_oldest_only_) {
    if (resend_sequences_.erase(entries_.front().sequence) != 0) start_call(entries_.front());
    return;
  }
  while (!resend_sequences_.empty())
    start_call(*find_entry(resend_sequences_.extract(resend_sequences_.begin()).value()));
  while (sent_count_ < entries_.size() && !entries_[sent_count_].bytes.empty() && !is_backlogged()) {
    if (held_sequences_.contains(entries_[sent_count_].sequence)) break;
    Entry& entry = entries_[sent_count_++];
    unsent_bytes_ -= entry.size_bytes;
    entry.first_send = window_.record_send(entry.size_bytes, host_.runtime.get_monotonic_time());
    start_call(entry);
  }
  load_upcoming_batches();
  if (sent_count_ > 0 && watchdog_.is_empty()) watchdog_.spawn(watch_for_stalls());
}

void BatchSender::start_call(Entry& entry) {
  for (RelayClient* relay : host_.relays.list_relays()) {
    if (relay->is_suspected()) start_probe(*relay);
  }
  entry.relay = &balancer_.select_relay(entry.relay);
  entry.send_time = host_.runtime.get_monotonic_time();
  ++entry.active_call_count;
  const Duration timeout = kBaseCallTimeout + 1s * (entry.size_bytes / kSlowestBytesPerSecond);
  tasks_.spawn(append_batch(*entry.relay, entry.sequence, entry.bytes, timeout));
}

Task<> BatchSender::append_batch(RelayClient& relay, uint64_t sequence, BufferChain bytes, Duration timeout) {
  pb::AppendBatch request;
  request.set_stream_id(stream_id_);
  *request.mutable_demand() = window_.get_demand(network_round_trip_);
  const MonotonicTime start_time = host_.runtime.get_monotonic_time();
  const auto reply = co_await relay.call(request, timeout, std::move(bytes));
  if (!reply) {
    // An error can arrive before the call has suspended, while send_ready_batches is still iterating.
    co_await sleep_for(host_.runtime, 0us);
    if (Entry* entry = find_entry(sequence)) handle_failure(*entry, reply.error());
    co_return;
  }
  const Duration latency = host_.runtime.get_monotonic_time() - start_time;
  const Duration transit_time = latency - Duration(reply->primary_duration_us());
  network_round_trip_ = std::min(network_round_trip_, transit_time);
  balancer_.record_transit_time(relay, transit_time);
  const StreamPosition committed = from_proto(reply->committed_position());
  handle_commit(committed.epoch == epoch_ ? std::max(sequence, committed.sequence) : sequence, reply->credit_bytes());
}

void BatchSender::start_probe(RelayClient& relay) {
  MonotonicTime& next_probe_time = next_probe_times_.try_emplace(&relay, MonotonicTime::min()).first->second;
  if (host_.runtime.get_monotonic_time() < next_probe_time) return;
  next_probe_time = host_.runtime.get_monotonic_time() + kProbeInterval;
  tasks_.spawn(probe_relay(relay));
}

// Epoch 0 opens nothing. The reply shows that the relay reaches the recovery site, and whether that has lost batches.
Task<> BatchSender::probe_relay(RelayClient& relay) {
  pb::OpenEpoch request;
  request.set_stream_id(stream_id_);
  const StreamPosition committed{epoch_, last_sequence_ - entries_.size()};
  const MonotonicTime start_time = host_.runtime.get_monotonic_time();
  const auto reply = co_await relay.call(request, kProbeTimeout);
  if (!reply) co_return;
  const Duration latency = host_.runtime.get_monotonic_time() - start_time;
  round_trip_ = std::min(latency, kMaximumRoundTrip);
  network_round_trip_ = std::min(latency - Duration(reply->primary_duration_us()), kMaximumRoundTrip);
  if (const StreamPosition position = from_proto(reply->summary().position()); position < committed) {
    TIDEMARK_PROBE("splitter_committed_batches_lost");
    reject({ErrorCode::kFailedPrecondition,
            fmt::format("the recovery site has position={} after it committed {}", position, committed)});
  }
}

void BatchSender::reject(const Error& error) {
  if (!std::exchange(is_rejected_, true)) callbacks_.on_rejection(error);
}

void BatchSender::handle_commit(uint64_t sequence, uint64_t credit_bytes) {
  if (sent_count_ == 0 || sequence < entries_.front().sequence) return;
  last_commit_time_ = host_.runtime.get_monotonic_time();
  window_.set_credit_bytes(credit_bytes);
  uint64_t committed_sequence = 0;
  while (sent_count_ > 0 && entries_.front().sequence <= sequence) {
    const Entry& entry = entries_.front();
    committed_sequence = entry.sequence;
    window_.record_commit(entry.first_send, last_commit_time_);
    round_trip_ = std::min(round_trip_, window_.get_commit_latency());
    resend_sequences_.erase(entry.sequence);
    entries_.pop_front();
    --sent_count_;
  }
  std::erase_if(stalled_relays_, [](const RelayClient* relay) { return !relay->is_suspected(); });
  for (size_t index = 0; index < sent_count_ && !stalled_relays_.empty(); ++index) {
    if (std::ranges::count(stalled_relays_, entries_[index].relay) != 0)
      resend_sequences_.insert(entries_[index].sequence);
  }
  stalled_relays_.clear();
  stall_count_ = 0;
  is_sending_oldest_only_ = false;
  backoff_timer_.reset();
  send_ready_batches();
  callbacks_.on_commit(committed_sequence);
}

void BatchSender::handle_failure(Entry& entry, const Error& error) {
  --entry.active_call_count;
  if (is_rejected_) return;
  if (error.code == ErrorCode::kStaleEpoch || error.code == ErrorCode::kFailedPrecondition) {
    TIDEMARK_PROBE("splitter_batch_rejected");
    reject(error);
    return;
  }
  TIDEMARK_PROBE("splitter_batch_resent_after_failure");
  if (entry.active_call_count > 0) return;
  resend_sequences_.insert(entry.sequence);
  if (++entry.failure_count > 1 && !backoff_timer_) {
    is_sending_oldest_only_ = true;
    window_.record_path_failure();
    const Duration backoff = kInitialBackoff * (1 << std::min(entry.failure_count - 2, kMaximumBackoffDoublings));
    backoff_timer_ = host_.runtime.start_timer(backoff, [this] {
      backoff_timer_.reset();
      send_ready_batches();
    });
  }
  send_ready_batches();
}

// A batch that only queues behind a slow link is not duplicated, because its relay still answers probes.
bool BatchSender::is_overdue(const Entry& entry, Duration stall_time) const {
  if (entry.active_call_count == 0 || (entry.size_bytes > kLargeBatchBytes && entry.active_call_count > 1))
    return false;
  const int backoff_factor = 1 << std::min(stall_count_, kMaximumStallDoublings);
  const Duration silence = host_.runtime.get_monotonic_time() - entry.relay->get_last_answer_time();
  const Duration transfer_time = 1s * (entry.size_bytes / kSlowestBytesPerSecond);
  return std::min(stall_time, silence) >= (kSilenceTimeout + 2 * round_trip_) * backoff_factor ||
         stall_time >= (kLossTimeout + 2 * window_.get_commit_latency() + transfer_time) * backoff_factor;
}

Task<> BatchSender::watch_for_stalls() {
  while (sent_count_ > 0 && !is_rejected_) {
    co_await sleep_for(host_.runtime, kStallCheckInterval);
    if (sent_count_ == 0 || is_rejected_) break;
    Entry& oldest = entries_.front();
    const MonotonicTime now = host_.runtime.get_monotonic_time();
    const Duration stall_time = now - std::max(last_commit_time_, oldest.send_time);
    // While every batch queues, only a probe measures the round trip.
    if (now - oldest.send_time >= kStallCheckInterval + round_trip_) start_probe(*oldest.relay);
    if (!is_overdue(oldest, stall_time)) continue;
    TIDEMARK_PROBE("splitter_batch_duplicated_after_stall");
    ++stall_count_;
    oldest.relay->mark_unresponsive();
    if (std::ranges::count(stalled_relays_, oldest.relay) == 0) stalled_relays_.push_back(oldest.relay);
    start_call(oldest);
  }
}

}  // namespace tidemark::splitter
