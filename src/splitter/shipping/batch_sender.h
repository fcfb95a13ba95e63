// Delivers the batches of one epoch of a stream to its primary copy, through the relays.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/batch.h"
#include "splitter/host_context.h"
#include "splitter/shipping/compression_sampler.h"
#include "splitter/shipping/credit_window.h"
#include "splitter/shipping/relay_balancer.h"

namespace tidemark::splitter {

// Keeps each batch until it is committed. A failed call is repeated through another relay. When commits stall and the
// oldest batch's relay answers no probe, only that batch is duplicated, with exponential backoff; the rest of the
// relay's batches follow if the duplicate wins. Unsent batches move to the spill file while the buffer is half full.
class BatchSender {
 public:
  // The callbacks must not destroy the sender. After `on_rejection`, nothing more is sent.
  struct Callbacks {
    std::function<void(uint64_t sequence)> on_commit;
    std::function<void(const Error&)> on_rejection;
    std::function<size_t(uint64_t sequence)> on_spill;  // Returns the number of extents that stay in memory.
  };

  // `round_trip` seeds the stall timeout.
  BatchSender(HostContext& host, StreamId stream_id, uint64_t epoch, Duration round_trip, Callbacks callbacks);

  // Sets the header's stream and position, encodes the batch and queues it. Returns its sequence.
  uint64_t send(BatchHeader header, BatchBuilder builder, Codec codec, RecordBuffer::Charge charge);
  // The batches of later `send` calls wait until `condition` has finished.
  void hold_next_batches(Task<> condition) { tasks_.spawn(hold_batches(last_sequence_ + 1, std::move(condition))); }

  // Whether a new batch would have to wait for credit.
  bool is_backlogged() const;
  // The oldest batch has failed repeatedly or is overdue.
  bool is_stalled() const { return is_sending_oldest_only_ || stall_count_ > 0; }
  uint64_t get_unsent_bytes() const { return unsent_bytes_; }
  Duration get_queue_delay() const { return window_.get_commit_latency() - round_trip_; }
  uint64_t get_window_bytes() const { return window_.get_credit_bytes(); }

 private:
  struct Entry {
    uint64_t sequence = 0;
    RecordBuffer::Charge charge;
    BufferChain bytes;  // Empty until it is encoded, and while it is spilled.
    SpillFile::AllocationPointer spilled;
    uint64_t size_bytes = 0;
    CreditWindow::SentBatch first_send;
    MonotonicTime send_time;       // Of the last call.
    RelayClient* relay = nullptr;  // Likewise.
    uint32_t active_call_count = 0;
    uint32_t failure_count = 0;
  };

  // Returns nullptr if the batch is committed.
  Entry* find_entry(uint64_t sequence);
  Task<> encode_in_job(BatchHeader header, BatchBuilder builder, Codec codec);
  void set_encoded_bytes(Entry& entry, BufferChain bytes);

  uint64_t get_read_ahead_bytes() const;
  Task<> spill_batch(uint64_t sequence);
  void load_upcoming_batches();
  Task<> load_batch(uint64_t sequence);

  Task<> hold_batches(uint64_t first_sequence, Task<> condition);
  void send_ready_batches();
  void start_call(Entry& entry);
  Task<> append_batch(RelayClient& relay, uint64_t sequence, BufferChain bytes, Duration timeout);
  void start_probe(RelayClient& relay);
  Task<> probe_relay(RelayClient& relay);
  void reject(const Error& error);
  void handle_commit(uint64_t sequence, uint64_t credit_bytes);
  void handle_failure(Entry& entry, const Error& error);

  bool is_overdue(const Entry& entry, Duration stall_time) const;
  Task<> watch_for_stalls();

  HostContext& host_;
  StreamId stream_id_;
  uint64_t epoch_;
  Callbacks callbacks_;
  CreditWindow window_;
  RelayBalancer balancer_;
  CompressionSampler compression_sampler_;
  std::deque<Entry> entries_;  // Uncommitted, ascending. The first `sent_count_` have been sent.
  size_t sent_count_ = 0;
  uint64_t unsent_bytes_ = 0;
  uint64_t last_sequence_ = 0;
  std::set<uint64_t> resend_sequences_;
  std::multiset<uint64_t> held_sequences_;
  bool is_rejected_ = false;
  // After repeated failures, only the oldest batch is sent until it commits.
  bool is_sending_oldest_only_ = false;
  std::unique_ptr<Timer> backoff_timer_;
  Duration round_trip_;  // Of the last probe, or of a faster batch since.
  // The same without the wait for commits. Any queueing in it raises the credit, and so the queueing.
  Duration network_round_trip_ = round_trip_;
  MonotonicTime last_commit_time_;
  uint32_t stall_count_ = 0;
  std::vector<const RelayClient*> stalled_relays_;
  std::map<const RelayClient*, MonotonicTime> next_probe_times_;
  TaskScope watchdog_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
