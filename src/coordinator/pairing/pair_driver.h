// The recovery coordinator's background work for a paired group: it exchanges state with the other direction, advances
// the standby hosts' targets, and executes role_planner.h. See docs/internals/switchover.md.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/pairing/queueing_detector.h"
#include "coordinator/pairing/role_planner.h"
#include "coordinator/workflows/workflow_runner.h"

namespace tidemark::coordinator {

class PairDriver {
 public:
  // The arguments must outlive the driver.
  PairDriver(RestorableGroup& group, PairedDirection& paired, ActivityTracker& activity, WorkflowRunner& workflows);

 private:
  Task<> exchange_continuously();
  bool should_throttle_standbys();
  pb::ExchangePairState build_request();
  Task<Status> exchange_state();
  void maintain_following(GroupDraft& draft);

  Task<> maintain_role();
  Task<Status> run_role_step(RoleStep step);
  // Commits `change` only if the planner still chooses `step`.
  Task<Status> commit_role_step(RoleStep step, GroupStore::Change change);

  Task<> maintain_definition();

  RestorableGroup& group_;
  PairedDirection& paired_;
  ActivityTracker& activity_;
  WorkflowRunner& workflows_;
  uint64_t assigned_spec_revision_ = 0;  // Its streams have their paired hosts.
  MonotonicTime next_round_time_;
  MonotonicTime next_restore_time_;
  QueueingDetector queueing_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
