#include "source/latency_monitor.h"

#include "base/log.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumHostCount = 3;
constexpr int kMaximumPeerCount = 2;
constexpr Duration kComparisonTimeout = 3s;
constexpr Duration kComparisonPause = 500ms;
// An appliance gives up its groups at most once in this period.
constexpr Duration kSlowPeriod = 5min;

std::string format_warning(const std::string& appliance, const std::string& reason) {
  return fmt::format("appliance {} was replaced as a sequencer because it is slow: {}", appliance, reason);
}

Task<std::vector<ReplyResult<pb::CompareLatency>>> collect_slow_replies(
    std::vector<std::shared_ptr<RpcConnection>> hosts, pb::CompareLatency request) {
  std::vector<Task<ReplyResult<pb::CompareLatency>>> calls;
  calls.reserve(hosts.size());
  for (const auto& host : hosts) calls.push_back(host->call(request, kComparisonTimeout));
  auto slow_replies = co_await wait_for_all(std::move(calls));
  std::erase_if(slow_replies, [](const auto& reply) { return !reply || !reply->is_slow(); });
  co_return slow_replies;
}

}  // namespace

LatencyMonitor::LatencyMonitor(ApplianceContext& context) : context_(context) { tasks_.spawn(expire_slow_reason()); }

void LatencyMonitor::handle_slow_grants(const SourceGroupState& state, const std::string& reporting_host) {
  if (!comparison_.is_empty() || !get_own_record()->slow_reason().empty()) return;
  pb::CompareLatency request;
  request.set_sequencer_address(context_.config.address);
  for (const pb::ApplianceRecord& peer : context_.membership.list_available_appliances()) {
    const bool is_candidate = peer.name() != context_.config.name && peer.slow_reason().empty();
    if (is_candidate && request.peer_addresses_size() < kMaximumPeerCount) request.add_peer_addresses(peer.address());
  }
  std::vector<std::shared_ptr<RpcConnection>> hosts;
  if (const auto connection = state.find_connection(reporting_host)) hosts.push_back(*connection);
  for (const auto& [host, session] : state.sessions) {
    if (host == reporting_host || hosts.size() == kMaximumHostCount) continue;
    if (const auto connection = state.find_connection(host)) hosts.push_back(*connection);
  }
  if (request.peer_addresses().empty() || hosts.empty()) return;
  comparison_.spawn(compare_with_peers(state.leadership.group, std::move(hosts), std::move(request)));
}

Task<> LatencyMonitor::compare_with_peers(std::string group, std::vector<std::shared_ptr<RpcConnection>> hosts,
                                          pb::CompareLatency request) {
  auto slow_replies = co_await collect_slow_replies(hosts, request);
  const auto has_majority = [&] { return 2 * slow_replies.size() > hosts.size(); };
  // A host can miss packet loss by chance, and under a light load the next slow grant is seconds away.
  if (!slow_replies.empty() && !has_majority()) slow_replies = co_await collect_slow_replies(hosts, request);
  if (has_majority()) {
    TIDEMARK_PROBE("source_slow_sequencer_replaced");
    const pb::CompareLatency::Reply& reply = *slow_replies.front();
    const std::string reason =
        fmt::format("a host's mean round trip was {:.1f} ms to it and {:.1f} ms to another appliance",
                    Duration(reply.sequencer_round_trip_us()) / 1.0ms, Duration(reply.peer_round_trip_us()) / 1.0ms);
    spdlog::warn("sequencer_slow group={} reason={:?}", group, reason);
    if (co_await commit_slow_reason(reason)) {
      context_.events.record_event(group, "sequencer_slow", format_warning(context_.config.name, reason));
    }
  }
  co_await sleep_for(context_.runtime, kComparisonPause);
}

Task<> LatencyMonitor::expire_slow_reason() {
  while (true) {
    while (get_own_record()->slow_reason().empty()) co_await context_.mirror.get_change_signal().wait();
    co_await sleep_for(context_.runtime, kSlowPeriod);
    std::ignore = co_await commit_slow_reason("");
  }
}

Task<Status> LatencyMonitor::commit_slow_reason(std::string reason) {
  const auto stored = get_own_record();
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
