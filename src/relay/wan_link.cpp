#include "relay/wan_link.h"

#include "base/units.h"
#include "protocol/stream.pb.h"
#include "rpc/channel_selection.h"

namespace tidemark {
namespace {

// Batches move to the next connection when one has this much more in flight. A light load therefore stays on one
// connection, whose congestion control has a current estimate of the link.
constexpr uint64_t kConnectionStepBytes = 256 * kKibibyte;
constexpr Duration kBatchTimeout = 120s;

}  // namespace

// Index 0 is left to the appliances' other calls.
WanLink::WanLink(Router& router, std::string appliance, uint32_t connection_count)
    : router_(router),
      appliance_(std::move(appliance)),
      asynchronous_connections_{1, std::vector<uint64_t>(connection_count)},
      synchronous_connections_{1 + connection_count, std::vector<uint64_t>(connection_count)} {}

RpcCaller& WanLink::get_route(ChannelClass channel_class, uint32_t connection_index) {
  return router_.get_appliance_route(Site::kRecovery, appliance_, channel_class, connection_index);
}

Task<Result<IncomingMessage>> WanLink::send_batch(bool is_synchronous, OutgoingMessage request) {
  const MethodId method_id = get_method_id<pb::AppendBatch>();
  ConnectionSet& connections = is_synchronous ? synchronous_connections_ : asynchronous_connections_;
  if (select_channel_class(request.payload) == ChannelClass::kControl) {
    RpcCaller& route = get_route(ChannelClass::kControl, connections.first_index);
    co_return co_await route.call_raw(method_id, std::move(request), kBatchTimeout);
  }
  const uint64_t batch_bytes = get_total_size(request.payload);
  const auto in_flight_bytes = std::ranges::min_element(
      connections.in_flight_bytes, {}, [](uint64_t total_bytes) { return total_bytes / kConnectionStepBytes; });
  *in_flight_bytes += batch_bytes;
  const ScopeExit finish_batch([&] { *in_flight_bytes -= batch_bytes; });
  if (*in_flight_bytes >= kConnectionStepBytes && !std::exchange(connections.is_open, true)) {
    for (uint32_t offset = 1; offset < connections.in_flight_bytes.size(); ++offset) {
      tasks_.spawn(open_connection(connections.first_index + offset));
    }
  }
  const auto offset = static_cast<uint32_t>(in_flight_bytes - connections.in_flight_bytes.begin());
  RpcCaller& route = get_route(ChannelClass::kBulk, connections.first_index + offset);
  co_return co_await route.call_raw(method_id, std::move(request), kBatchTimeout);
}

// A connection that opened on demand would delay its first batch, and every later commit, by several round trips.
Task<> WanLink::open_connection(uint32_t connection_index) {
  std::ignore = co_await get_route(ChannelClass::kBulk, connection_index).call(pb::Ping(), kBatchTimeout);
}

}  // namespace tidemark
