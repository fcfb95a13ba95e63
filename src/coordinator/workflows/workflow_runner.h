// Runs a group's failover, rollback, failback or switchover, one at a time.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/workflows/failover.h"

namespace tidemark::coordinator {

// A command only commits an intent and waits for the result. The runner executes whichever intent it finds in etcd, so
// a workflow also finishes when its command or its first coordinator is gone.
class WorkflowRunner {
 public:
  WorkflowRunner(RestorableGroup& group, PairedDirection& paired, ActivityTracker& activity);

  Task<Result<Json>> fail_over(AdminRequest request);
  Task<Result<Json>> roll_back(AdminRequest request);
  Task<Result<Json>> fail_back(AdminRequest request);
  Task<Result<Json>> switch_over(AdminRequest request);
  // `volume remove`, which repeats the failover if the volume is failed over.
  Task<Result<Json>> remove_volume(AdminRequest request);
  // `copy declare-lost`, which repeats the failover if a served stream may lose writes.
  Task<Result<Json>> declare_appliance_lost(AdminRequest request);

  // Runs `change` while no workflow is executing. The running one's command fails with a message that names `cause`,
  // and the workflow continues afterwards only if `change` has kept its intent.
  Task<Status> interrupt_workflow(std::string cause, Task<Status> change);

  // Returns the error after which the running workflow last had to repeat a step, or an empty string.
  std::string get_last_error() const { return execution_ ? execution_->last_error : ""; }

 private:
  struct Execution {
    uint64_t workflow_id = 0;
    std::string last_error;
    std::optional<Result<Json>> result;
    Signal finished;
  };

  // Returns false unless the recovery site already serves what `plan` would. It then cancels a failback in progress,
  // whose cutover would end the service at the URIs in the result.
  Task<Result<bool>> keep_finished_failover(AdminRequest request, FailoverPlan plan);
  // These two require start_mutex_. The running execution ends only if `change` is committed.
  Task<Status> replace_execution(AdminRequest failover, GroupStore::Change change);
  Task<Status> replace_workflow(AdminRequest request, FailoverPlan plan);
  // Merges a specification that etcd has lost, if there is one; see spec_recovery.h.
  Task<Status> recover_lost_spec();
  // Starts an execution if an intent has none. Returns false if it cannot, because a command holds start_mutex_.
  bool try_resume_workflow();
  Task<> resume_pending_workflows();
  // Returns 0 if there is nothing to execute.
  uint64_t get_pending_workflow_id() const;
  // Whether an earlier attempt of `request` has committed an intent.
  bool has_begun(const AdminRequest& request) const;
  // Waits for the end of an execution whose intent is gone, because its result may be that of another command.
  Task<> wait_for_stale_execution();
  Task<Result<Json>> await_earlier_attempt(AdminRequest request);
  Task<Result<Json>> begin_and_await(Task<Status> begin);
  // As begin_and_await, for a `begin` that pins the resolved point `gsn`; see retry_if_archived.
  Task<Result<Json>> begin_at_point(AdminRequest request, Gsn gsn, HostSet excluded_hosts,
                                    std::function<Task<Status>()> begin);
  std::shared_ptr<Execution> start_execution();
  static Task<Result<Json>> await_execution(std::shared_ptr<Execution> execution);
  Task<> run_execution(std::shared_ptr<Execution> execution);
  void cancel_execution(std::string_view cause);
  void finish_execution(Result<Json> result);

  RestorableGroup& group_;
  PairedDirection& paired_;
  ActivityTracker& activity_;
  // Held for every start of an execution, so that one that a failover has cancelled stays so until its commit.
  Semaphore start_mutex_;
  std::shared_ptr<Execution> execution_;  // Null while none is running.
  TaskScope execution_tasks_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
