// The one guard of the admin operations that can destroy data or break a client; see docs/cli.md.
//
// The appliance that runs an operation also computes its plan. With the argument `dry_run` it returns that plan, from
// which the command line and the dashboard build their questions. Otherwise it refuses what the caller has not allowed.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/task.h"
#include "control/admin/admin_request.h"
#include "protocol/clients.pb.h"

namespace tidemark {

using ClientList = std::vector<pb::ConnectedClient>;

struct CommandPlan {
  std::vector<std::string> consequences;  // Whole sentences, as are the warnings.
  std::vector<std::string> warnings;
  bool needs_confirmation = true;
  // The result of `point.resolve` for the argument `at`, or null. A caller that confirms the plan passes its point,
  // because a relative time moves.
  Json target;
};

// Neither function changes anything.
struct CommandGuard {
  std::function<Task<Result<CommandPlan>>(AdminRequest)> compute_plan;
  // Returns the clients whose requests would fail afterwards. Optional; the operation then has the argument `force`.
  std::function<Task<Result<ClientList>>(AdminRequest)> list_clients;
};

// Returns the result of a dry run.
Task<Result<Json>> describe_plan(const CommandGuard& guard, AdminRequest request);

// Runs `handler` unless it would break a client without `force`. An operation that destroys data only as a side effect
// has the argument `yes`, and needs it if its plan needs confirmation; its result then has kConsequencesField. For the
// others the request is the confirmation, and no plan is computed, so that a failover waits for nothing more.
Task<Result<Json>> run_guarded_handler(const CommandGuard& guard,
                                       std::function<Task<Result<Json>>(AdminRequest)> handler, AdminRequest request);

inline constexpr const char* kConsequencesField = "consequences";

// Names the first few clients and counts the others.
std::string format_clients(const ClientList& clients);

}  // namespace tidemark
