// Finds the appliance, at either site, that a request must reach.
#pragma once

#include <map>
#include <string>

#include "config/node_config.h"
#include "control/peers/indirect_routes.h"
#include "control/peers/membership.h"
#include "control/site.pb.h"
#include "control/store/control_mirror.h"
#include "protocol/gsn.h"
#include "rpc/client.h"

namespace tidemark {

// Lookups use the mirror for this site and a continuously refreshed directory for the other, so they may be stale:
// retry after a retryable error. A route that is unknown fails every call with kUnavailable. Routes live as long as the
// router.
class Router {
 public:
  Router(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Membership& membership,
         RpcDispatcher& dispatcher, RpcClientPool& clients);

  RpcCaller& get_appliance_route(Site site, const std::string& name,
                                 ChannelClass channel_class = ChannelClass::kControl, uint32_t connection_index = 0);
  // This and the routes to coordinators and primaries go through another recovery appliance if only that reaches
  // `name`.
  RpcCaller& get_any_route(Site site, const std::string& name, ChannelClass channel_class = ChannelClass::kControl,
                           uint32_t connection_index = 0);
  // Whether `name`, an appliance of this site, answers on that route.
  bool is_reachable(const std::string& name) const;
  // An appliance that answered recently; at this site, this one.
  RpcCaller& get_site_route(Site site);
  RpcCaller& get_coordinator_route(Site site, const std::string& group);
  RpcCaller& get_primary_route(StreamId stream_id, ChannelClass channel_class = ChannelClass::kControl);

  // These return an empty name if it is unknown.
  std::string find_coordinator(Site site, const std::string& group) const;
  std::string find_primary(StreamId stream_id) const;

  const pb::GetSiteDirectory::Reply& get_remote_directory() const { return remote_directory_; }
  Signal& get_remote_change_signal() { return remote_changed_; }

 private:
  uint64_t get_directory_version();
  pb::GetSiteDirectory::Reply build_directory() const;
  Task<ReplyResult<pb::GetSiteDirectory>> serve_directory(pb::GetSiteDirectory request);
  Task<> follow_remote_directory();
  Task<> poll_remote_directory(std::string address);
  void accept_remote_directory(pb::GetSiteDirectory::Reply directory);
  std::vector<std::string> list_remote_addresses() const;

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  Membership& membership_;
  RpcClientPool& clients_;
  IndirectRoutes indirect_routes_;
  std::string remote_address_;
  pb::GetSiteDirectory::Reply remote_directory_;
  MonotonicTime remote_confirmation_time_;
  std::map<StreamId, std::string> remote_primaries_;
  std::unordered_map<std::string, std::string> remote_coordinators_;
  // The version of this site's directory, and that of the keys from which it was computed.
  uint64_t directory_version_ = 0;
  std::optional<ControlMirror::PrefixVersion> directory_key_version_;
  Signal remote_changed_;
  TaskScope tasks_;
};

}  // namespace tidemark
