// Failover: fences the writers, reverts every stream to the chosen cut and serves the volumes at the recovery site.
//
//   intent committed   [planned: hosts drain]   generation + 1, SERVING_SITE_NONE   streams fenced
//   cut resolved and pinned   generation begun on every stream   SERVING_SITE_RECOVERY
#pragma once

#include <optional>

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

struct FailoverPlan {
  HostSet excluded_hosts;
  std::optional<Point> target;  // nullopt for `latest`.
  bool is_planned = false;
};

// Validates `request` and resolves its point. It changes nothing.
Task<Result<FailoverPlan>> plan_failover(GroupContext& group, AdminRequest request);

// Returns the result of `plan` if the group is already in the state that it would produce.
Task<std::optional<Json>> find_finished_failover(GroupContext& group, FailoverPlan plan);

// Waits until the volumes serve I/O, and returns `result` with their URIs.
Task<Json> add_served_volumes(GroupContext& group, Json result);

// Commits the intent, in place of any failover or restore in progress.
Task<Status> begin_failover(GroupContext& group, AdminRequest request, FailoverPlan plan);

// Continues the committed failover from whichever step it has reached. After a retryable error, call it again.
Task<Result<Json>> resume_failover(GroupContext& group);

}  // namespace tidemark::coordinator
