// Forwards splitters' stream requests to the recovery site, compressing batches on the way.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "control/appliance_context.h"
#include "protocol/batch.h"
#include "protocol/group.pb.h"
#include "relay/bandwidth_limiter.h"
#include "relay/wan_link.h"

namespace tidemark {

// Holds nothing that matters: a splitter keeps every batch until its commit, and resends it through another relay.
class Relay {
 public:
  explicit Relay(ApplianceContext& context);

 private:
  struct StreamEntry {
    std::shared_ptr<const pb::GroupSpec> spec;
    std::string host;
  };
  struct Destination {
    StreamId stream_id = 0;
    std::shared_ptr<const pb::GroupSpec> spec;
    std::string primary;
  };

  // Rebuilds streams_ and bandwidth_limits_ if a group has changed.
  void refresh_groups();
  // Checks that `peer` may touch the request's stream.
  Result<Destination> find_destination(const Buffer& body, const PeerIdentity& peer);
  Task<Result<Buffer>> forward_request(MethodId method_id, Buffer body, CallContext& call);
  Task<Result<IncomingMessage>> send_request(Destination destination, MethodId method_id, Buffer body);
  Task<Result<IncomingMessage>> send_batch(Destination destination, Buffer body, Buffer payload);
  uint64_t get_bandwidth_share(uint64_t group_id);
  Task<Result<IncomingMessage>> fail_on_primary_change(StreamId stream_id, std::string primary);

  ApplianceContext& context_;
  std::map<StreamId, StreamEntry> streams_;
  std::map<uint64_t, uint64_t> bandwidth_limits_;  // Bytes per second, by group id.
  ControlMirror::PrefixVersion groups_version_;
  uint32_t read_count_ = 0;
  std::map<uint64_t, BandwidthLimiter> limiters_;  // By group id.
  Semaphore memory_;
  std::multiset<std::pair<StreamId, StreamPosition>> held_batches_;
  std::map<std::string, WanLink> links_;
};

}  // namespace tidemark
