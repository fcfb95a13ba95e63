// Reaches a recovery appliance through another one, while the direct path to it is cut.
#pragma once

#include <map>
#include <string>

#include "control/peers/membership.h"

namespace tidemark {

// Forwards the calls of other appliances, and pings each peer that fails the failure detector through the others.
class IndirectRoutes {
 public:
  IndirectRoutes(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Membership& membership,
                 RpcDispatcher& dispatcher, RpcClientPool& clients);

  // Whether `name` fails the failure detector, but has answered the last ping through another appliance.
  bool has_route(const std::string& name) const;
  // Requires has_route(name). The route lives as long as this object.
  RpcCaller& get_route(const std::string& name, ChannelClass channel_class, uint32_t connection_index);

 private:
  class Route : public RpcCaller {
   public:
    Route(RpcCaller& intermediary, pb::ForwardCall destination)
        : intermediary_(intermediary), destination_(std::move(destination)) {}
    Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) override;

   private:
    RpcCaller& intermediary_;
    pb::ForwardCall destination_;  // Without the fields of a call.
  };

  RpcClient& get_client(const std::string& name, ChannelClass channel_class, uint32_t connection_index);
  RpcCaller& get_route_through(const std::string& intermediary, const std::string& name, ChannelClass channel_class,
                               uint32_t connection_index);
  Task<ReplyResult<pb::ForwardCall>> forward_call(pb::ForwardCall request, CallContext& call);
  Task<> follow_failures();
  Task<> maintain_route(std::string name);

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  Membership& membership_;
  RpcClientPool& clients_;
  // By the name of each peer that fails the failure detector. Empty while no appliance is known to reach it.
  std::map<std::string, std::string> intermediaries_;
  std::map<std::pair<RpcCaller*, std::string>, Route> routes_;  // By the intermediary's client and the destination.
  TaskScope tasks_;
};

}  // namespace tidemark
