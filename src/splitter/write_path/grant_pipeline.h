// Obtains the GSNs for one group's records and watermarks on a host.
#pragma once

#include <array>
#include <vector>

#include "sequencer/sequencer.h"
#include "splitter/host_context.h"

namespace tidemark::splitter {

// Consecutive GSNs of the current term, above every GSN received before.
struct Grant {
  Point get_point(uint32_t index) const { return {{first.gsn.term, first.gsn.index + index}, first.time}; }
  Point get_last() const { return get_point(count - 1); }

  uint64_t request_number = 0;
  Point first;
  uint32_t count = 0;
  uint64_t term_id = 0;
  bool is_for_round = false;  // The group's other streams have sent their watermarks already.
};

// A stream, as the pipeline sees it.
class GrantConsumer {
 public:
  virtual ~GrantConsumer() = default;

  virtual size_t get_unnumbered_count() const = 0;
  // When the oldest write that waits for its GSN was received; MonotonicTime::max() if there is none.
  virtual MonotonicTime get_oldest_waiting_time() const = 0;
  virtual bool needs_opening_request() const = 0;

  virtual void note_request(uint64_t request_number) = 0;
  // Numbers the records that were received before the grant was requested, with the GSNs after the first `used_count`.
  // Returns the new used count.
  virtual uint32_t consume_grant(const Grant& grant, uint32_t used_count) = 0;
  // The group's other streams send their watermarks now.
  virtual void handle_round() = 0;
  virtual void handle_grant_timeout() = 0;
  virtual void handle_term_change() = 0;
};

// Sends one request per turn of the event loop for the writes of that turn, without waiting for earlier replies.
// Where the round trip is long, it sends a few per round trip.
// While the host is idle, it gets a GSN in each of the sequencer's rounds, and once per idle interval otherwise.
class GrantPipeline {
 public:
  GrantPipeline(HostContext& host, std::string group) : host_(host), group_(std::move(group)) {}

  void add_consumer(GrantConsumer& consumer) { consumers_.push_back(&consumer); }
  void remove_consumer(GrantConsumer& consumer) { std::erase(consumers_, &consumer); }

  void set_coordinator(const std::string& address);
  // Starts the pipeline, or moves it to the assignment's term. The attachment must be committed.
  void start(const pb::Assignment& assignment);
  void stop();
  void set_pacing(WatermarkPacing pacing) { pacing_ = pacing; }
  const WatermarkPacing& get_pacing() const { return pacing_; }
  // Refuses the GSNs up to `gsn`, which a stream already contains.
  void advance_minimum_gsn(Gsn gsn, uint64_t term_id);

  // Nonzero if no usable sequencer exists until the host attaches again with this minimum term.
  uint64_t get_required_term() const { return required_term_; }
  Gsn get_highest_gsn() const { return highest_gsn_; }
  uint64_t get_term_id() const { return term_id_; }
  uint64_t get_next_request_number() const { return last_request_number_ + 1; }
  // Present while this host is the group's sequencer.
  Sequencer* get_sequencer() const { return sequencer_.get(); }
  // A record has waited for grant_timeout or the term has ended, and no grant has arrived since.
  bool is_timed_out() const { return is_timed_out_; }

  // Requests a GSN for a write that has been received, so that the round trip overlaps the local write. Returns the
  // number of the first request whose grant may number it.
  uint64_t announce_record();
  // Call this when a consumer has a new record, or needs an opening request.
  void schedule_request();
  // Extends the open ranges to a new GSN, unless its grant takes longer than kGrantStallTime.
  Task<> extend_ranges();

 private:
  // A lost packet stalls its TCP connection for 200 ms, so a late request is repeated on the next one.
  static constexpr uint32_t kConnectionCount = 4;

  struct Connection {
    RpcClient* client = nullptr;
    bool is_established = false;  // Until then, the first connection's requests use the control connection.
    uint32_t request_count = 0;
    uint64_t record_count = 0;  // For which its requests are in flight.
    // After a failure without a later reply: the first request that was sent afterwards.
    std::optional<uint64_t> first_retry_number;
  };

  struct Request {
    uint64_t number = 0;
    uint64_t record_count = 0;
    bool is_opening = false;
    bool is_for_watermark = false;
  };

  void change_term(uint64_t term, uint64_t term_id);
  void restart_requests();
  Task<> establish_connections();

  void send_request(bool is_for_watermark);
  // Returns whether the next request must wait. A timer then sends it.
  bool defer_request(const Connection& connection);
  Task<> run_request(Connection& connection, Request request);
  uint64_t count_unnumbered_records() const;
  void apply_pending_grant();
  void apply_grant(const Grant& grant);
  void note_failed_request(Connection& connection, uint64_t request_number);
  // Returns the next report, whose fields the caller may set before it suspends.
  pb::ReportSlowGrants& schedule_slow_grant_report();
  Task<> report_slow_grants();
  Task<> request_watermarks();
  Task<pb::WaitForActivity::Reply> wait_for_round();
  void extend_watermarks(const pb::WaitForActivity::Reply& round);

  MonotonicTime get_oldest_waiting_time() const;
  Task<> watch_for_timeout();
  void repeat_request();
  void release_waiting_writes();

  HostContext& host_;
  std::string group_;
  std::vector<GrantConsumer*> consumers_;
  std::string coordinator_address_;
  RpcClient* coordinator_ = nullptr;
  bool has_coordinator_granted_ = false;
  std::unique_ptr<Sequencer> sequencer_;
  uint64_t last_own_term_ = 0;
  bool is_started_ = false;
  WatermarkPacing pacing_;

  Gsn highest_gsn_;  // Its term is the current one; the index is 0 before the term's first grant.
  uint64_t term_id_ = 0;
  uint64_t required_term_ = 0;
  uint64_t last_request_number_ = 0;
  uint64_t applied_request_number_ = 0;  // The highest one whose grant was applied.
  MonotonicTime last_request_time_;
  Duration smoothed_round_trip_{};
  uint64_t announced_count_ = 0;  // Since the last request.
  std::array<Connection, kConnectionCount> connections_;
  uint32_t connection_index_ = 0;  // For new requests.
  // A grant that arrives before its local writes finish counts as still in flight until the next record or grant.
  std::optional<Grant> pending_grant_;
  bool is_timed_out_ = false;
  std::optional<pb::ReportSlowGrants> unsent_report_;
  bool is_applying_grant_ = false;
  Signal records_requested_;
  Signal grant_applied_;
  std::unique_ptr<Timer> request_timer_;
  std::unique_ptr<Timer> pacing_timer_;
  TaskScope slow_grant_report_;
  TaskScope watchdog_;
  TaskScope requests_;
};

}  // namespace tidemark::splitter
