// Delivers the batches of one epoch of a stream to its primary copy, through the relays.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "splitter/shipping/batch_queue.h"
#include "splitter/shipping/credit_window.h"
#include "splitter/shipping/relay_balancer.h"
#include "splitter/shipping/send_horizon.h"

namespace tidemark::splitter {

// A failed call is repeated through another relay. When commits stall and the oldest batch's relay answers no probe,
// only that batch is duplicated, with exponential backoff; the rest of the relay's batches follow if the duplicate
// wins.
class BatchSender {
 public:
  // The callbacks must not destroy the sender. After `on_rejection`, nothing more is sent.
  struct Callbacks {
    std::function<void(const std::vector<QueuedBatch>&)> on_commit;
    std::function<void(const Error&)> on_rejection;  // Also after a failure of the queue.
    std::function<void()> on_resume = [] {};         // The send horizon has stopped delaying batches.
  };

  // `queue` and `horizon` must outlive the sender, and `queue` must have no sent batches.
  BatchSender(HostContext& host, BatchQueue& queue, const SendHorizon& horizon, Callbacks callbacks);
  BatchSender(const BatchSender&) = delete;
  ~BatchSender() { queue_.set_listener({}); }

  // The queue's epoch must be open. `round_trip` seeds the stall timeout.
  void start_sending(Duration round_trip);
  bool has_started() const { return balancer_.has_value(); }

  // Whether a new batch would have to wait for a commit or for the send horizon.
  bool is_backlogged() const;
  // The oldest batch cannot be sent yet, has failed repeatedly or is overdue.
  bool is_stalled() const { return !has_started() || is_sending_oldest_only_ || stall_count_ > 0; }
  // Of the last pb::AppendBatch::Reply.
  bool has_lost_data() const { return has_lost_data_; }
  Duration get_queue_delay() const { return window_.get_commit_latency() - round_trip_; }
  Duration get_round_trip() const { return round_trip_; }
  // No batch commits faster. It is zero before start_sending.
  Duration get_network_round_trip() const { return network_round_trip_; }
  // The total time in which no batch could be sent until a commit. So the path to the copies was the limit, and neither
  // the host nor the send horizon.
  Duration get_credit_wait() const;
  // When the newest committed batch was first sent.
  MonotonicTime get_committed_send_time() const { return committed_send_time_; }
  size_t get_in_flight_count() const { return entries_.size(); }
  uint64_t get_window_bytes() const { return window_.get_credit_bytes(); }

 private:
  struct Entry {
    uint64_t sequence = 0;
    const BufferChain* bytes = nullptr;
    uint64_t size_bytes = 0;
    bool is_latency_critical = false;
    CreditWindow::SentBatch first_send;
    MonotonicTime send_time;       // Of the last call.
    RelayClient* relay = nullptr;  // Likewise.
    uint32_t active_call_count = 0;
    uint32_t failure_count = 0;
  };

  // Returns nullptr if the batch is committed.
  Entry* find_entry(uint64_t sequence);
  bool is_limited_by_buffer() const;
  bool is_window_full() const;
  bool must_wait_for_horizon() const;
  Task<> wait_for_horizon();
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
  BatchQueue& queue_;
  const SendHorizon& horizon_;
  Callbacks callbacks_;
  CreditWindow window_;
  std::optional<RelayBalancer> balancer_;
  std::deque<Entry> entries_;  // Sent and uncommitted, ascending.
  std::set<uint64_t> resend_sequences_;
  Gsn sent_watermark_gsn_;  // The highest GSN of the last sent batch, or zero if that has no watermark.
  bool is_waiting_for_horizon_ = false;
  bool is_rejected_ = false;
  bool has_lost_data_ = false;
  // After repeated failures, only the oldest batch is sent until it commits.
  bool is_sending_oldest_only_ = false;
  std::unique_ptr<Timer> backoff_timer_;
  Duration round_trip_{};  // Of the last probe, or of a faster batch since.
  // The same without the wait for commits. Any queueing in it raises the credit, and so the queueing.
  Duration network_round_trip_{};
  MonotonicTime last_commit_time_;
  MonotonicTime committed_send_time_ = MonotonicTime::min();
  Duration credit_wait_{};  // Without the wait in progress.
  std::optional<MonotonicTime> credit_wait_start_time_;
  uint32_t stall_count_ = 0;
  std::vector<const RelayClient*> stalled_relays_;
  std::map<const RelayClient*, MonotonicTime> next_probe_times_;
  TaskScope watchdog_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
