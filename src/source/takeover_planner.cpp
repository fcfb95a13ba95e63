#include "source/takeover_planner.h"

namespace tidemark {
namespace {

// A reachable site can hand production over without losing a write.
Status check_no_handover_is_possible(const TakeoverFacts& facts) {
  if (!facts.is_standby) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the other site is reachable; wait for its running operation, or run `failback` if the group is "
                      "failed over");
  }
  if (facts.has_paired_point)
    return make_error(ErrorCode::kFailedPrecondition, "the other site is reachable; run `switchover`");
  if (facts.is_forced) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the other site is reachable, and its hosts may accept writes; wait until `switchover` is ready, "
                    "or stop their applications and pass --force");
}

}  // namespace

Result<TakeoverPlan> plan_takeover(const TakeoverFacts& facts) {
  TakeoverPlan plan{.rejects_remote_writes = facts.has_paired_conflict};
  if (facts.is_paired_failed_over) {
    if (plan.rejects_remote_writes) return plan;
    return make_error(ErrorCode::kFailedPrecondition,
                      "this site serves the group from its journal; `switchover` moves it onto the hosts");
  }
  // That site accepts the takeover by itself unless it has writes after all, so this is no choice between the sites.
  const bool is_remote_empty = facts.lacks_remote_data && !facts.is_standby && !facts.has_site_conflict;
  if (!facts.is_pending) {
    if (facts.is_serving && (facts.has_remote_contact || plan.rejects_remote_writes)) return plan;
    if (facts.has_remote_contact && !facts.has_site_conflict && !is_remote_empty)
      RETURN_IF_ERROR(check_no_handover_is_possible(facts));
    if (!facts.has_intact_disks) return make_error(ErrorCode::kUnsavedContent, "some disks are not intact");
    plan.resumes_hosts = true;
  }
  plan.requests_acceptance = facts.has_remote_contact && !is_remote_empty;
  return plan;
}

}  // namespace tidemark
