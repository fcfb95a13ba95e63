#include "sequencer/latency_comparison.h"

namespace tidemark {
namespace {

// The appliances are probed concurrently, so that a delay on the host affects all of them. The sequencer is slow if
// kSlowRoundCount rounds find it slow before kNormalRoundCount rounds do not.
constexpr Duration kRoundDuration = 250ms;
constexpr int kSlowRoundCount = 3;
constexpr int kNormalRoundCount = 2;
constexpr int kSlowFactor = 2;
constexpr Duration kProbeInterval = 1ms;
// A new sequencer first completes several TLS handshakes with every host, which says nothing about its later speed.
constexpr Duration kConnectTimeout = 1500ms;
// No grant uses it, so a lost probe delays no write.
constexpr uint32_t kProbeConnectionIndex = UINT32_MAX;

// A stall that recurs within a third of this period is found.
constexpr Duration kStallPeriod = 30s;
constexpr Duration kStallProbeInterval = 5ms;
constexpr Duration kStallProbeTimeout = 2s;
// A pause of the host delays the replies of all appliances, which are counted within this time of each other.
constexpr Duration kStallSettlingTime = 20ms;

RpcClient& get_probe_client(RpcClientPool& clients, const std::string& address) {
  return clients.get_client(address, ChannelClass::kGrant, kProbeConnectionIndex);
}

// Consecutive unanswered probes of the sequencer count once. Those of a peer all count, since it is no better
// successor.
Task<> count_late_probes(Runtime& runtime, RpcClient& client, Duration stall_time, bool is_peer, uint32_t& stall_count,
                         Signal& counted) {
  std::ignore = co_await client.call(pb::ProbeLatency(), kConnectTimeout);
  for (bool was_answered = true;;) {
    co_await sleep_for(runtime, kStallProbeInterval);
    const MonotonicTime start_time = runtime.get_monotonic_time();
    const bool is_answered = (co_await client.call(pb::ProbeLatency(), kStallProbeTimeout)).has_value();
    const bool is_late = !is_answered || runtime.get_monotonic_time() - start_time >= stall_time;
    if ((std::exchange(was_answered, is_answered) || is_peer) && is_late) {
      ++stall_count;
      counted.notify_all();
    }
  }
}

// One probe is in flight at a time, so the mean includes the retransmission timeout of each lost packet.
Task<Duration> measure_mean_round_trip(Runtime& runtime, RpcClient& client) {
  const MonotonicTime end_time = runtime.get_monotonic_time() + kRoundDuration;
  Duration total_time{};
  int reply_count = 0;
  for (MonotonicTime start_time; (start_time = runtime.get_monotonic_time()) < end_time;) {
    if (!co_await client.call(pb::ProbeLatency(), end_time - start_time)) {
      total_time += end_time - start_time;
      break;
    }
    total_time += runtime.get_monotonic_time() - start_time;
    ++reply_count;
    co_await sleep_for(runtime, kProbeInterval);
  }
  co_return total_time / std::max(reply_count, 1);
}

}  // namespace

Task<ReplyResult<pb::CompareLatency>> compare_latency(Runtime& runtime, RpcClientPool& clients,
                                                      pb::CompareLatency request) {
  if (request.peer_addresses().empty()) co_return make_error(ErrorCode::kInvalidArgument, "peer_addresses is empty");
  const auto measure = [&](const std::string& address) {
    return measure_mean_round_trip(runtime, get_probe_client(clients, address));
  };
  std::ignore =
      co_await get_probe_client(clients, request.sequencer_address()).call(pb::ProbeLatency(), kConnectTimeout);
  pb::CompareLatency::Reply reply;
  int slow_count = 0;
  int normal_count = 0;
  while (slow_count < kSlowRoundCount && normal_count < kNormalRoundCount) {
    std::vector<Task<Duration>> measurements;
    measurements.push_back(measure(request.sequencer_address()));
    for (const std::string& address : request.peer_addresses()) measurements.push_back(measure(address));
    const std::vector<Duration> round_trips = co_await wait_for_all(std::move(measurements));
    const Duration peer_round_trip = std::ranges::min(std::span(round_trips).subspan(1));
    reply.set_is_slow(round_trips.front() > kSlowFactor * peer_round_trip + Duration(request.margin_us()));
    reply.set_sequencer_round_trip_us(round_trips.front().count());
    reply.set_peer_round_trip_us(peer_round_trip.count());
    ++(reply.is_slow() ? slow_count : normal_count);
  }
  co_return reply;
}

Task<ReplyResult<pb::CountStalls>> count_stalls(Runtime& runtime, RpcClientPool& clients, Duration grant_timeout,
                                                pb::CountStalls request) {
  if (request.peer_addresses().empty()) co_return make_error(ErrorCode::kInvalidArgument, "peer_addresses is empty");
  const Duration stall_time = grant_timeout * 3 / 4;
  uint32_t sequencer_count = 0;
  std::vector<uint32_t> peer_counts(request.peer_addresses_size());
  Signal counted;
  TaskScope probes;
  const auto start_probes = [&](const std::string& address, uint32_t& stall_count) {
    const bool is_peer = address != request.sequencer_address();
    probes.spawn(
        count_late_probes(runtime, get_probe_client(clients, address), stall_time, is_peer, stall_count, counted));
  };
  start_probes(request.sequencer_address(), sequencer_count);
  for (int index = 0; index < request.peer_addresses_size(); ++index)
    start_probes(request.peer_addresses(index), peer_counts[index]);
  pb::CountStalls::Reply reply;
  const MonotonicTime start_time = runtime.get_monotonic_time();
  while (!reply.is_slow() && Duration(reply.duration_us()) < kStallPeriod) {
    const Duration remaining_time = kStallPeriod - Duration(reply.duration_us());
    co_await wait_until(runtime, counted, remaining_time,
                        [&] { return sequencer_count != reply.sequencer_stall_count(); });
    reply.set_sequencer_stall_count(sequencer_count);
    co_await sleep_for(runtime, kStallSettlingTime);
    reply.set_peer_stall_count(std::ranges::min(peer_counts));
    reply.set_is_slow(reply.sequencer_stall_count() >= kSlowFactor * reply.peer_stall_count() + request.margin_count());
    reply.set_duration_us((runtime.get_monotonic_time() - start_time).count());
  }
  co_return reply;
}

}  // namespace tidemark
