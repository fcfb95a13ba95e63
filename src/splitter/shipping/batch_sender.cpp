#include "splitter/shipping/batch_sender.h"

#include "protocol/stream.pb.h"

namespace tidemark::splitter {
namespace {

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
// Larger synchronous batches need the bandwidth of several relays.
constexpr uint64_t kLatencyCriticalBatchBytes = 256 * kKibibyte;

constexpr Duration kHorizonPollInterval = 20ms;

}  // namespace

BatchSender::BatchSender(HostContext& host, BatchQueue& queue, const SendHorizon& horizon, Callbacks callbacks)
    : host_(host), queue_(queue), horizon_(horizon), callbacks_(std::move(callbacks)) {
  queue_.set_listener([this] { send_ready_batches(); });
}

void BatchSender::start_sending(Duration round_trip) {
  network_round_trip_ = round_trip_ = std::min(round_trip, kMaximumRoundTrip);
  last_commit_time_ = host_.runtime.get_monotonic_time();
  balancer_.emplace(host_.relays, round_trip_);
  send_ready_batches();
}

bool BatchSender::is_backlogged() const {
  return !has_started() || is_window_full() || is_sending_oldest_only_ || is_rejected_ || is_waiting_for_horizon_;
}

bool BatchSender::is_window_full() const {
  return !window_.has_credit() || entries_.size() >= kMaximumBatchesInFlight || is_limited_by_buffer();
}

Duration BatchSender::get_credit_wait() const {
  if (!credit_wait_start_time_) return credit_wait_;
  return credit_wait_ + (host_.runtime.get_monotonic_time() - *credit_wait_start_time_);
}

BatchSender::Entry* BatchSender::find_entry(uint64_t sequence) {
  if (entries_.empty() || sequence < entries_.front().sequence) return nullptr;
  return &entries_[sequence - entries_.front().sequence];
}

// A stream with little in flight is exempt, so another group's stalled batches do not delay it.
bool BatchSender::is_limited_by_buffer() const {
  return host_.spill_store.is_enabled() && host_.buffer.is_in_flight_limit_reached() &&
         window_.get_in_flight_bytes() > queue_.get_read_ahead_bytes();
}

// Waiting must not cause an overflow, so it needs a spill that has room and keeps up with the writes.
bool BatchSender::must_wait_for_horizon() const {
  return horizon_.is_exceeded_by(sent_watermark_gsn_, host_.runtime.get_monotonic_time()) &&
         host_.spill_store.get_free_bytes() > host_.spill_store.get_capacity_bytes() / 4 &&
         !host_.buffer.is_spill_overdue();
}

Task<> BatchSender::wait_for_horizon() {
  TIDEMARK_PROBE("splitter_send_horizon_reached");
  do {
    co_await sleep_for(host_.runtime, kHorizonPollInterval);
  } while (must_wait_for_horizon());
  is_waiting_for_horizon_ = false;
  send_ready_batches();
  callbacks_.on_resume();
}

void BatchSender::send_ready_batches() {
  if (queue_.get_failure()) reject(*queue_.get_failure());
  if (is_rejected_ || backoff_timer_) return;
  if (is_sending_oldest_only_) {
    if (resend_sequences_.erase(entries_.front().sequence) != 0) start_call(entries_.front());
    return;
  }
  while (!resend_sequences_.empty())
    start_call(*find_entry(resend_sequences_.extract(resend_sequences_.begin()).value()));
  while (!is_backlogged()) {
    if (must_wait_for_horizon()) {
      is_waiting_for_horizon_ = true;
      tasks_.spawn(wait_for_horizon());
      break;
    }
    const QueuedBatch* batch = queue_.take_next_batch();
    if (batch == nullptr) break;
    const BatchProgress& progress = batch->encoded.progress;
    sent_watermark_gsn_ = progress.range_number != 0 ? progress.last_gsn : Gsn{};
    Entry& entry =
        entries_.emplace_back(Entry{batch->encoded.position.sequence, &batch->encoded.bytes, batch->size_bytes});
    entry.is_latency_critical = progress.session_number != 0 && entry.size_bytes <= kLatencyCriticalBatchBytes;
    entry.first_send = window_.record_send(entry.size_bytes, host_.runtime.get_monotonic_time());
    start_call(entry);
  }
  credit_wait_ = get_credit_wait();
  credit_wait_start_time_ = is_window_full() ? std::optional(host_.runtime.get_monotonic_time()) : std::nullopt;
  if (!entries_.empty() && watchdog_.is_empty()) watchdog_.spawn(watch_for_stalls());
}

void BatchSender::start_call(Entry& entry) {
  for (RelayClient* relay : host_.relays.list_relays()) {
    if (relay->is_suspected()) start_probe(*relay);
  }
  entry.relay = &balancer_->select_relay(entry.relay, entry.is_latency_critical);
  entry.send_time = host_.runtime.get_monotonic_time();
  ++entry.active_call_count;
  const Duration timeout = kBaseCallTimeout + 1s * (entry.size_bytes / kSlowestBytesPerSecond);
  tasks_.spawn(append_batch(*entry.relay, entry.sequence, *entry.bytes, timeout));
}

Task<> BatchSender::append_batch(RelayClient& relay, uint64_t sequence, BufferChain bytes, Duration timeout) {
  pb::AppendBatch request;
  request.set_stream_id(queue_.get_stream_id());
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
  balancer_->record_transit_time(relay, transit_time);
  has_lost_data_ = reply->has_lost_data();
  const StreamPosition committed = from_proto(reply->committed_position());
  const bool is_same_epoch = committed.epoch == queue_.get_committed_position().epoch;
  handle_commit(is_same_epoch ? std::max(sequence, committed.sequence) : sequence, reply->credit_bytes());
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
  request.set_stream_id(queue_.get_stream_id());
  const StreamPosition committed = queue_.get_committed_position();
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
  if (entries_.empty() || sequence < entries_.front().sequence) return;
  last_commit_time_ = host_.runtime.get_monotonic_time();
  window_.set_credit_bytes(credit_bytes);
  std::vector<QueuedBatch> committed_batches;
  while (!entries_.empty() && entries_.front().sequence <= sequence) {
    const Entry& entry = entries_.front();
    window_.record_commit(entry.first_send, last_commit_time_);
    committed_send_time_ = entry.first_send.send_time;
    round_trip_ = std::min(round_trip_, window_.get_commit_latency());
    resend_sequences_.erase(entry.sequence);
    entries_.pop_front();
    committed_batches.push_back(queue_.take_committed_batch());
  }
  std::erase_if(stalled_relays_, [](const RelayClient* relay) { return !relay->is_suspected(); });
  for (size_t index = 0; index < entries_.size() && !stalled_relays_.empty(); ++index) {
    if (std::ranges::count(stalled_relays_, entries_[index].relay) != 0)
      resend_sequences_.insert(entries_[index].sequence);
  }
  stalled_relays_.clear();
  stall_count_ = 0;
  is_sending_oldest_only_ = false;
  backoff_timer_.reset();
  send_ready_batches();
  if (entries_.empty()) watchdog_.cancel_all();
  callbacks_.on_commit(committed_batches);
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
  while (!entries_.empty() && !is_rejected_) {
    co_await sleep_for(host_.runtime, kStallCheckInterval);
    if (entries_.empty() || is_rejected_) break;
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
