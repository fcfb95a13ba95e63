// Failover: fences the writers, reverts every stream to the chosen cut and serves the volumes at the recovery site.
//
//   intent committed   [planned: hosts drain]   generation + 1, SERVING_SITE_NONE   streams fenced
//   cut resolved and pinned   generation begun on every stream   SERVING_SITE_RECOVERY
//
// It holds what it abandons: the newest point if the target is earlier, and the newest point of each volume that it
// leaves out. Acknowledged writes can follow the newest point (final_cut.h). If it would abandon any, it first begins a
// generation at the final cut, whose only point offers them, and then serves the target in the next generation.
#pragma once

#include <optional>

#include "coordinator/group_context.h"
#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {

struct FailoverPlan {
  HostSet excluded_hosts;
  std::optional<Point> target;  // nullopt for `latest`.
  bool is_planned = false;
  ResolvedPoint resolution;  // For the result.
};

// Validates `request` and resolves its point. It changes nothing.
Task<Result<FailoverPlan>> plan_failover(GroupContext& group, AdminRequest request);

// Whether the recovery site already serves what `plan` would serve.
bool is_failover_finished(GroupContext& group, const FailoverPlan& plan);

// Returns kFailedPrecondition if `plan` is planned, and the finished failover may have left writes behind.
Status check_finished_failover(GroupContext& group, const FailoverPlan& plan);

// Waits until the volumes serve I/O, and returns `result` with their URIs.
Task<Result<Json>> add_served_volumes(GroupContext& group, Json result);

// Returns the result of a command that finds its failover finished, without the fields of add_served_volumes.
Json describe_finished_failover(GroupContext& group, const FailoverPlan& plan);

// Adds the intent, in place of any failover or restore in progress.
Status add_failover_intent(GroupContext& group, GroupDraft& draft, const AdminRequest& request,
                           const FailoverPlan& plan);

// Fences a failed-over group, and adds the intent to serve the same hosts, or to resolve the current intent again, in
// the next generation. No execution may be running.
void repeat_failover(GroupContext& group, GroupDraft& draft);

// Fences a failed-over group before one of its streams goes back to an older copy. The failover then serves the last
// point that all streams have, in new restore generations.
void add_failover_after_loss(GroupContext& group, GroupDraft& draft);

// Continues the committed failover from whichever step it has reached. After a retryable error, call it again.
Task<Result<Json>> resume_failover(GroupContext& group);

}  // namespace tidemark::coordinator
