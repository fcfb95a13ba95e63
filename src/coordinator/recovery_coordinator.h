// The coordinator of one group at the recovery site.
#pragma once

#include "coordinator/group_context.h"
#include "coordinator/pairing/pair_driver.h"
#include "coordinator/placement/load_balancer.h"
#include "coordinator/retention/trimmer.h"
#include "coordinator/status/status_event_recorder.h"
#include "coordinator/workflows/failover_sequencer.h"
#include "coordinator/workflows/workflow_runner.h"

namespace tidemark::coordinator {

// Keeps all durable state in etcd, so it can be destroyed at any suspension. Run its requests in get_request_scope.
class RecoveryCoordinator : public GroupCoordinator {
 public:
  RecoveryCoordinator(ApplianceContext& appliance, Leadership leadership, SiteBalancer& site_balancer);

  GroupContext& get_group() { return group_; }
  WorkflowRunner& get_workflows() { return workflows_; }
  FailoverSequencer& get_sequencer() { return sequencer_; }
  TaskScope& get_request_scope() { return tasks_; }

  Task<Result<Json>> get_status();
  Task<ReplyResult<pb::ExchangeGroupState>> exchange_state(pb::ExchangeGroupState request);

 private:
  Task<> follow_key_changes();
  bool is_steady() override;
  Task<> maintain_group();
  Task<Status> run_maintenance_pass();
  void record_source_mode(GroupDraft& draft) const;
  bool has_every_report();
  bool is_deposed_source_coordinator(const std::string& appliance) const;

  GroupContext group_;
  Trimmer trimmer_{group_};
  LoadBalancer balancer_;
  FailoverSequencer sequencer_{group_};
  WorkflowRunner workflows_{group_};
  PairDriver pair_driver_{group_, workflows_};
  MonotonicTime start_time_;
  Signal maintenance_requested_;
  StatusEventRecorder event_recorder_{group_, [this] { return get_status(); }};
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
