#include "source/latency_monitor.h"

#include "base/log.h"
#include "protocol/group_spec.h"
#include "sequencer/sequencer.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumHostCount = 3;
constexpr size_t kMaximumPeerCount = 2;
constexpr Duration kComparisonTimeout = 3s;
constexpr Duration kStallComparisonTimeout = 35s;
constexpr Duration kRoundTripMargin = 3ms;
// A probe can queue behind a request of each host. That delay would move to the idle peer with the group.
constexpr Duration kRoundTripMarginPerHost = 250us;
// A delay costs no point, and a replacement costs more of them in a larger group. So its delay must last longer.
constexpr Duration kConfirmationTimePerHost = 150ms;
// Hosts that start, or that get a new sequencer, each make several TLS handshakes with it. A successor would get those
// too.
constexpr Duration kConnectionTimePerHost = 50ms;
// Such a sequencer answers hardly any probe.
constexpr Duration kStalledRoundTrip = 200ms;
// A stall leaves a backlog of requests and handshakes at the sequencer, and none at its peers.
constexpr Duration kStallRecoveryTime = 3s;
// So does a takeover. A successor must be slow for this long per appliance that was replaced as slow.
constexpr Duration kTakeoverRecoveryTime = 10s;
constexpr int kStallMarginCount = 2;
// Stalls below grant_timeout cost no point, and a replacement does. So they must add up to this much in 30 s.
constexpr Duration kStallMargin = 1s;
constexpr Duration kStallMarginPerHost = 50ms;
constexpr Duration kMaximumStallMargin = 10s;
constexpr Duration kStallPeriod = 30s;
// Earlier replacements shorten that period, but stalls that take more than this part of the time always suffice.
constexpr int kMinimumStallPeriodInMargins = 3;
constexpr int kMaximumMarginDoublings = 4;
constexpr Duration kComparisonPause = 500ms;
// An appliance gives up its groups at most once in this period.
constexpr Duration kSlowPeriod = 5min;

std::string format_warning(const std::string& appliance, const std::string& reason) {
  return fmt::format("appliance {} was replaced as a sequencer because it is slow: {}", appliance, reason);
}

std::string describe_slowness(const pb::CompareLatency::Reply& reply) {
  return fmt::format("a host's mean round trip was {:.1f} ms to it and {:.1f} ms to another appliance",
                     Duration(reply.sequencer_round_trip_us()) / 1.0ms, Duration(reply.peer_round_trip_us()) / 1.0ms);
}

std::string describe_slowness(const pb::CountStalls::Reply& reply) {
  return fmt::format("within {:.1f} s, a host saw it stall {} times and another appliance {} times",
                     to_seconds(Duration(reply.duration_us())), reply.sequencer_stall_count(),
                     reply.peer_stall_count());
}

Duration get_round_trip(const pb::CompareLatency::Reply& reply) { return Duration(reply.sequencer_round_trip_us()); }

// A host of version 0.6.0 counts every late probe of one backlog, so its verdict needs a confirmation.
Duration get_round_trip(const pb::CountStalls::Reply& reply) {
  return reply.counts_separate_stalls() ? kStalledRoundTrip : kGrantStallTime;
}

struct SlowReason {
  std::string description;
  Duration round_trip{};
};

struct Verdicts {
  std::vector<SlowReason> slow_reasons;
  size_t reply_count = 0;
  Signal changed;
};

template <typename Request>
Task<> request_verdict(std::shared_ptr<RpcConnection> host, Request request, Duration timeout, Verdicts& verdicts) {
  const auto reply = co_await host->call(request, timeout);
  if (reply && reply->is_slow()) verdicts.slow_reasons.push_back({describe_slowness(*reply), get_round_trip(*reply)});
  ++verdicts.reply_count;
  verdicts.changed.notify_all();
}

// Returns early if most hosts have found the sequencer slow.
template <typename Request>
Task<std::vector<SlowReason>> collect_slow_reasons(std::vector<std::shared_ptr<RpcConnection>> hosts, Request request,
                                                   Duration timeout) {
  Verdicts verdicts;
  TaskScope calls;
  for (const auto& host : hosts) calls.spawn(request_verdict(host, request, timeout, verdicts));
  while (verdicts.reply_count < hosts.size() && 2 * verdicts.slow_reasons.size() <= hosts.size())
    co_await verdicts.changed.wait();
  co_return verdicts.slow_reasons;
}

}  // namespace

LatencyMonitor::LatencyMonitor(ApplianceContext& context) : context_(context) { tasks_.spawn(expire_slow_reason()); }

void LatencyMonitor::handle_slow_grants(const SourceGroupState& state, const std::string& reporting_host,
                                        bool has_stalled) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (has_stalled) last_stall_time_ = now;
  const bool compares_stalls = has_stalled && stall_comparison_.is_empty();
  if ((!compares_stalls && !round_trip_comparison_.is_empty()) || !get_own_record()->slow_reason().empty()) return;
  const auto host_count = std::ssize(state.get_host_streams().get_active_hosts());
  if (now < state.last_attachment_time + host_count * kConnectionTimePerHost) return;
  std::vector<std::shared_ptr<RpcConnection>> hosts;
  if (const auto connection = state.find_connection(reporting_host)) hosts.push_back(*connection);
  for (const auto& [host, session] : state.sessions) {
    if (host == reporting_host || hosts.size() == kMaximumHostCount) continue;
    if (const auto connection = state.find_connection(host)) hosts.push_back(*connection);
  }
  // If a replacement has not helped, the cause is probably the load, so each further one needs twice the evidence.
  const auto slow_count = static_cast<int>(list_slow_appliance_warnings(context_.membership).size());
  const int margin_factor = 1 << std::min(slow_count, kMaximumMarginDoublings);
  Comparison comparison{state.leadership.group, std::move(hosts), now, now, now};
  comparison.confirmation_time =
      now + std::max(slow_count * kTakeoverRecoveryTime, host_count * kConfirmationTimePerHost);
  if (state.get_ordering()->term() > state.get_term_base() + 1 || !state.leadership.previous_appliance.empty())
    comparison.confirmation_time = std::max(comparison.confirmation_time, state.start_time + kTakeoverRecoveryTime);
  if (compares_stalls) {
    const Duration margin = std::min(kStallMargin + host_count * kStallMarginPerHost, kMaximumStallMargin);
    pb::CountStalls request;
    request.set_margin_count(kStallMarginCount);
    request.set_margin_us(margin / 1us);
    request.set_period_us(std::max(kStallPeriod / margin_factor, kMinimumStallPeriodInMargins * margin) / 1us);
    stall_comparison_.spawn(compare_with_peers(comparison, request, kStallComparisonTimeout));
  }
  if (!round_trip_comparison_.is_empty()) return;
  comparison.stall_confirmation_time = now + kStallRecoveryTime + host_count * kConnectionTimePerHost;
  pb::CompareLatency request;
  request.set_margin_us(margin_factor * (kRoundTripMargin + host_count * kRoundTripMarginPerHost) / 1us);
  round_trip_comparison_.spawn(compare_with_peers(comparison, request, kComparisonTimeout));
}

std::vector<pb::ApplianceRecord> LatencyMonitor::select_peers(bool allows_slow_peer) const {
  std::vector<pb::ApplianceRecord> peers = context_.membership.list_available_appliances();
  std::erase_if(peers, [this](const pb::ApplianceRecord& peer) { return peer.name() == context_.config.name; });
  std::ranges::sort(peers, {}, [this](const pb::ApplianceRecord& peer) {
    return std::pair(!peer.slow_reason().empty(), context_.membership.get_response_time(peer.name()));
  });
  const size_t unmarked_count = std::ranges::count(peers, "", &pb::ApplianceRecord::slow_reason);
  peers.resize(std::min({peers.size(), kMaximumPeerCount, std::max<size_t>(unmarked_count, allows_slow_peer ? 1 : 0)}));
  return peers;
}

template <typename Request>
Task<> LatencyMonitor::compare_with_peers(Comparison comparison, Request request, Duration timeout) {
  constexpr bool kCountsStalls = std::is_same_v<Request, pb::CountStalls>;
  const std::string& group = comparison.group;
  const auto& hosts = comparison.hosts;
  request.set_sequencer_address(context_.config.address);
  const std::vector<pb::ApplianceRecord> peers = select_peers(/*allows_slow_peer=*/kCountsStalls);
  for (const pb::ApplianceRecord& peer : peers) request.add_peer_addresses(peer.address());
  if (peers.empty() || hosts.empty()) co_return;
  std::vector<SlowReason> reasons = co_await collect_slow_reasons(hosts, request, timeout);
  const auto has_majority = [&] { return 2 * reasons.size() > hosts.size(); };
  // A host can miss packet loss by chance, and under a light load the next slow grant is seconds away.
  if (!reasons.empty() && !has_majority()) reasons = co_await collect_slow_reasons(hosts, request, timeout);
  const auto is_confirmed = [&] {
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    const auto [fastest, slowest] = std::ranges::minmax(reasons, {}, &SlowReason::round_trip);
    if (fastest.round_trip >= kStalledRoundTrip) return now >= comparison.stall_confirmation_time;
    const bool follows_stall =
        last_stall_time_ + kStallRecoveryTime > comparison.start_time || slowest.round_trip >= kGrantStallTime;
    return now >= comparison.confirmation_time && (!follows_stall || now >= comparison.start_time + kStallRecoveryTime);
  };
  while (has_majority() && !is_confirmed()) reasons = co_await collect_slow_reasons(hosts, request, timeout);
  if (has_majority() && get_own_record()->slow_reason().empty()) {
    TIDEMARK_PROBE("source_slow_sequencer_replaced");
    const std::string& reason = reasons.front().description;
    spdlog::warn("sequencer_slow group={} reason={:?}", group, reason);
    if (co_await commit_slow_reason(context_.config.name, reason)) {
      context_.events.record_event(group, "sequencer_slow", format_warning(context_.config.name, reason));
      // The election would not prefer a peer that is still marked.
      if (!peers.front().slow_reason().empty()) std::ignore = co_await commit_slow_reason(peers.front().name(), "");
    }
  }
  co_await sleep_for(context_.runtime, kComparisonPause);
}

Task<> LatencyMonitor::expire_slow_reason() {
  while (true) {
    while (get_own_record()->slow_reason().empty()) co_await context_.mirror.get_change_signal().wait();
    co_await sleep_for(context_.runtime, kSlowPeriod);
    std::ignore = co_await commit_slow_reason(context_.config.name, "");
  }
}

Task<Status> LatencyMonitor::commit_slow_reason(std::string appliance, std::string reason) {
  const auto stored = context_.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + appliance);
  if (!stored.exists()) co_return make_error(ErrorCode::kNotFound, "key={} is missing", stored.key);
  pb::ApplianceRecord record = *stored;
  record.set_slow_reason(std::move(reason));
  co_return co_await context_.mirror.commit({{stored.get_condition()}, {make_put(stored.key, record)}});
}

Versioned<pb::ApplianceRecord> LatencyMonitor::get_own_record() const {
  return context_.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + context_.config.name);
}

std::vector<std::string> list_slow_appliance_warnings(const Membership& membership) {
  std::vector<std::string> warnings;
  for (const pb::ApplianceRecord& record : membership.list_appliances()) {
    if (!record.slow_reason().empty()) warnings.push_back(format_warning(record.name(), record.slow_reason()));
  }
  return warnings;
}

}  // namespace tidemark
