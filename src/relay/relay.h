// Forwards splitters' stream requests to the recovery site, compressing batches on the way.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "control/appliance_context.h"
#include "protocol/batch.h"
#include "protocol/group.pb.h"
#include "relay/group_bandwidth.h"
#include "relay/link_usage.h"
#include "relay/wan_link.h"

namespace tidemark {

// Holds nothing that matters: a splitter keeps every batch until its commit, and resends it through another relay.
class Relay {
 public:
  explicit Relay(ApplianceContext& context);

  // The payloads of all requests and replies so far.
  uint64_t get_forwarded_bytes() const { return forwarded_bytes_; }

 private:
  struct GroupEntry {
    std::shared_ptr<const pb::GroupSpec> spec;
    std::shared_ptr<GroupBandwidth> bandwidth;  // Shared with the requests in progress, which can outlive the group.
  };
  struct StreamEntry {
    uint64_t group_id = 0;
    std::string host;
    bool is_joining = false;
  };
  struct Destination {
    StreamId stream_id = 0;
    GroupEntry group;
    std::string primary;
    bool is_joining = false;
    bool is_unmetered = false;
  };

  // Rebuilds groups_ and streams_ if a group has changed.
  void refresh_groups();
  // Checks that `peer` may touch the request's stream.
  Result<Destination> find_destination(const Buffer& body, const PeerIdentity& peer);
  Task<Result<Buffer>> forward_request(MethodId method_id, Buffer body, CallContext& call);
  Task<Result<IncomingMessage>> send_request(Destination destination, MethodId method_id, Buffer body, Buffer payload);
  Task<Result<IncomingMessage>> send_batch(Destination destination, Buffer body, Buffer payload);
  // Extends the caller's timeout while `primary` answers pings, if `may_extend`. Fails once the caller has gone.
  Task<Result<IncomingMessage>> monitor_caller(CallContext& call, std::string primary, bool may_extend);
  WanLink& get_link(const std::string& primary);
  uint64_t get_bandwidth_limit(uint64_t group_id);
  Result<std::shared_ptr<GroupBandwidth>> find_bandwidth(uint64_t group_id);
  Task<ReplyResult<pb::ReserveBandwidth>> serve_reservation(pb::ReserveBandwidth request, CallContext& call);
  Task<ReplyResult<pb::CorrectBandwidthUsage>> serve_correction(pb::CorrectBandwidthUsage request, CallContext& call);
  Task<ReplyResult<pb::ChargePairedUsage>> serve_paired_usage(pb::ChargePairedUsage request, CallContext& call);
  Task<Result<IncomingMessage>> fail_on_primary_change(StreamId stream_id, std::string primary);

  ApplianceContext& context_;
  std::map<StreamId, StreamEntry> streams_;
  std::map<uint64_t, GroupEntry> groups_;  // By group id.
  ControlMirror::PrefixVersion groups_version_;
  Semaphore memory_;
  std::multiset<std::pair<StreamId, StreamPosition>> held_batches_;
  std::map<std::string, WanLink> links_;
  LinkUsage link_usage_;
  uint64_t forwarded_bytes_ = 0;
};

}  // namespace tidemark
