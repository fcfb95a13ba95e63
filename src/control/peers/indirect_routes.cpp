#include "control/peers/indirect_routes.h"

#include "base/log.h"
#include "control/store/keys.h"

namespace tidemark {
namespace {

constexpr Duration kIndirectRoutesPingInterval = 250ms;
constexpr Duration kIndirectRoutesPingTimeout = 1s;

}  // namespace

Task<Result<IncomingMessage>> IndirectRoutes::Route::call_raw(MethodId method_id, OutgoingMessage request,
                                                              Duration timeout) {
  pb::ForwardCall call = destination_;
  call.set_method_id(method_id);
  call.set_body(std::string(to_text(request.body.get_span())));
  call.set_timeout_us(timeout.count());
  CO_ASSIGN_OR_RETURN(auto result, co_await intermediary_.call_for_payload(call, timeout, std::move(request.payload)));
  co_return IncomingMessage{Buffer::copy_from(to_bytes(result.reply.body())), std::move(result.payload)};
}

IndirectRoutes::IndirectRoutes(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror,
                               Membership& membership, RpcDispatcher& dispatcher, RpcClientPool& clients)
    : runtime_(runtime), config_(config), mirror_(mirror), membership_(membership), clients_(clients) {
  if (config.site != Site::kRecovery) return;
  dispatcher.add_handler<pb::ForwardCall>(Access::kAppliances, std::bind_front(&IndirectRoutes::forward_call, this));
  tasks_.spawn(follow_failures());
}

bool IndirectRoutes::has_route(const std::string& name) const {
  const auto entry = intermediaries_.find(name);
  return entry != intermediaries_.end() && !entry->second.empty() && !membership_.is_alive(name);
}

RpcCaller& IndirectRoutes::get_route(const std::string& name, ChannelClass channel_class, uint32_t connection_index) {
  return get_route_through(intermediaries_.at(name), name, channel_class, connection_index);
}

RpcClient& IndirectRoutes::get_client(const std::string& name, ChannelClass channel_class, uint32_t connection_index) {
  const auto record = mirror_.get_value<pb::ApplianceRecord>(kAppliancePrefix + name);
  return clients_.get_client(record->address(), channel_class, connection_index, name);
}

RpcCaller& IndirectRoutes::get_route_through(const std::string& intermediary, const std::string& name,
                                             ChannelClass channel_class, uint32_t connection_index) {
  RpcCaller& client = get_client(intermediary, channel_class, connection_index);
  pb::ForwardCall destination;
  destination.set_appliance(name);
  destination.set_is_bulk(channel_class == ChannelClass::kBulk);
  return routes_.try_emplace({&client, name}, client, std::move(destination)).first->second;
}

Task<ReplyResult<pb::ForwardCall>> IndirectRoutes::forward_call(pb::ForwardCall request, CallContext& call) {
  if (!membership_.is_alive(request.appliance())) {
    co_return make_error(ErrorCode::kUnavailable, "appliance={} does not reach appliance={}", config_.name,
                         request.appliance());
  }
  OutgoingMessage message{Buffer::copy_from(to_bytes(request.body())), {}};
  if (!call.payload.empty()) message.payload.push_back(std::move(call.payload));
  RpcClient& client =
      get_client(request.appliance(), request.is_bulk() ? ChannelClass::kBulk : ChannelClass::kControl, 0);
  CO_ASSIGN_OR_RETURN(IncomingMessage result, co_await client.call_raw(request.method_id(), std::move(message),
                                                                       Duration(request.timeout_us())));
  if (!result.payload.empty()) call.reply_payload.push_back(std::move(result.payload));
  pb::ForwardCall::Reply reply;
  reply.set_body(std::string(to_text(result.body.get_span())));
  co_return reply;
}

Task<> IndirectRoutes::follow_failures() {
  while (true) {
    co_await membership_.get_change_signal().wait();
    for (const pb::ApplianceRecord& record : membership_.list_appliances()) {
      if (!membership_.is_alive(record.name()) && intermediaries_.try_emplace(record.name()).second) {
        tasks_.spawn(maintain_route(record.name()));
      }
    }
  }
}

Task<> IndirectRoutes::maintain_route(std::string name) {
  std::string& intermediary = intermediaries_.at(name);
  for (size_t attempt = 0; !membership_.is_alive(name) && mirror_.get_key_revision(kAppliancePrefix + name) != 0;
       ++attempt) {
    std::vector<pb::ApplianceRecord> peers = membership_.list_appliances();
    std::erase_if(
        peers, [this](const auto& peer) { return peer.name() == config_.name || !membership_.is_alive(peer.name()); });
    const std::string candidate =
        intermediary.empty() && !peers.empty() ? peers[attempt % peers.size()].name() : intermediary;
    bool has_reply = false;
    if (!candidate.empty()) {
      RpcCaller& route = get_route_through(candidate, name, ChannelClass::kControl, 0);
      has_reply = (co_await route.call(pb::Ping(), kIndirectRoutesPingTimeout)).has_value();
    }
    if (has_reply && intermediary.empty()) {
      TIDEMARK_PROBE("control_indirect_route_found");
      spdlog::info("appliance_reachable appliance={} through={}", name, candidate);
    }
    intermediary = has_reply ? candidate : "";
    co_await sleep_for(runtime_, kIndirectRoutesPingInterval);
  }
  intermediaries_.erase(name);
}

}  // namespace tidemark
