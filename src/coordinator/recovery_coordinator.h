// The coordinator of one group at the recovery site.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/pair_driver.h"
#include "coordinator/placement/load_balancer.h"
#include "coordinator/retention/journal_size_estimator.h"
#include "coordinator/retention/trimmer.h"
#include "coordinator/status/evidence_prober.h"
#include "coordinator/status/status_event_recorder.h"
#include "coordinator/workflows/failover_sequencer.h"
#include "coordinator/workflows/workflow_runner.h"

namespace tidemark::coordinator {

// Keeps all durable state in etcd, so it can be destroyed at any suspension. Run its requests in get_request_scope.
class RecoveryCoordinator : public GroupCoordinator {
 public:
  RecoveryCoordinator(ApplianceContext& appliance, Leadership leadership, SiteBalancer& site_balancer,
                      EvidenceProber& prober);

  RestorableGroup& get_group() { return group_; }
  PairedDirection& get_paired_direction() { return paired_; }
  ArchiveProgress& get_archive_progress() { return archive_progress_; }
  WorkflowRunner& get_workflows() { return workflows_; }
  FailoverSequencer& get_sequencer() { return sequencer_; }
  TaskScope& get_request_scope() { return tasks_; }

  // Runs test writes first.
  Task<Result<Json>> get_status();
  Task<ReplyResult<pb::ExchangeGroupState>> exchange_state(pb::ExchangeGroupState request);

 private:
  Task<Result<Json>> build_status(std::vector<std::string> probe_warnings);
  std::string serialize_details(const std::vector<std::string>& probe_warnings);
  Task<> follow_key_changes();
  bool is_steady() override;
  Task<> maintain_group();
  Task<Status> run_maintenance_pass();
  bool has_every_report();
  bool is_deposed_source_coordinator(const std::string& appliance) const;

  EvidenceProber& prober_;
  ActivityTracker activity_;
  SourceObservation source_;
  ArchiveProgress archive_progress_;
  PairedDirection paired_;
  JournalSizeEstimator journal_size_estimator_;
  std::optional<MonotonicTime> disk_exhaustion_time_;  // Since when maintenance has found an appliance out of space.
  RestorableGroup group_;
  Trimmer trimmer_{group_};
  LoadBalancer balancer_;
  FailoverSequencer sequencer_{group_};
  WorkflowRunner workflows_{group_, paired_, activity_};
  PairDriver pair_driver_{group_, paired_, activity_, workflows_};
  MonotonicTime start_time_;
  Signal maintenance_requested_;
  StatusEventRecorder event_recorder_{group_, activity_, [this] { return build_status({}); }};
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
