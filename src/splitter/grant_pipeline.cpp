#include "splitter/grant_pipeline.h"

#include "base/log.h"

namespace tidemark::splitter {
namespace {

constexpr uint32_t kMaximumRequestsInFlight = 4;
// Every request wakes two threads. With a shorter round trip than this, records wait for the previous reply instead.
constexpr Duration kOverlappingRequestInterval = 1ms;
// The interval grows by this multiple of the time that requests queue, since overlapping ones would lengthen the queue.
constexpr int kQueueDelayFactor = 4;
constexpr uint64_t kMaximumGrantCount = 65536;
constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kBusyWatermarkInterval = 50ms;
constexpr Duration kIdleWatermarkInterval = 500ms;
// Lets the replies that arrived while this process was not running be read before a timeout is declared.
constexpr Duration kTimeoutGrace = 2ms;
constexpr int kLastTimeoutPartDivisor = 4;

}  // namespace

void GrantPipeline::set_coordinator(const std::string& address) {
  if (address == coordinator_address_) return;
  coordinator_address_ = address;
  coordinator_ = address.empty() ? nullptr : &host_.clients.get_client(address, ChannelClass::kControl);
  if (!sequencer_) restart_requests();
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

void GrantPipeline::raise_floor(Gsn gsn, uint64_t term_id) {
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
  requested_count_ = 0;
  request_count_ = 0;
  minimum_round_trip_ = Duration::max();
  queue_delay_ = {};
  if (is_started_) requests_.spawn(request_watermarks());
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
    send_request(false);
  });
}

void GrantPipeline::send_request(bool is_for_watermark) {
  if (!is_started_ || (!sequencer_ && (coordinator_ == nullptr || request_count_ >= kMaximumRequestsInFlight))) return;
  uint64_t unnumbered_count = 0;
  bool is_opening = false;
  for (const GrantConsumer* consumer : consumers_) {
    unnumbered_count += consumer->get_unnumbered_count();
    is_opening = is_opening || consumer->needs_opening_request();
  }
  const uint64_t missing_count = unnumbered_count - std::min(unnumbered_count, requested_count_);
  const bool is_activity = missing_count > 0 || is_opening;
  if (!is_activity && !is_for_watermark) return;
  if (!sequencer_) {
    const MonotonicTime now = host_.runtime.get_monotonic_time();
    const Duration interval = kOverlappingRequestInterval + kQueueDelayFactor * queue_delay_;
    if (request_count_ > 0 && now < last_request_time_ + interval) return;
    last_request_time_ = now;
  }

  const auto count = static_cast<uint32_t>(std::clamp<uint64_t>(missing_count, 1, kMaximumGrantCount));
  const uint64_t request_number = ++last_request_number_;
  for (GrantConsumer* consumer : consumers_) consumer->note_request(request_number);
  if (sequencer_) {
    const auto reply = sequencer_->grant(count, is_activity);
    TIDEMARK_CHECK(reply.has_value(), "the host's own sequencer refused count={}", count);
    apply_grant(*reply, request_number, count);
    if (missing_count > count) send_request(false);
    return;
  }
  pb::RequestGrant request;
  request.set_group(group_);
  request.set_count(count);
  request.set_is_activity(is_activity);
  request.set_is_polling(host_.runtime.is_polling());
  requests_.spawn(run_request(std::move(request), request_number, std::min<uint64_t>(missing_count, count)));
}

Task<> GrantPipeline::run_request(pb::RequestGrant request, uint64_t request_number, uint64_t record_count) {
  requested_count_ += record_count;
  ++request_count_;
  const MonotonicTime start_time = last_request_time_;
  const auto reply = co_await coordinator_->call(request, kRequestTimeout);
  if (reply) {
    const Duration round_trip = host_.runtime.get_monotonic_time() - start_time;
    minimum_round_trip_ = std::min(minimum_round_trip_, round_trip);
    queue_delay_ = round_trip - minimum_round_trip_;
    apply_grant(*reply, request_number, request.count());
  }
  requested_count_ -= record_count;
  const bool is_current_sequencer =
      reply && reply->first().gsn().term() == highest_gsn_.term && reply->term_id() == term_id_;
  if (!is_current_sequencer) co_await sleep_for(host_.runtime, kRetryDelay);
  --request_count_;
  send_request(false);
}

void GrantPipeline::apply_grant(const pb::RequestGrant::Reply& reply, uint64_t request_number, uint32_t count) {
  const Grant grant{request_number, from_proto(reply.first()), count, reply.term_id()};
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
  is_timed_out_ = false;
  is_applying_grant_ = true;
  uint32_t used_count = 0;
  for (GrantConsumer* consumer : consumers_) used_count = consumer->consume_grant(grant, used_count);
  is_applying_grant_ = false;
  if (!sequencer_ && watchdog_.is_empty()) watchdog_.spawn(watch_for_timeout());
}

Task<> GrantPipeline::request_watermarks() {
  while (true) {
    send_request(true);
    // While the host's own writes obtain grants, they extend the watermarks too.
    for (uint64_t request_number = 0; request_number != last_request_number_;) {
      request_number = last_request_number_;
      co_await sleep_for(host_.runtime, kBusyWatermarkInterval);
    }
    co_await wait_for_activity();
  }
}

Task<> GrantPipeline::wait_for_activity() {
  if (sequencer_) co_return co_await sequencer_->wait_for_activity(highest_gsn_, kIdleWatermarkInterval);
  if (coordinator_ == nullptr) co_return co_await sleep_for(host_.runtime, kIdleWatermarkInterval);
  pb::WaitForActivity request;
  request.set_group(group_);
  *request.mutable_after() = to_proto(highest_gsn_);
  request.set_hold_us(kIdleWatermarkInterval.count());
  const auto reply = co_await coordinator_->call(request, kIdleWatermarkInterval + kRequestTimeout);
  if (!reply) co_await sleep_for(host_.runtime, 5 * kRetryDelay);
}

MonotonicTime GrantPipeline::get_oldest_waiting_time() const {
  MonotonicTime oldest_time = MonotonicTime::max();
  for (const GrantConsumer* consumer : consumers_) {
    oldest_time = std::min(oldest_time, consumer->get_oldest_waiting_time());
  }
  return oldest_time;
}

// The last part of the timeout starts only when this process runs, so that a request that it sent late is answered.
Task<> GrantPipeline::watch_for_timeout() {
  const Duration last_part = host_.config.grant_timeout / kLastTimeoutPartDivisor;
  for (MonotonicTime oldest_time; (oldest_time = get_oldest_waiting_time()) != MonotonicTime::max();) {
    const Duration remaining = oldest_time + host_.config.grant_timeout - host_.runtime.get_monotonic_time();
    if (remaining > last_part) {
      co_await sleep_for(host_.runtime, remaining - last_part);
      continue;
    }
    co_await sleep_for(host_.runtime, last_part);
    co_await sleep_for(host_.runtime, kTimeoutGrace);
    if (get_oldest_waiting_time() != oldest_time) continue;
    TIDEMARK_PROBE("splitter_grant_timeout");
    spdlog::warn("grant_timeout group={} coordinator={}", group_, coordinator_address_);
    is_timed_out_ = true;
    for (GrantConsumer* consumer : consumers_) consumer->handle_grant_timeout();
    host_.directory.report_failure(coordinator_address_);
    co_return;
  }
}

}  // namespace tidemark::splitter
