// Runs the steps of a recovery plan, on production or on test images.
#pragma once

#include "api/admin_client.h"
#include "cli/plans/plan_file.h"
#include "cli/plans/plan_progress.h"

namespace tidemark::cli {

// The report has `action`, which is the plan's or "test", and optionally `at`. It skips the steps that have succeeded,
// and stops at the first failure or termination signal. A test then cleans up. Requires handle_signals_during_hooks.
Task<Status> run_plan(AdminClient& client, const RecoveryPlan& plan, PlanProgress& progress);

}  // namespace tidemark::cli
