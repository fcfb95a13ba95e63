#include "splitter/shipping/relay_pool.h"

#include "base/log.h"
#include "control/site.pb.h"
#include "io/execution/ticks.h"
#include "protocol/host.pb.h"
#include "protocol/stream.pb.h"
#include "rpc/channel_selection.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kSilenceBeforePing = 250ms;
constexpr Duration kPingTimeout = 500ms;
constexpr uint32_t kBulkConnectionCount = 4;
constexpr Duration kConnectionIdleTimeout = 3s;
// Under overload, a host alternates between relays, and must not repeat its TLS handshakes each time.
constexpr Duration kUsedRelayRetention = 1min;
// The mean. The hosts compare at random times, so that they do not all move to the same relay.
constexpr Duration kLoadComparisonInterval = 3s;
constexpr uint64_t kBusyHostBytesPerSecond = kMebibyte;
// A move must lower the higher of two loads by this part of it, which exceeds the noise of their measurements.
constexpr uint64_t kLoadMarginDivisor = 16;

}  // namespace

RelayClient::RelayClient(Runtime& runtime, RpcClientPool& clients, std::string address)
    : runtime_(runtime),
      address_(std::move(address)),
      clients_(clients),
      bulk_connections_(kBulkConnectionCount),
      control_client_(clients.get_client(address_, ChannelClass::kControl)),
      last_answer_time_(runtime.get_monotonic_time()) {}

Task<Result<IncomingMessage>> RelayClient::call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) {
  if (calls_.is_empty()) last_reply_time_ = runtime_.get_monotonic_time();
  auto reply = run_in_scope(calls_, run_call(method_id, std::move(request), timeout));
  if (monitor_.is_empty()) monitor_.spawn(monitor_liveness());
  auto result = co_await std::move(reply);
  if (calls_.is_empty()) monitor_.cancel_all();
  co_return result;
}

Task<Result<IncomingMessage>> RelayClient::run_call(MethodId method_id, OutgoingMessage request, Duration timeout) {
  const bool has_small_reply =
      method_id == get_method_id<pb::AppendBatch>() || method_id == get_method_id<pb::OpenEpoch>();
  const bool is_small = has_small_reply && select_channel_class(request.payload) == ChannelClass::kControl;
  const uint64_t bulk_bytes = is_small ? 0 : get_total_size(request.payload);
  const uint32_t bulk_index = bulk_connections_.begin_request(bulk_bytes);
  const ScopeExit end_request([&] { bulk_connections_.end_request(bulk_index, bulk_bytes); });
  RpcClient& client = is_small ? control_client_ : clients_.get_client(address_, ChannelClass::kBulk, bulk_index);
  transferred_bytes_ += get_total_size(request.payload);
  auto reply = co_await client.call_raw(method_id, std::move(request), timeout);
  if (reply) transferred_bytes_ += reply->payload.size();
  is_suspected_ = !reply && is_retryable(reply.error());
  if (!is_suspected_) last_answer_time_ = last_reply_time_ = runtime_.get_monotonic_time();
  co_return reply;
}

Task<> RelayClient::monitor_liveness() {
  while (!calls_.is_empty()) {
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (now < last_reply_time_ + kSilenceBeforePing) {
      co_await sleep_for(runtime_, last_reply_time_ + kSilenceBeforePing - now);
      continue;
    }
    const auto reply = co_await control_client_.call(pb::Ping(), kPingTimeout);
    if (!reply && is_retryable(reply.error()) && last_reply_time_ <= now) {
      TIDEMARK_PROBE("splitter_relay_unresponsive");
      if (!is_suspected_) spdlog::warn("relay_unresponsive address={} error={}", address_, reply.error().message);
      is_suspected_ = true;
      calls_.cancel_all();
    }
    last_reply_time_ = runtime_.get_monotonic_time();
  }
}

Task<std::optional<uint64_t>> RelayClient::fetch_load() {
  const auto reply = co_await control_client_.call(pb::GetRelayLoad(), kPingTimeout);
  co_return reply ? std::optional(reply->bytes_per_second()) : std::nullopt;
}

void RelayClient::close_idle_connections() {
  if (runtime_.get_monotonic_time() - kUsedRelayRetention < last_reply_time_) return;
  control_client_.close_idle_connection(kConnectionIdleTimeout);
  for (uint32_t index = 0; index < kBulkConnectionCount; ++index)
    clients_.get_client(address_, ChannelClass::kBulk, index).close_idle_connection(kConnectionIdleTimeout);
}

RelayPool::RelayPool(Runtime& runtime, RpcClientPool& clients) : runtime_(runtime), clients_(clients) {
  tasks_.spawn(maintain_relays());
}

// A new relay gets a random position, so it takes its share of the hosts, and the others keep theirs.
void RelayPool::set_addresses(const std::vector<std::string>& addresses) {
  if (addresses.empty()) return;
  std::erase_if(current_,
                [&](const RelayClient* relay) { return std::ranges::count(addresses, relay->get_address()) == 0; });
  for (const std::string& address : addresses) {
    RelayClient* relay = &relays_.try_emplace(address, runtime_, clients_, address).first->second;
    if (std::ranges::count(current_, relay) != 0) continue;
    current_.insert(current_.begin() + static_cast<ptrdiff_t>(runtime_.generate_random() % (current_.size() + 1)),
                    relay);
  }
}

Task<> RelayPool::maintain_relays() {
  MonotonicTime sample_time = runtime_.get_monotonic_time();
  while (true) {
    co_await sleep_until_tick(runtime_, kLoadComparisonInterval);
    const std::span preferred_relays(current_.data(), std::min(current_.size(), kPreferredRelayCount));
    uint64_t transferred_bytes = 0;
    for (auto& [address, relay] : relays_) {
      transferred_bytes += relay.take_transferred_bytes();
      if (std::ranges::count(preferred_relays, &relay) == 0) relay.close_idle_connections();
    }
    const MonotonicTime now = runtime_.get_monotonic_time();
    const uint64_t elapsed_ms = std::max<int64_t>((now - std::exchange(sample_time, now)) / 1ms, 1);
    const uint64_t bytes_per_second = transferred_bytes * 1000 / elapsed_ms;
    if (bytes_per_second < kBusyHostBytesPerSecond) continue;
    co_await sleep_for(runtime_, Duration(runtime_.generate_random() % kLoadComparisonInterval.count()));
    co_await compare_loads(bytes_per_second);
  }
}

Task<> RelayPool::compare_loads(uint64_t host_bytes_per_second) {
  if (current_.size() <= kPreferredRelayCount) co_return;
  const std::vector<RelayClient*> relays = current_;
  const size_t other_index = kPreferredRelayCount + runtime_.generate_random() % (relays.size() - kPreferredRelayCount);
  std::vector<Task<std::optional<uint64_t>>> calls;
  calls.reserve(kPreferredRelayCount);
  for (size_t index = 0; index < kPreferredRelayCount; ++index) calls.push_back(relays[index]->fetch_load());
  calls.push_back(relays[other_index]->fetch_load());
  const std::vector<std::optional<uint64_t>> loads = co_await wait_for_all(std::move(calls));
  const auto highest_load = std::max_element(loads.begin(), loads.end() - 1);
  if (current_ != relays || relays[other_index]->is_suspected() || !loads.back() || !*highest_load) co_return;
  const uint64_t new_load = *loads.back() + host_bytes_per_second / kPreferredRelayCount;
  if (new_load >= **highest_load - **highest_load / kLoadMarginDivisor) co_return;
  RelayClient*& replaced = current_[highest_load - loads.begin()];
  spdlog::debug("relay_replaced address={} new_address={}", replaced->get_address(),
                relays[other_index]->get_address());
  std::swap(replaced, current_[other_index]);
}

RelayClient& RelayPool::select_relay(const RelayClient* avoided) {
  std::vector<RelayClient*> candidates;
  for (RelayClient* relay : current_) {
    if (relay != avoided && !relay->is_suspected() && candidates.size() < kPreferredRelayCount)
      candidates.push_back(relay);
  }
  if (!candidates.empty()) return *candidates[next_index_++ % candidates.size()];
  RelayClient* relay = current_[next_index_++ % current_.size()];
  return relay != avoided ? *relay : *current_[next_index_++ % current_.size()];
}

}  // namespace tidemark::splitter
