#include "rpc/client.h"

namespace tidemark {
namespace {

constexpr Duration kConnectTimeout = 6s;
constexpr Duration kReconnectDelay = 50ms;
// TCP's retransmission backoff can leave a connection silent long after a partition has healed.
constexpr Duration kSilenceLimit = 5s;

}  // namespace

RpcClient::RpcClient(Runtime& runtime, RpcDispatcher& dispatcher, std::string address, ChannelClass channel_class,
                     std::string peer_name)
    : runtime_(runtime),
      dispatcher_(dispatcher),
      address_(std::move(address)),
      channel_class_(channel_class),
      peer_name_(std::move(peer_name)) {}

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the process anywhere.
RpcClient::~RpcClient() {
  if (connection_) connection_->close("the client stopped");
}

Task<Result<IncomingMessage>> RpcClient::call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  if (!is_connected()) CO_RETURN_IF_ERROR(co_await wait_for_connection(timeout));
  const std::shared_ptr<RpcConnection> connection = connection_;
  if (connection->get_last_receive_time() >= first_unanswered_call_time_) first_unanswered_call_time_ = start_time;
  auto reply = co_await connection->call_raw(method_id, std::move(request),
                                             start_time + timeout - runtime_.get_monotonic_time());
  if (has_error_code(reply, ErrorCode::kTimeout) &&
      runtime_.get_monotonic_time() - std::max(first_unanswered_call_time_, connection->get_last_receive_time()) >=
          kSilenceLimit) {
    connection->close("it stayed silent");
  }
  co_return reply;
}

void RpcClient::close_idle_connection(Duration idle_time) {
  if (!is_connected() || connection_->has_calls()) return;
  if (runtime_.get_monotonic_time() - connection_->get_last_receive_time() >= idle_time)
    connection_->close("it was idle");
}

Task<Status> RpcClient::wait_for_connection(Duration timeout) {
  if (!is_connecting_) tasks_.spawn(connect());
  if (is_connecting_) co_await wait_for_signal(runtime_, connect_finished_, timeout);
  if (is_connected()) co_return Status();
  if (is_connecting_) {
    co_return make_error(ErrorCode::kTimeout, "no connection to address={} within timeout_ms={}", address_,
                         timeout / 1ms);
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot connect to address={}: {}", address_, connect_error_.message);
}

Task<> RpcClient::connect() {
  is_connecting_ = true;
  const Duration delay = next_connect_time_ - runtime_.get_monotonic_time();
  if (delay > 0us) co_await sleep_for(runtime_, delay);
  auto channel =
      co_await run_with_timeout(runtime_, kConnectTimeout, runtime_.get_network().connect(address_, channel_class_));
  next_connect_time_ = runtime_.get_monotonic_time() + kReconnectDelay;
  if (channel && !peer_name_.empty() && (*channel)->get_peer().name != peer_name_) {
    connect_error_.message = fmt::format("the peer there is {:?}, not {:?}", (*channel)->get_peer().name, peer_name_);
  } else if (channel) {
    connection_ = std::make_shared<RpcConnection>(runtime_, dispatcher_, std::move(*channel));
    connection_->start();
    connect_error_.message = "the peer closed the connection";
  } else {
    connect_error_ = std::move(channel).error();
  }
  is_connecting_ = false;
  connect_finished_.notify_all();
}

RpcClient& RpcClientPool::get_client(const std::string& address, ChannelClass channel_class, uint32_t connection_index,
                                     const std::string& peer_name) {
  const auto client = clients_.find(std::tie(address, channel_class, connection_index, peer_name));
  if (client != clients_.end()) return client->second;
  return clients_
      .try_emplace({address, channel_class, connection_index, peer_name}, runtime_, dispatcher_, address, channel_class,
                   peer_name)
      .first->second;
}

}  // namespace tidemark
