#include "coordinator/workflows/workflow_runner.h"

#include "base/log.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/pairing/lost_switchover.h"
#include "coordinator/pairing/switchover.h"
#include "coordinator/pairing/switchover_steps.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/spec_recovery.h"
#include "coordinator/workflows/failback.h"
#include "coordinator/workflows/failover_steps.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/rollback.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kResumeInterval = 1s;
constexpr Duration kWorkflowRunnerRetryDelay = 200ms;

Task<Result<Json>> resume_workflow(RestorableGroup& group, PairedDirection& paired) {
  if (group.store.get_state()->has_failover()) return resume_failover(group);
  if (group.store.get_state()->has_switchover()) return resume_switchover(group, paired);
  return group.store.get_spec()->restore().kind() == pb::Restore::KIND_ROLLBACK ? resume_rollback(group)
                                                                                : resume_failback(group);
}

}  // namespace

WorkflowRunner::WorkflowRunner(RestorableGroup& group, PairedDirection& paired, ActivityTracker& activity)
    : group_(group), paired_(paired), activity_(activity) {
  tasks_.spawn(resume_pending_workflows());
}

Task<Result<Json>> WorkflowRunner::fail_over(AdminRequest request) {
  if (has_begun(request)) co_return co_await await_earlier_attempt(std::move(request));
  CO_ASSIGN_OR_RETURN(FailoverPlan plan, co_await plan_failover(group_, request));
  if (!plan.target && !plan.is_planned && !plan.has_current_disks)
    CO_RETURN_IF_ERROR(co_await wait_for_standby_host_roles(group_, paired_));
  CO_ASSIGN_OR_RETURN(const bool is_finished, co_await keep_finished_failover(request, plan));
  if (is_finished) co_return co_await add_served_volumes(group_, describe_finished_failover(group_, plan));
  Result<Json> result = co_await begin_at_point(request, plan.resolution.point.gsn, plan.excluded_hosts,
                                                [&] { return replace_workflow(request, plan); });
  if (result) add_resolution_fields(*result, plan.resolution);
  co_return result;
}

Task<Result<bool>> WorkflowRunner::keep_finished_failover(AdminRequest request, FailoverPlan plan) {
  if (!is_failover_finished(group_, plan)) co_return false;
  CO_RETURN_IF_ERROR(check_finished_failover(group_.store, plan));
  const Semaphore::Reservation lock = co_await start_mutex_.acquire();
  const bool cancels_failback = group_.store.get_spec()->has_restore();
  // As a command, it also stops an earlier failback that is still on its way.
  const GroupStore::Change change = [&](GroupDraft& draft) -> Status {
    if (!is_failover_finished(group_, plan))
      return make_error(ErrorCode::kConflict, "the cutover of group={} has begun", group_.get_name());
    if (draft.spec->has_restore()) remove_restore(draft);
    record_command(draft, request);
    record_command_result(draft, describe_finished_failover(group_, plan));
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await (cancels_failback ? replace_execution(request, change) : group_.store.commit_command(request, change)));
  if (cancels_failback) group_.record_event("failback_cancelled", "a failover keeps the volumes at the recovery site");
  co_return true;
}

Task<Status> WorkflowRunner::replace_execution(AdminRequest failover, GroupStore::Change change) {
  if (!execution_) co_return co_await group_.store.commit_command(std::move(failover), std::move(change));
  GroupDraft discarded_draft = group_.store.create_draft();
  CO_RETURN_IF_ERROR(GroupStore::order_command(failover, change)(discarded_draft));
  execution_tasks_.cancel_all();
  // A restore that has succeeded only waits for production's first point.
  std::string restore_result_json;
  const Status status = co_await group_.store.commit_command(failover, [&](GroupDraft& draft) -> Status {
    if (draft.spec->serving_site() == pb::SERVING_SITE_SOURCE)
      restore_result_json = draft.state->last_command().result_json();
    return change(draft);
  });
  if (!restore_result_json.empty()) {
    finish_execution(parse_json_object(restore_result_json));
  } else if (!status && execution_->workflow_id == get_pending_workflow_id()) {
    execution_tasks_.spawn(run_execution(execution_));
  } else {
    finish_execution(make_error(ErrorCode::kFailedPrecondition, "a later failover of group={} replaced this operation",
                                group_.get_name()));
  }
  co_return status;
}

Task<Status> WorkflowRunner::replace_workflow(AdminRequest request, FailoverPlan plan) {
  const GroupStore::Change change = [&](GroupDraft& draft) {
    return add_failover_intent(group_, draft, request, plan);
  };
  co_return co_await (plan.is_planned ? group_.store.commit_command(request, change)
                                      : replace_execution(request, change));
}

Task<Result<Json>> WorkflowRunner::roll_back(AdminRequest request) {
  if (has_begun(request)) co_return co_await await_earlier_attempt(std::move(request));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint target, co_await plan_rollback(group_, paired_, request));
  Result<Json> result = co_await begin_at_point(request, target.point.gsn, {},
                                                [&] { return begin_rollback(group_, paired_, request, target); });
  if (result) add_resolution_fields(*result, target);
  co_return result;
}

Task<Result<Json>> WorkflowRunner::fail_back(AdminRequest request) {
  if (has_begun(request)) co_return co_await await_earlier_attempt(std::move(request));
  co_return co_await begin_and_await(begin_failback(group_, std::move(request)));
}

Task<Result<Json>> WorkflowRunner::switch_over(AdminRequest request) {
  if (has_begun(request)) co_return co_await await_earlier_attempt(std::move(request));
  CO_ASSIGN_OR_RETURN(std::optional<Json> result, co_await prepare_switchover(group_, paired_, request));
  if (result) co_return std::move(*result);
  co_return co_await begin_and_await(begin_switchover(group_, paired_, std::move(request)));
}

void WorkflowRunner::cancel_execution(std::string_view cause) {
  if (!execution_) return;
  execution_tasks_.cancel_all();
  finish_execution(make_error(ErrorCode::kFailedPrecondition, "{} has replaced this operation on group={}", cause,
                              group_.get_name()));
}

Task<Status> WorkflowRunner::interrupt_workflow(std::string cause, Task<Status> change) {
  const Semaphore::Reservation lock = co_await start_mutex_.acquire();
  cancel_execution(cause);
  co_return co_await std::move(change);
}

Task<Result<Json>> WorkflowRunner::remove_volume(AdminRequest request) {
  const std::string name = request.get_argument("volume");
  if (!is_volume_failed_over(*group_.store.get_spec(), name))
    co_return co_await coordinator::remove_volume(group_, std::move(request));
  CO_RETURN_IF_ERROR(co_await plan_failed_over_removal(group_, name));
  co_return co_await begin_and_await(begin_failed_over_removal(group_, std::move(request)));
}

Task<Result<Json>> WorkflowRunner::declare_appliance_lost(AdminRequest request) {
  const Semaphore::Reservation lock = co_await start_mutex_.acquire();
  const ServedLoss loss =
      has_begun(request) ? ServedLoss() : find_served_loss(group_, request.get_argument("appliance"));
  const bool has_loss = !loss.stream_ids.empty();
  const auto spec = group_.store.get_spec();
  const bool is_in_workflow = spec->has_restore() || spec->serving_site() != pb::SERVING_SITE_RECOVERY;
  const bool repeats_failover = has_loss && (loss.has_older_copy || is_in_workflow);
  if (has_loss) CO_RETURN_IF_ERROR(group_.store.get_commands().check_command(request));
  if (has_loss && !repeats_failover) {
    // The other streams continue, so an older copy that returns after all must not be served beside them.
    CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
      for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
        if (std::ranges::count(loss.stream_ids, stream.id()) > 0)
          exclude_stream(stream, draft.spec->generation(), draft.state.edit_value());
      }
      return {};
    }));
  }
  if (repeats_failover) {
    if (!group_.store.get_state()->has_failover()) cancel_execution("`copy declare-lost`");
    CO_RETURN_IF_ERROR(co_await group_.store.commit_change([this](GroupDraft& draft) -> Status {
      if (draft.spec->serving_site() != pb::SERVING_SITE_SOURCE) add_failover_after_loss(group_, draft);
      return {};
    }));
  }
  CO_ASSIGN_OR_RETURN(Json result, co_await declare_copies_lost(group_, std::move(request)));
  if (repeats_failover) {
    result["warnings"].push_back(
        "the group fails over again, to the last point that all its volumes have; attach them again when "
        "`group status` prints their new URIs");
  }
  co_return result;
}

Task<Status> WorkflowRunner::recover_lost_spec() {
  CO_ASSIGN_OR_RETURN(const std::optional<pb::GroupSpec> lost, co_await fetch_lost_spec(group_));
  if (!lost) co_return co_await adopt_host_changes(group_);
  const Semaphore::Reservation lock = co_await start_mutex_.acquire();
  if (execution_ && should_await_failover(group_.store, *lost)) co_return Status();
  const auto ends_workflow = [](std::optional<ServiceOrigin> origin) {
    return origin && origin != ServiceOrigin::kOwn;
  };
  if (GroupDraft draft = group_.store.create_draft();
      execution_ && ends_workflow(apply_lost_spec(group_, draft, *lost))) {
    execution_tasks_.cancel_all();
    finish_execution(make_error(ErrorCode::kFailedPrecondition,
                                "the operation was cancelled, because the recovery site's etcd had lost changes of "
                                "group={}; see `group status`, and repeat it",
                                group_.get_name()));
  }
  CO_RETURN_IF_ERROR(co_await record_clients_of_lost_failover(group_, *lost));
  std::optional<ServiceOrigin> origin;
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    origin = apply_lost_spec(group_, draft, *lost);
    if (execution_ && ends_workflow(origin)) return make_error(ErrorCode::kConflict, "the workflow has advanced");
    return {};
  }));
  if (origin) record_spec_recovery(group_, *lost, *origin);
  co_return Status();
}

bool WorkflowRunner::has_begun(const AdminRequest& request) const {
  return group_.store.get_commands().contains_command(request);
}

Task<> WorkflowRunner::wait_for_stale_execution() {
  while (execution_ && execution_->workflow_id != get_pending_workflow_id()) co_await execution_->finished.wait();
}

// An attempt never begins the workflow again: it may come from an appliance that was suspended while its client went
// on.
Task<Result<Json>> WorkflowRunner::await_earlier_attempt(AdminRequest request) {
  co_await wait_for_stale_execution();
  while (!try_resume_workflow()) {
    co_await sleep_for(group_.runtime, kWorkflowRunnerRetryDelay);
    co_await wait_for_stale_execution();
  }
  const pb::WorkflowCommand command = group_.store.get_state()->last_command();
  if (!is_recorded_command(command, request) || (!execution_ && command.result_json().empty())) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the operation on group={} was cancelled or followed by another; see `group status` and `event list`",
        group_.get_name());
  }
  if (execution_) {
    CO_ASSIGN_OR_RETURN(Json result, co_await await_execution(execution_));
    co_return add_recorded_resolution(std::move(result), command);
  }
  TIDEMARK_PROBE("coordinator_stored_result_returned");
  CO_ASSIGN_OR_RETURN(Json result, parse_json_object(command.result_json()));
  if (request.operation == "switchover") co_return result;
  result = add_recorded_resolution(std::move(result), command);
  if (result.contains("prepared")) co_return result;
  const auto spec = group_.store.get_spec();
  if (spec->serving_site() == pb::SERVING_SITE_RECOVERY)
    co_return co_await add_served_volumes(group_, std::move(result));
  co_return co_await wait_for_production(group_, list_active_hosts(*spec), std::move(result));
}

uint64_t WorkflowRunner::get_pending_workflow_id() const {
  const auto state = group_.store.get_state();
  if (state->has_failover()) return state->failover().id();
  if (state->has_switchover()) return state->switchover().id();
  return state->restore().is_suspended() ? 0 : group_.store.get_spec()->restore().id();
}

bool WorkflowRunner::try_resume_workflow() {
  if (execution_ || get_pending_workflow_id() == 0) return true;
  const auto lock = start_mutex_.try_acquire();
  if (!lock) return false;
  TIDEMARK_PROBE("coordinator_workflow_resumed");
  start_execution();
  return true;
}

Task<> WorkflowRunner::resume_pending_workflows() {
  while (true) {
    if (const Status status = co_await recover_lost_spec(); !status) {
      spdlog::warn("specification_recovery_failed group={} error=\"{}\"", group_.get_name(), status.error().message);
    }
    try_resume_workflow();
    co_await activity_.wait_for_poll(kResumeInterval);
  }
}

Task<Result<Json>> WorkflowRunner::begin_and_await(Task<Status> begin) {
  std::shared_ptr<Execution> execution;
  {
    const Semaphore::Reservation lock = co_await start_mutex_.acquire();
    CO_RETURN_IF_ERROR(co_await std::move(begin));
    co_await wait_for_stale_execution();
    execution = execution_ ? execution_ : start_execution();
  }
  co_return co_await await_execution(execution);
}

Task<Result<Json>> WorkflowRunner::begin_at_point(AdminRequest request, Gsn gsn, HostSet excluded_hosts,
                                                  std::function<Task<Status>()> begin) {
  Result<Json> result = co_await begin_and_await(begin());
  if (has_begun(request)) co_return result;
  const auto retry = [&] { return has_begun(request) ? await_earlier_attempt(request) : begin_and_await(begin()); };
  // This can wait for an upload, so it must not hold start_mutex_.
  co_return co_await retry_if_archived(group_, std::move(result), gsn, std::move(excluded_hosts), retry);
}

Task<Result<Json>> WorkflowRunner::await_execution(std::shared_ptr<Execution> execution) {
  while (!execution->result) co_await execution->finished.wait();
  co_return *execution->result;
}

std::shared_ptr<WorkflowRunner::Execution> WorkflowRunner::start_execution() {
  auto execution = execution_ = std::make_shared<Execution>();
  execution->workflow_id = get_pending_workflow_id();
  execution_tasks_.spawn(run_execution(execution));
  return execution;
}

Task<> WorkflowRunner::run_execution(std::shared_ptr<Execution> execution) {
  Result<Json> result =
      make_error(ErrorCode::kUnavailable, "the operation on group={} has ended; see `group status`", group_.get_name());
  // A change that a replaced execution or a timed-out command left in flight cannot commit after this one.
  const Status settled = co_await group_.store.commit_change([](GroupDraft& draft) -> Status {
    draft.state.edit_value();
    return {};
  });
  const auto is_pending = [&] {
    return execution->workflow_id != 0 && execution->workflow_id == get_pending_workflow_id();
  };
  while (settled && is_pending()) {
    result = co_await resume_workflow(group_, paired_);
    if (result || !is_pending()) break;
    TIDEMARK_PROBE("coordinator_workflow_step_repeated");
    spdlog::warn("workflow_step_failed group={} error=\"{}\"", group_.get_name(), result.error().message);
    execution->last_error = result.error().message;
    co_await sleep_for(group_.runtime, kWorkflowRunnerRetryDelay);
  }
  finish_execution(std::move(result));
}

void WorkflowRunner::finish_execution(Result<Json> result) {
  const std::shared_ptr<Execution> execution = std::exchange(execution_, nullptr);
  execution->result = std::move(result);
  execution->finished.notify_all();
}

}  // namespace tidemark::coordinator
