#include "splitter/shipping/relay_pool.h"

#include "base/log.h"
#include "control/site.pb.h"
#include "protocol/stream.pb.h"
#include "rpc/channel_selection.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kSilenceBeforePing = 250ms;
constexpr Duration kPingTimeout = 500ms;
constexpr uint32_t kBulkConnectionCount = 4;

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
  co_return co_await std::move(reply);
}

Task<Result<IncomingMessage>> RelayClient::run_call(MethodId method_id, OutgoingMessage request, Duration timeout) {
  const bool has_small_reply =
      method_id == get_method_id<pb::AppendBatch>() || method_id == get_method_id<pb::OpenEpoch>();
  const bool is_small = has_small_reply && select_channel_class(request.payload) == ChannelClass::kControl;
  const uint64_t bulk_bytes = is_small ? 0 : get_total_size(request.payload);
  const uint32_t bulk_index = bulk_connections_.begin_request(bulk_bytes);
  const ScopeExit end_request([&] { bulk_connections_.end_request(bulk_index, bulk_bytes); });
  RpcClient& client = is_small ? control_client_ : clients_.get_client(address_, ChannelClass::kBulk, bulk_index);
  auto reply = co_await client.call_raw(method_id, std::move(request), timeout);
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

void RelayPool::set_addresses(const std::vector<std::string>& addresses) {
  if (addresses.empty()) return;
  if (current_.empty()) next_index_ = runtime_.generate_random() % addresses.size();
  current_.clear();
  for (const std::string& address : addresses) {
    current_.push_back(&relays_.try_emplace(address, runtime_, clients_, address).first->second);
  }
}

RelayClient& RelayPool::select_relay(const RelayClient* avoided) {
  for (size_t attempt = 0; attempt < current_.size(); ++attempt) {
    RelayClient* relay = current_[next_index_++ % current_.size()];
    if (relay != avoided && !relay->is_suspected()) return *relay;
  }
  RelayClient* relay = current_[next_index_++ % current_.size()];
  return relay != avoided ? *relay : *current_[next_index_++ % current_.size()];
}

}  // namespace tidemark::splitter
