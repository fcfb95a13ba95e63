#include "sequencer/latency_comparison.h"

namespace tidemark {
namespace {

// The appliances are probed concurrently, so that a delay on the host affects all of them. The sequencer is slow if
// kSlowRoundCount rounds find it slow before kNormalRoundCount rounds do not.
constexpr Duration kRoundDuration = 250ms;
constexpr int kSlowRoundCount = 3;
constexpr int kNormalRoundCount = 2;
constexpr int kSlowFactor = 2;
constexpr Duration kSlowMargin = 3ms;
constexpr Duration kProbeInterval = 1ms;
// A new sequencer first completes several TLS handshakes with every host, which says nothing about its later speed.
constexpr Duration kConnectTimeout = 1500ms;
// No grant uses it, so a lost probe delays no write.
constexpr uint32_t kProbeConnectionIndex = UINT32_MAX;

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
  const auto get_probe_client = [&](const std::string& address) -> RpcClient& {
    return clients.get_client(address, ChannelClass::kGrant, kProbeConnectionIndex);
  };
  const auto measure = [&](const std::string& address) {
    return measure_mean_round_trip(runtime, get_probe_client(address));
  };
  std::ignore = co_await get_probe_client(request.sequencer_address()).call(pb::ProbeLatency(), kConnectTimeout);
  pb::CompareLatency::Reply reply;
  int slow_count = 0;
  int normal_count = 0;
  while (slow_count < kSlowRoundCount && normal_count < kNormalRoundCount) {
    std::vector<Task<Duration>> measurements;
    measurements.push_back(measure(request.sequencer_address()));
    for (const std::string& address : request.peer_addresses()) measurements.push_back(measure(address));
    const std::vector<Duration> round_trips = co_await wait_for_all(std::move(measurements));
    const Duration peer_round_trip = std::ranges::min(std::span(round_trips).subspan(1));
    reply.set_is_slow(round_trips.front() > kSlowFactor * peer_round_trip + kSlowMargin);
    reply.set_sequencer_round_trip_us(round_trips.front().count());
    reply.set_peer_round_trip_us(peer_round_trip.count());
    ++(reply.is_slow() ? slow_count : normal_count);
  }
  co_return reply;
}

}  // namespace tidemark
