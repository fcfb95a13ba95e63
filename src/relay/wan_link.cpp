#include "relay/wan_link.h"

#include "protocol/stream.pb.h"
#include "rpc/channel_selection.h"

namespace tidemark {
namespace {

// TCP fails a connection that makes no progress, so this only guards against a proxy that discards data. It doubles
// whenever it expires, so that a request finishes on a link of any speed.
constexpr Duration kInitialCallTimeout = 10min;
constexpr Duration kMaximumCallTimeout = 24h;
constexpr Duration kConnectionProbeInterval = 10s;
constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 10s;

}  // namespace

// Index 0 is left to the appliances' other calls. Large requests use the next ones, so that no commit's reply follows
// the data of a restore.
WanLink::WanLink(Runtime& runtime, Router& router, std::string appliance, uint32_t connection_count)
    : runtime_(runtime),
      router_(router),
      appliance_(std::move(appliance)),
      connection_count_(connection_count),
      batch_connections_{{{1 + connection_count, ConnectionBalancer(connection_count)},
                          {1 + 2 * connection_count, ConnectionBalancer(connection_count)},
                          {1 + 3 * connection_count, ConnectionBalancer(connection_count)}}},
      call_timeout_(kInitialCallTimeout) {}

RpcCaller& WanLink::get_route(ChannelClass channel_class, uint32_t connection_index) {
  return router_.get_appliance_route(Site::kRecovery, appliance_, channel_class, connection_index);
}

Task<Result<IncomingMessage>> WanLink::call_route(RpcCaller& route, MethodId method_id, OutgoingMessage request) {
  const Duration timeout = call_timeout_;
  const MonotonicTime deadline = runtime_.get_monotonic_time() + timeout;
  auto reply = co_await wait_for_first(route.call_raw(method_id, std::move(request), timeout), probe_connection(route));
  if (runtime_.get_monotonic_time() >= deadline) {
    call_timeout_ = std::clamp(2 * timeout, call_timeout_, kMaximumCallTimeout);
  }
  co_return reply;
}

// Never returns. A machine that has restarted resets a connection only when it receives something on it.
Task<Result<IncomingMessage>> WanLink::probe_connection(RpcCaller& route) {
  while (true) {
    co_await sleep_for(runtime_, kConnectionProbeInterval);
    // The ping can queue behind a large request. An expiry of the call's own timeout would close the connection.
    std::ignore = co_await run_with_timeout(runtime_, kPingTimeout, route.call(pb::Ping(), kMaximumCallTimeout));
  }
}

Task<bool> WanLink::confirm_reachability() {
  const Semaphore::Reservation lock = co_await ping_mutex_.acquire();
  if (runtime_.get_monotonic_time() >= next_ping_time_) {
    is_reachable_ = (co_await get_route(ChannelClass::kControl, 0).call(pb::Ping(), kPingTimeout)).has_value();
    next_ping_time_ = runtime_.get_monotonic_time() + kPingInterval;
  }
  co_return is_reachable_;
}

Task<Result<IncomingMessage>> WanLink::send_request(MethodId method_id, OutgoingMessage request, bool is_large) {
  RpcCaller& route = is_large ? get_route(ChannelClass::kBulk, 1 + large_request_count_++ % connection_count_)
                              : get_route(ChannelClass::kControl, 0);
  return call_route(route, method_id, std::move(request));
}

Task<Result<IncomingMessage>> WanLink::send_batch(BatchClass batch_class, OutgoingMessage request) {
  const MethodId method_id = get_method_id<pb::AppendBatch>();
  ConnectionSet& connections = batch_connections_.at(std::to_underlying(batch_class));
  if (select_channel_class(request.payload) == ChannelClass::kControl) {
    if (batch_class == BatchClass::kSynchronous && !std::exchange(has_sent_synchronous_batch_, true))
      tasks_.spawn(open_connection(connections.first_index));
    RpcCaller& route = get_route(ChannelClass::kControl, batch_class == BatchClass::kSynchronous ? 2 : 1);
    co_return co_await call_route(route, method_id, std::move(request));
  }
  const uint64_t batch_bytes = get_total_size(request.payload);
  const uint32_t offset = connections.balancer.begin_request(batch_bytes);
  const ScopeExit end_request([&] { connections.balancer.end_request(offset, batch_bytes); });
  if (connections.balancer.is_first_connection_busy() && !std::exchange(connections.is_open, true)) {
    for (uint32_t index = 1; index < connection_count_; ++index) {
      tasks_.spawn(open_connection(connections.first_index + index));
    }
  }
  RpcCaller& route = get_route(ChannelClass::kBulk, connections.first_index + offset);
  const MonotonicTime send_time = runtime_.get_monotonic_time();
  CO_ASSIGN_OR_RETURN(IncomingMessage message, co_await call_route(route, method_id, std::move(request)));
  CO_ASSIGN_OR_RETURN(const auto reply, parse_message<pb::AppendBatch::Reply>(message.body.get_span()));
  // Replies wait for earlier batches, so the bytes in flight alone would give a slow connection an equal share.
  const Duration latency = runtime_.get_monotonic_time() - send_time;
  connections.balancer.record_transit_time(offset, latency - Duration(reply.primary_duration_us()));
  co_return message;
}

// A connection that opened on demand would delay its first batch, and every later commit, by several round trips.
Task<> WanLink::open_connection(uint32_t connection_index) {
  std::ignore = co_await get_route(ChannelClass::kBulk, connection_index).call(pb::Ping(), call_timeout_);
}

}  // namespace tidemark
