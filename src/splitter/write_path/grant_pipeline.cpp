#include "splitter/write_path/grant_pipeline.h"

#include "base/log.h"

namespace tidemark::splitter {
namespace {

constexpr uint32_t kMaximumRequestsPerConnection = 64;
constexpr uint32_t kMaximumRequestsAfterTimeout = 4;
constexpr uint64_t kMaximumGrantCount = 65536;
// A grant is valid however late it is. RpcClient replaces a connection that has been silent for this long.
constexpr Duration kGrantRequestTimeout = 5s;
constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kRepeatInterval = 17ms;
// The sequencer's machine handles two packets per request, and every write waits for it. So overlapping requests are
// paced, which adds an eighth of the round trip to the mean wait; see journal/grant-pacing.md.
constexpr int kRequestsPerRoundTrip = 4;
constexpr uint32_t kUnpacedRequestCount = 2;
constexpr Duration kMinimumPacedRoundTrip = 1ms;
constexpr Duration kMaximumPacedRoundTrip = 15ms;
constexpr int kRoundTripSmoothingFactor = 8;
constexpr Duration kConnectTimeout = 5s;
// The hosts of a group open their first connection within this many round intervals.
constexpr int kConnectRoundCount = 20;
// An idle host uses its connection this often, so that no firewall drops it.
constexpr Duration kKeepaliveInterval = 30s;
constexpr Duration kGrantPipelineRetryDelay = 20ms;
// Lets the replies that arrived while this process was not running be read before a timeout is declared.
constexpr Duration kTimeoutGrace = 2ms;
// A slower grant makes the sequencer's appliance compare itself with its peers.
constexpr Duration kSlowGrantTime = 5ms;
constexpr Duration kSlowGrantReportInterval = 250ms;

uint32_t get_gsn_count(uint64_t record_count) { return static_cast<uint32_t>(std::max<uint64_t>(record_count, 1)); }

}  // namespace

void GrantPipeline::set_coordinator(const std::string& address) {
  if (address == coordinator_address_) return;
  coordinator_address_ = address;
  has_coordinator_granted_ = false;
  slow_grant_report_.cancel_all();
  unsent_report_.reset();
  coordinator_ = address.empty() ? nullptr : &host_.clients.get_client(address, ChannelClass::kControl);
  restart_requests();
}

void GrantPipeline::start(const pb::Assignment& assignment) {
  const uint64_t term = assignment.term();
  const bool is_new_own_term = assignment.is_self_sequenced() && term > last_own_term_;
  const bool is_unchanged = !is_new_own_term && term == highest_gsn_.term && assignment.term_id() == term_id_;
  if (is_started_ && is_unchanged && required_term_ == 0) return;
  is_started_ = true;
  if (term > highest_gsn_.term) change_term(term, assignment.term_id());
  const bool is_current_term = term == highest_gsn_.term && assignment.term_id() == term_id_;
  if (is_current_term && is_new_own_term) {
    sequencer_ = std::make_unique<Sequencer>(host_.runtime, term, term_id_);
    last_own_term_ = term;
  }
  const bool lacks_own_sequencer = assignment.is_self_sequenced() && !sequencer_;
  const bool is_term_reused = term == highest_gsn_.term && !is_current_term;
  required_term_ = lacks_own_sequencer || is_term_reused ? highest_gsn_.term + 1 : 0;
  restart_requests();
}

void GrantPipeline::stop() {
  is_started_ = false;
  required_term_ = 0;
  sequencer_.reset();
  restart_requests();
}

void GrantPipeline::advance_minimum_gsn(Gsn gsn, uint64_t term_id) {
  if (gsn.is_zero() || gsn.term < highest_gsn_.term) return;
  if (gsn.term == highest_gsn_.term && term_id == term_id_) {
    highest_gsn_ = std::max(highest_gsn_, gsn);
    return;
  }
  // The source site has lost its terms, or has just begun a newer one; attaching again settles both cases.
  TIDEMARK_PROBE("splitter_stream_has_unknown_term");
  change_term(gsn.term, term_id);
  highest_gsn_ = gsn;
  required_term_ = gsn.term;
}

void GrantPipeline::change_term(uint64_t term, uint64_t term_id) {
  for (GrantConsumer* consumer : consumers_) consumer->handle_term_change();
  highest_gsn_ = {term, 0};
  term_id_ = term_id;
  sequencer_.reset();
}

void GrantPipeline::restart_requests() {
  requests_.cancel_all();
  connections_ = {};
  connection_index_ = 0;
  pending_grant_.reset();
  announced_count_ = 0;
  if (!is_started_) return;
  for (uint32_t index = 0; coordinator_ != nullptr && index < kConnectionCount; ++index) {
    connections_[index].client = &host_.clients.get_client(coordinator_address_, ChannelClass::kGrant, index);
  }
  if (coordinator_ != nullptr && !sequencer_) requests_.spawn(establish_connections());
  requests_.spawn(request_watermarks());
}

// A new sequencer hears from all hosts at once, and their TLS handshakes would delay its first grants. In a large
// group, only the hosts that write open the spare connections.
Task<> GrantPipeline::establish_connections() {
  const auto sleep_up_to = [this](Duration maximum_delay) {
    return sleep_for(host_.runtime, Duration(host_.runtime.generate_random() % maximum_delay.count()));
  };
  for (uint32_t index = 0; index < kConnectionCount; ++index) {
    if (index == 0) co_await sleep_up_to(kConnectRoundCount * pacing_.round_interval);
    if (index == 1 && pacing_.is_group_large()) {
      co_await records_requested_.wait();
      co_await sleep_up_to(kConnectionCount * kConnectRoundCount * pacing_.round_interval);
    }
    std::ignore = co_await connections_[index].client->call(pb::ProbeLatency(), kConnectTimeout);
    connections_[index].is_established = true;
  }
}

uint64_t GrantPipeline::announce_record() {
  if (!sequencer_) {
    ++announced_count_;
    schedule_request();
  }
  return get_next_request_number();
}

void GrantPipeline::schedule_request() {
  if (sequencer_ && !is_applying_grant_) {
    send_request(false);
    return;
  }
  if (!sequencer_ && !is_timed_out_ && watchdog_.is_empty()) watchdog_.spawn(watch_for_timeout());
  if (request_timer_) return;
  request_timer_ = host_.runtime.start_timer(0us, [this] {
    request_timer_.reset();
    if (count_unnumbered_records() > 0) apply_pending_grant();
    send_request(false);
  });
}

Task<> GrantPipeline::extend_ranges() {
  const uint64_t request_number = get_next_request_number();
  send_request(true);
  co_await wait_until(host_.runtime, grant_applied_, kGrantStallTime,
                      [&] { return applied_request_number_ >= request_number; });
}

uint64_t GrantPipeline::count_unnumbered_records() const {
  uint64_t record_count = 0;
  for (const GrantConsumer* consumer : consumers_) record_count += consumer->get_unnumbered_count();
  return record_count;
}

void GrantPipeline::send_request(bool is_for_watermark) {
  Connection& connection = connections_[connection_index_];
  const uint32_t request_limit = is_timed_out_ ? kMaximumRequestsAfterTimeout : kMaximumRequestsPerConnection;
  if (!is_started_ || (!sequencer_ && (connection.client == nullptr || connection.request_count >= request_limit)))
    return;
  const uint64_t unnumbered_count = count_unnumbered_records();
  const uint64_t missing_count =
      std::max(announced_count_, unnumbered_count - std::min(unnumbered_count, connection.record_count));
  const bool is_opening = std::ranges::any_of(consumers_, &GrantConsumer::needs_opening_request);
  if (!is_for_watermark && ((missing_count == 0 && !is_opening) || defer_request(connection))) return;

  announced_count_ = 0;
  pacing_timer_.reset();
  const Request request{++last_request_number_, std::min(missing_count, kMaximumGrantCount), is_opening,
                        is_for_watermark};
  last_request_time_ = host_.runtime.get_monotonic_time();
  if (request.record_count > 0) records_requested_.notify_all();
  for (GrantConsumer* consumer : consumers_) consumer->note_request(request.number);
  if (!sequencer_) return requests_.spawn(run_request(connection, request));
  const uint32_t count = get_gsn_count(request.record_count);
  const auto reply = sequencer_->grant(count, missing_count > 0 || is_opening);
  TIDEMARK_CHECK(reply.has_value(), "the host's own sequencer refused count={}", count);
  apply_grant({request.number, from_proto(reply->first()), count, reply->term_id(), is_for_watermark || is_opening});
  if (missing_count > count) send_request(false);
}

bool GrantPipeline::defer_request(const Connection& connection) {
  if (sequencer_ || connection.request_count < kUnpacedRequestCount || smoothed_round_trip_ < kMinimumPacedRoundTrip)
    return false;
  const Duration delay =
      last_request_time_ + smoothed_round_trip_ / kRequestsPerRoundTrip - host_.runtime.get_monotonic_time();
  if (delay <= 0us) return false;
  if (!pacing_timer_) {
    pacing_timer_ = host_.runtime.start_timer(delay, [this] {
      pacing_timer_.reset();
      send_request(false);
    });
  }
  return true;
}

Task<> GrantPipeline::run_request(Connection& connection, Request request) {
  pb::RequestGrant message;
  message.set_group(group_);
  message.set_count(get_gsn_count(request.record_count));
  message.set_is_activity(request.record_count > 0 || request.is_opening);
  message.set_is_latency_bound(request.record_count > 0 && host_.runtime.is_latency_bound());
  connection.record_count += request.record_count;
  ++connection.request_count;
  if (request.record_count > 0) host_.runtime.expect_event(ExpectedEvent::kGrant);
  const MonotonicTime start_time = last_request_time_;
  const bool is_connecting = &connection == connections_.data() && !connection.is_established;
  const auto reply = co_await (is_connecting ? coordinator_ : connection.client)->call(message, kGrantRequestTimeout);
  // A successor, which may continue the term, can learn of its election after the host.
  const bool is_premature = has_error_code(reply, ErrorCode::kWrongNode) && !has_coordinator_granted_;
  if (!reply && reply.error().code != ErrorCode::kTimeout && !is_premature)
    note_failed_request(connection, request.number);
  if (reply) {
    has_coordinator_granted_ = true;
    connection.first_retry_number.reset();
    const Duration round_trip = host_.runtime.get_monotonic_time() - start_time;
    smoothed_round_trip_ +=
        (std::min(round_trip, kMaximumPacedRoundTrip) - smoothed_round_trip_) / kRoundTripSmoothingFactor;
    if (round_trip > kSlowGrantTime) schedule_slow_grant_report();
    apply_pending_grant();
    pending_grant_ = {request.number, from_proto(reply->first()), message.count(), reply->term_id(),
                      request.is_for_watermark || request.is_opening};
    const bool is_early = request.record_count > 0 && !request.is_opening && count_unnumbered_records() == 0;
    if (is_early) {
      TIDEMARK_PROBE("splitter_grant_precedes_local_write");
    } else {
      apply_pending_grant();
    }
  }
  connection.record_count -= request.record_count;
  const bool is_current_sequencer =
      reply && reply->first().gsn().term() == highest_gsn_.term && reply->term_id() == term_id_;
  if (!is_current_sequencer) co_await sleep_for(host_.runtime, kGrantPipelineRetryDelay);
  --connection.request_count;
  // Any later grant opens the range, but an idle host would request none before the next round.
  send_request(/*is_for_watermark=*/request.is_opening && !reply);
}

// One reset can come from a firewall. If the retry is refused too, the term has ended, and waiting preserves no point.
void GrantPipeline::note_failed_request(Connection& connection, uint64_t request_number) {
  if (!connection.first_retry_number) connection.first_retry_number = get_next_request_number();
  if (request_number < *connection.first_retry_number || is_timed_out_) return;
  TIDEMARK_PROBE("splitter_sequencer_refuses_requests");
  spdlog::info("sequencer_unavailable group={} coordinator={}", group_, coordinator_address_);
  release_waiting_writes();
}

pb::ReportSlowGrants& GrantPipeline::schedule_slow_grant_report() {
  if (!unsent_report_) unsent_report_.emplace().set_group(group_);
  if (coordinator_ != nullptr && slow_grant_report_.is_empty()) slow_grant_report_.spawn(report_slow_grants());
  return *unsent_report_;
}

Task<> GrantPipeline::report_slow_grants() {
  co_await sleep_for(host_.runtime, 1us);
  while (const auto request = std::exchange(unsent_report_, std::nullopt)) {
    std::ignore = co_await coordinator_->call(*request, kRequestTimeout);
    co_await sleep_for(host_.runtime, kSlowGrantReportInterval);
  }
}

void GrantPipeline::apply_pending_grant() {
  if (const std::optional<Grant> grant = std::exchange(pending_grant_, std::nullopt)) apply_grant(*grant);
}

void GrantPipeline::apply_grant(const Grant& grant) {
  const uint64_t term = grant.first.gsn.term;
  if (get_generation(term) != get_generation(highest_gsn_.term)) return;
  if (term > highest_gsn_.term) {
    TIDEMARK_PROBE("splitter_term_learned_from_grant");
    change_term(term, grant.term_id);
  }
  if (term == highest_gsn_.term && grant.term_id != term_id_) required_term_ = term + 1;
  if (grant.first.gsn <= highest_gsn_ || grant.term_id != term_id_) {
    TIDEMARK_PROBE("splitter_stale_grant_discarded");
    return;
  }
  highest_gsn_ = grant.get_last().gsn;
  applied_request_number_ = std::max(applied_request_number_, grant.request_number);
  is_timed_out_ = false;
  is_applying_grant_ = true;
  uint32_t used_count = 0;
  for (GrantConsumer* consumer : consumers_) used_count = consumer->consume_grant(grant, used_count);
  is_applying_grant_ = false;
  grant_applied_.notify_all();
  if (!sequencer_ && watchdog_.is_empty()) watchdog_.spawn(watch_for_timeout());
}

Task<> GrantPipeline::request_watermarks() {
  Runtime& runtime = host_.runtime;
  send_request(true);
  while (true) {
    // While the host's own writes obtain grants, they extend the watermarks too.
    while (runtime.get_monotonic_time() < last_request_time_ + kMinimumRoundInterval && !pacing_.has_slow_rounds())
      co_await sleep_for(runtime, last_request_time_ + kMinimumRoundInterval - runtime.get_monotonic_time());
    const Gsn previous_gsn = highest_gsn_;
    extend_watermarks(co_await wait_for_round());
    // The next wait could end at once.
    if (highest_gsn_ == previous_gsn) co_await sleep_for(runtime, kMinimumRoundInterval);
  }
}

// The round's GSN would make the grant of an unanswered request stale, and cannot replace one that has failed. Where
// nothing is paced, writes can be too rare to reveal a slow sequencer, so the requests for watermarks sample it too.
void GrantPipeline::extend_watermarks(const pb::WaitForActivity::Reply& round) {
  const bool needs_request = applied_request_number_ != last_request_number_ || count_unnumbered_records() > 0 ||
                             host_.runtime.get_monotonic_time() > last_request_time_ + kKeepaliveInterval;
  if (!round.has_last_activity() || from_proto(round.last_activity()) > highest_gsn_) {
    if (needs_request || pacing_ == WatermarkPacing() || !round.has_grant()) return send_request(true);
    apply_grant({.first = from_proto(round.grant().first()), .count = 1, .term_id = round.grant().term_id()});
  }
  for (GrantConsumer* consumer : consumers_) consumer->handle_round();
}

Task<pb::WaitForActivity::Reply> GrantPipeline::wait_for_round() {
  pb::WaitForActivity::Reply round;
  if (sequencer_) {
    const auto activity = co_await sequencer_->wait_for_activity(highest_gsn_, pacing_.idle_interval);
    if (activity) *round.mutable_last_activity() = to_proto(*activity);
    co_return round;
  }
  if (coordinator_ != nullptr) {
    pb::WaitForActivity request;
    request.set_group(group_);
    *request.mutable_after() = to_proto(highest_gsn_);
    request.set_hold_us(pacing_.idle_interval.count());
    auto reply = co_await coordinator_->call(request, pacing_.idle_interval + pacing_.round_interval + kRequestTimeout);
    if (reply) co_return std::move(*reply);
  }
  co_await sleep_for(host_.runtime, coordinator_ == nullptr ? kMinimumIdleInterval : 2 * pacing_.round_interval);
  co_return round;
}

MonotonicTime GrantPipeline::get_oldest_waiting_time() const {
  MonotonicTime oldest_time = MonotonicTime::max();
  for (const GrantConsumer* consumer : consumers_) {
    oldest_time = std::min(oldest_time, consumer->get_oldest_waiting_time());
  }
  return oldest_time;
}

Task<> GrantPipeline::watch_for_timeout() {
  Runtime& runtime = host_.runtime;
  const Duration timeout = host_.config.grant_timeout;
  const Duration repeat_interval = std::min<Duration>(kRepeatInterval, timeout / kConnectionCount);
  MonotonicTime next_repeat_time = MonotonicTime::min();
  for (MonotonicTime oldest_time; (oldest_time = get_oldest_waiting_time()) != MonotonicTime::max();) {
    next_repeat_time = std::max(next_repeat_time, oldest_time + repeat_interval);
    MonotonicTime stall_time = oldest_time + kGrantStallTime;
    MonotonicTime deadline = oldest_time + timeout + kTimeoutGrace;
    bool was_suspended = false;
    for (uint32_t attempt_count = 1;;) {
      const MonotonicTime wake_time = std::max(std::min(next_repeat_time, deadline), runtime.get_monotonic_time());
      co_await sleep_for(runtime, wake_time - runtime.get_monotonic_time());
      const MonotonicTime now = runtime.get_monotonic_time();
      if (get_oldest_waiting_time() != oldest_time) break;
      // This process was not running, so it may have sent the request late, or not have read the reply.
      if (now > wake_time + kRepeatInterval && !std::exchange(was_suspended, true)) {
        stall_time = std::max(stall_time, now + kGrantStallTime);
        deadline = std::max(deadline, now + (kConnectionCount - 1) * repeat_interval + kTimeoutGrace);
      }
      if (now >= std::min(stall_time, deadline)) {
        stall_time = MonotonicTime::max();
        schedule_slow_grant_report().set_has_stalled(true);
        host_.directory.report_failure(coordinator_address_, pacing_.is_group_large());
      }
      if (now >= deadline) {
        TIDEMARK_PROBE("splitter_grant_timeout");
        spdlog::warn("grant_timeout group={} coordinator={}", group_, coordinator_address_);
        schedule_slow_grant_report().set_has_timed_out(true);
        release_waiting_writes();
        co_return;
      }
      next_repeat_time = now + repeat_interval;
      if (attempt_count++ < kConnectionCount) repeat_request();
    }
  }
}

void GrantPipeline::repeat_request() {
  TIDEMARK_PROBE("splitter_grant_request_repeated");
  const uint32_t next_index = (connection_index_ + 1) % kConnectionCount;
  // The handshakes of every host of a large group would overload a sequencer that is merely late.
  if (connections_[next_index].is_established || !pacing_.is_group_large()) connection_index_ = next_index;
  send_request(false);
}

void GrantPipeline::release_waiting_writes() {
  is_timed_out_ = true;
  for (GrantConsumer* consumer : consumers_) consumer->handle_grant_timeout();
}

}  // namespace tidemark::splitter
