// The roles of a source-site appliance, and the routing of requests to its group coordinators.
#pragma once

#include "control/peers/group_election.h"
#include "relay/relay.h"
#include "relay/relay_load_meter.h"
#include "source/latency_monitor.h"
#include "source/site_recovery.h"
#include "source/source_coordinator.h"

namespace tidemark {

class SourceService {
 public:
  explicit SourceService(ApplianceContext& context);

 private:
  // Runs `start(coordinator)`, which returns a task, in the scope of the group's coordinator.
  template <typename Start>
  std::invoke_result_t<Start, SourceCoordinator&> run_on_coordinator(std::string group, Start start);

  void add_rpc_handlers();
  void add_grant_handlers();
  void add_admin_handlers();
  void add_pair_handlers();
  // Also checks that a splitter belongs to the group.
  Result<SourceCoordinator*> find_sequencing_coordinator(const std::string& group, const PeerIdentity& peer);
  Task<ReplyResult<pb::RequestGrant>> serve_grant(pb::RequestGrant request, CallContext& call);
  Task<ReplyResult<pb::ReleaseSequencer>> serve_sequencer_release(pb::ReleaseSequencer request, CallContext& call);
  Task<ReplyResult<pb::WaitForActivity>> serve_activity_wait(pb::WaitForActivity request, CallContext& call);
  Task<ReplyResult<pb::ReportSlowGrants>> serve_slow_grant_report(pb::ReportSlowGrants request, CallContext& call);
  Task<ReplyResult<pb::GetRelayLoad>> serve_load_request(pb::GetRelayLoad request, CallContext& call);

  ApplianceContext& context_;
  Relay relay_;
  std::shared_ptr<GrantTable> grant_table_ = std::make_shared<GrantTable>();  // Shared with the channels' responders.
  WatermarkBudget watermark_budget_{context_.config.watermark_rate};
  RelayLoadMeter relay_load_{context_.runtime.get_monotonic_time()};
  LatencyMonitor latency_monitor_{context_};
  SourceSiteRecovery site_recovery_{context_};
  SequencerTransfers transfers_{context_};
  GroupElection election_;
  TaskScope tasks_;
};

}  // namespace tidemark
