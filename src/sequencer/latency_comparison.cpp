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
constexpr Duration kMinimumStallTime = 52ms;
// Fewer stalls, however long, do not predict another.
constexpr uint32_t kMinimumStallCount = 3;
constexpr Duration kStallProbeInterval = 5ms;
constexpr Duration kStallProbeTimeout = 2s;
// A pause of the host delays the replies of all appliances, which are counted within this time of each other.
constexpr Duration kStallSettlingTime = 20ms;

RpcClient& get_probe_client(RpcClientPool& clients, const std::string& address) {
  return clients.get_client(address, ChannelClass::kGrant, kProbeConnectionIndex);
}

// Consecutive late probes are one stall. compare_latency judges a steady delay.
struct Stalls {
  uint32_t count = 0;
  uint32_t timeout_count = 0;  // Of the stalls that a write would hardly have waited for.
  Duration total_time{};
};

// Each of a peer's consecutive timeouts counts, since it is no better successor.
Task<> measure_stalls(Runtime& runtime, RpcClient& client, Duration grant_timeout, bool is_peer, Stalls& stalls,
                      Signal& counted) {
  std::ignore = co_await client.call(pb::ProbeLatency(), kConnectTimeout);
  for (bool was_late = false, had_timed_out = false;;) {
    co_await sleep_for(runtime, kStallProbeInterval);
    const MonotonicTime start_time = runtime.get_monotonic_time();
    const bool is_answered = (co_await client.call(pb::ProbeLatency(), kStallProbeTimeout)).has_value();
    const Duration round_trip = runtime.get_monotonic_time() - start_time;
    const bool has_timed_out = !is_answered || round_trip >= grant_timeout * 3 / 4;
    const bool is_late = has_timed_out || round_trip >= kMinimumStallTime;
    if (has_timed_out && (!had_timed_out || is_peer)) ++stalls.timeout_count;
    had_timed_out = is_late && (had_timed_out || has_timed_out);
    if (!std::exchange(was_late, is_late) && is_late) ++stalls.count;
    if (!is_late) continue;
    stalls.total_time += is_answered ? round_trip : std::max(round_trip, kMinimumStallTime);
    if (!is_peer) counted.notify_all();
  }
}

bool exceeds_stall_margin(const pb::CountStalls& request, const Stalls& sequencer, const Stalls& peer) {
  if (sequencer.timeout_count >= kSlowFactor * peer.timeout_count + request.margin_count()) return true;
  return request.margin_us() != 0 && sequencer.count >= kMinimumStallCount &&
         sequencer.total_time >= kSlowFactor * peer.total_time + Duration(request.margin_us());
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
  Stalls sequencer;
  std::vector<Stalls> peers(request.peer_addresses_size());
  Signal counted;
  TaskScope probes;
  const auto start_probes = [&](const std::string& address, Stalls& stalls) {
    const bool is_peer = address != request.sequencer_address();
    probes.spawn(measure_stalls(runtime, get_probe_client(clients, address), grant_timeout, is_peer, stalls, counted));
  };
  start_probes(request.sequencer_address(), sequencer);
  for (int index = 0; index < request.peer_addresses_size(); ++index)
    start_probes(request.peer_addresses(index), peers[index]);
  pb::CountStalls::Reply reply;
  reply.set_counts_separate_stalls(true);
  const Duration period =
      request.period_us() > 0 ? std::min(Duration(request.period_us()), kStallPeriod) : kStallPeriod;
  const MonotonicTime start_time = runtime.get_monotonic_time();
  for (Stalls compared; !reply.is_slow() && Duration(reply.duration_us()) < period;) {
    co_await wait_until(runtime, counted, period - Duration(reply.duration_us()),
                        [&] { return sequencer.total_time != compared.total_time; });
    compared = sequencer;
    co_await sleep_for(runtime, kStallSettlingTime);
    reply.set_sequencer_stall_count(compared.count);
    reply.set_peer_stall_count(std::ranges::min(peers, {}, &Stalls::count).count);
    reply.set_is_slow(
        std::ranges::any_of(peers, [&](const Stalls& peer) { return exceeds_stall_margin(request, compared, peer); }));
    reply.set_duration_us((runtime.get_monotonic_time() - start_time).count());
  }
  co_return reply;
}

}  // namespace tidemark
