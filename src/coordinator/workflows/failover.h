// The `failover` command: it validates the request and commits an intent, which failover_steps.h executes.
//
// A failover fences the writers, reverts every stream to the chosen cut and serves the volumes at the recovery site. It
// holds what it abandons: the final cut (final_cut.h) if the target is earlier, and the newest cut of each volume that
// it leaves out.
#pragma once

#include <optional>

#include "coordinator/group/restorable_group.h"
#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {

struct FailoverPlan {
  HostSet excluded_hosts;
  std::optional<Point> target;  // nullopt for `latest`.
  bool is_planned = false;
  bool has_current_disks = false;  // The operator has ruled out a restore; see possible_restore.h.
  ResolvedPoint resolution;        // For the result.
};

// For a planned failover. No point has a joining volume, and a drained write to another one may depend on its content.
Status check_no_volume_is_joining(const pb::GroupSpec& spec, const HostSet& excluded_hosts);

// Validates `request` and resolves its point. It changes nothing.
Task<Result<FailoverPlan>> plan_failover(RestorableGroup& group, AdminRequest request);

// Whether the recovery site already serves what `plan` would serve.
bool is_failover_finished(JournaledGroup& group, const FailoverPlan& plan);

// Returns kFailedPrecondition if `plan` is planned, and the finished failover may have left writes behind.
Status check_finished_failover(GroupStore& store, const FailoverPlan& plan);

// Waits until the volumes serve I/O, and returns `result` with their URIs.
Task<Result<Json>> add_served_volumes(JournaledGroup& group, Json result);

// Returns the result of a command that finds its failover finished, without the fields of add_served_volumes.
Json describe_finished_failover(JournaledGroup& group, const FailoverPlan& plan);

// Adds the intent, in place of any failover or restore in progress.
Status add_failover_intent(RestorableGroup& group, GroupDraft& draft, const AdminRequest& request,
                           const FailoverPlan& plan);

// Fences a failed-over group, and adds the intent to serve the same hosts, or to resolve the current intent again, in
// the next generation. No execution may be running.
void repeat_failover(StoredGroup& group, GroupDraft& draft);

// Fences a failed-over group before one of its streams goes back to an older copy. The failover then serves the last
// point that all streams have, in new restore generations.
void add_failover_after_loss(StoredGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
