#include "cli/plans/plan_runner.h"

#include <fmt/ranges.h>

#include <iostream>

#include "base/units.h"
#include "cli/group_batch.h"
#include "cli/plans/plan_checks.h"
#include "cli/shell_hook.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

// Returns a bound on the duration of a test, so that only the images of a killed one expire.
Duration compute_image_lifetime(const std::vector<PlanTier>& tiers) {
  constexpr Duration kImageStepAllowance = 5min;
  Duration lifetime{};
  for (const PlanTier& tier : tiers) {
    lifetime += kImageStepAllowance;
    for (const auto& [key, command] : tier.hooks) {
      if (key != "stop" && !command.empty()) lifetime += tier.hook_timeout;
    }
  }
  return lifetime;
}

class PlanRunner {
 public:
  PlanRunner(AdminClient& client, const RecoveryPlan& plan, PlanProgress& progress)
      : client_(client), plan_(plan), progress_(progress) {
    signal_watcher_.spawn(note_termination_signal());
  }

  Task<Status> run_tiers() {
    const std::vector<PlanTier>& tiers = plan_.tiers;
    Status status = co_await measure_site_clock_offset();
    // An application stops before those that it depends on.
    for (auto tier = tiers.rbegin(); !is_test_ && status && tier != tiers.rend(); ++tier)
      status = co_await run_hook(*tier, "stop");
    size_t started_count = 0;
    while (status && started_count < tiers.size()) status = co_await run_tier(tiers[started_count++]);
    while (is_test_ && started_count > 0) {
      const Status cleaned = co_await clean_tier(tiers[--started_count]);
      if (status) status = cleaned;
    }
    co_return status;
  }

 private:
  using StepFunction = std::function<Task<Status>(Json& record)>;
  using GroupMethod = Task<Status> (PlanRunner::*)(Json& record);

  Task<> note_termination_signal() {
    co_await runtime_.wait_for_termination_signal();
    is_interrupted_ = true;
  }

  // The age of a point must not depend on this machine's clock.
  Task<Status> measure_site_clock_offset() {
    const WallTime local_time = runtime_.get_wall_time();
    CO_ASSIGN_OR_RETURN(const std::optional<WallTime> site_time,
                        co_await client_.fetch_site_time(runtime_.get_monotonic_time()));
    site_clock_offset_ = site_time.value_or(local_time) - local_time;
    co_return Status();
  }

  Task<Status> run_tier(const PlanTier& tier) {
    CO_RETURN_IF_ERROR(co_await run_hook(tier, "before"));
    // No signal cancels these requests, because their results say what to clean up or to skip.
    CO_RETURN_IF_ERROR(co_await run_group_steps(tier, recovery_step_,
                                                is_test_ ? &PlanRunner::open_image : &PlanRunner::recover_group));
    for (const std::string& group : tier.groups) {
      const Json record = progress_.get_step(tier.name, recovery_step_, group);
      CO_ASSIGN_OR_RETURN(const Json volumes, co_await fetch_volumes(record));
      for (const Json& volume : volumes) {
        if (volume.at("nbd_uri").is_string())
          add_uri_variable(variables_, group + '_' + volume.value("name", ""), volume.at("nbd_uri"));
      }
    }
    CO_RETURN_IF_ERROR(co_await run_hook(tier, "after"));
    co_return co_await run_hook(tier, "check");
  }

  Task<Status> clean_tier(const PlanTier& tier) {
    const Status status = co_await run_hook(tier, "cleanup");
    const Status closed = co_await run_group_steps(tier, "close", &PlanRunner::close_image);
    co_return status ? closed : status;
  }

  Task<Status> run_step(Json record, StepFunction execute) {
    if (record.value("ok", false)) co_return Status();
    const std::string name = fmt::format("tier={} step={}{}", record.value("tier", ""), record.value("step", ""),
                                         record.contains("group") ? " group=" + record.value("group", "") : "");
    std::cerr << name << '\n';
    record.erase("error");
    record.update({{"ok", false}, {"start_time", format_time(runtime_.get_wall_time())}});
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const Status status = co_await execute(record);
    record.update(
        {{"ok", status.has_value()}, {"duration_seconds", to_seconds(runtime_.get_monotonic_time() - start_time)}});
    if (!status) record["error"] = status.error().message;
    std::cerr << replace_control_characters(record.value("output", ""));
    CO_RETURN_IF_ERROR(progress_.save_step(record));
    if (!status) co_return make_error(status.error().code, "{} failed: {}", name, status.error().message);
    co_return status;
  }

  Task<Status> run_group_steps(const PlanTier& tier, std::string step, GroupMethod method) {
    std::vector<Task<Status>> steps;
    steps.reserve(tier.groups.size());
    for (const std::string& group : tier.groups)
      steps.push_back(run_step(progress_.get_step(tier.name, step, group), std::bind_front(method, this)));
    for (const Status& status : co_await run_group_tasks(std::move(steps))) CO_RETURN_IF_ERROR(status);
    co_return Status();
  }

  Task<Status> run_hook(const PlanTier& tier, std::string key) {
    if (is_interrupted_ && key != "cleanup") co_return co_await fail_on_termination_signal<Status>(runtime_);
    if (tier.hooks.at(key).empty()) co_return Status();
    co_return co_await run_step(progress_.get_step(tier.name, key),
                                std::bind_front(&PlanRunner::execute_hook, this, std::cref(tier), key));
  }

  Task<Status> execute_hook(const PlanTier& tier, std::string key, Json& record) {
    std::string output;
    Task<Status> hook = run_shell_hook(runtime_, tier.hooks.at(key), variables_, tier.hook_timeout, output);
    const Status status =
        co_await (key == "cleanup" ? std::move(hook)
                                   : wait_for_first(std::move(hook), fail_on_termination_signal<Status>(runtime_)));
    record.update({{"command", tier.hooks.at(key)}, {"output", output}});
    co_return status;
  }

  Task<Status> execute_operation(std::string operation, Json arguments, Json& record) {
    arguments["group"] = record.at("group");
    if (progress_.get_report().contains("at")) arguments["at"] = progress_.get_report().at("at");
    CO_ASSIGN_OR_RETURN(const Json result, co_await client_.execute(operation, std::move(arguments)));
    record["result"] = result;
    const WallTime now = runtime_.get_wall_time() + site_clock_offset_;
    const Duration age = operation == "switchover" ? 0us : now - parse_time(result.value("time", "")).value_or(now);
    record["maximum_data_loss_seconds"] = std::max(to_seconds(age), result.value("point_age_seconds", 0.0));
    co_return Status();
  }

  Task<Status> open_image(Json& record) {
    const Json arguments{{"at", "latest"}, {"expires", fmt::format("{}s", compute_image_lifetime(plan_.tiers) / 1s)}};
    CO_RETURN_IF_ERROR(co_await execute_operation("image.open", arguments, record));
    if (record.at("result").contains("has_unavailable_volumes"))
      co_return make_error(ErrorCode::kFailedPrecondition, "some volumes have no available copy; see `group status`");
    if (const Json& result = record.at("result"); result.contains("omitted_volumes")) {
      co_return make_error(ErrorCode::kFailedPrecondition, "a failover would omit volumes={}; see `group status`",
                           fmt::join(result.at("omitted_volumes").get<std::vector<std::string>>(), ","));
    }
    CO_RETURN_IF_ERROR(co_await check_plan_action(client_, plan_, progress_.get_report(), record.at("group")));
    Json& loss_seconds = record.at("maximum_data_loss_seconds");
    // The lag depends on no wall clock, whereas a fast sequencer's label makes the point look newer.
    CO_ASSIGN_OR_RETURN(const Json status, co_await fetch_status(record));
    if (status.at("lag_seconds").is_number()) loss_seconds = std::max(loss_seconds, status.at("lag_seconds"));
    if (plan_.maximum_data_loss == 0us || loss_seconds.get<double>() <= to_seconds(plan_.maximum_data_loss))
      co_return Status();
    co_return make_error(ErrorCode::kFailedPrecondition, "the point has age={}, which exceeds maximum_data_loss={}",
                         format_value("age_seconds", loss_seconds), format_duration(plan_.maximum_data_loss));
  }

  Task<Status> close_image(Json& record) {
    const Json opening = progress_.get_step(record.at("tier"), recovery_step_, record.at("group"));
    if (!opening.contains("result")) co_return Status();
    const Json arguments = {{"image", opening.at("result").at("image")}, {"force", "true"}};
    const Result<Json> result = co_await client_.execute("image.close", arguments);
    if (has_error_code(result, ErrorCode::kNotFound)) co_return Status();
    CO_RETURN_IF_ERROR(result);
    if (!result->value("revoked", false)) co_return Status();
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the image was revoked during the test, so its checks are void; see `event list` for the cause");
  }

  Task<Result<Json>> fetch_status(const Json& record) {
    return client_.execute("group.status", {{"group", record.at("group")}});
  }

  // Returns true if the group has failed over since the step's first attempt. A repeated attempt is also refused if it
  // has succeeded, and another command has followed it.
  Task<Result<bool>> adopt_other_failover(Json& record) {
    if (!progress_.get_report().contains("at")) co_return false;  // A plain failover can be repeated.
    CO_ASSIGN_OR_RETURN(const Json status, co_await fetch_status(record));
    if (!status.value("generation", Json()).is_number()) co_return false;
    record.emplace("generation", status.at("generation"));
    if (status.at("state") != "failed_over" || status.at("generation") == record.at("generation")) co_return false;
    record["result"] = {{"volumes", status.value("volumes", Json::array())},
                        {"warnings", Json::array({"the group has failed over since this step began, so it stays as it "
                                                  "is; `event list` has its point"})}};
    co_return true;
  }

  // The operation id is saved first, because a second failover to a point would discard writes.
  Task<Status> recover_group(Json& record) {
    if (action_ == "switchover")
      co_return co_await execute_operation(action_, {{"to", progress_.get_report().at("to")}}, record);
    if (record.contains("is_refused") || !record.contains(kOperationIdArgument)) {
      CO_ASSIGN_OR_RETURN(const bool is_recovered, co_await adopt_other_failover(record));
      if (is_recovered) co_return Status();
    }
    if (record.erase("is_refused") != 0) record.erase(kOperationIdArgument);
    record.emplace(kOperationIdArgument, std::to_string(runtime_.generate_random()));
    CO_RETURN_IF_ERROR(progress_.save_step(record));
    const Status status =
        co_await execute_operation(action_, {{kOperationIdArgument, record.at(kOperationIdArgument)}}, record);
    if (status || is_retryable(status.error())) co_return status;
    if ((co_await adopt_other_failover(record)).value_or(false)) co_return Status();
    record["is_refused"] = true;
    co_return status;
  }

  // Fails if the group has left the state in which an earlier run's step put it.
  Task<Result<Json>> fetch_volumes(Json record) {
    const Json& result = record.at("result");
    if (!resumed_groups_.contains(record.at("group"))) co_return result.value("volumes", Json::array());
    CO_ASSIGN_OR_RETURN(const Json status, co_await fetch_status(record));
    if (action_ == "failover" ? status.at("state") == "failed_over"
                              : status.at("production_site") == result.at("production_site"))
      co_return status.value("volumes", result.value("volumes", Json::array()));
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "group={} has moved again since the earlier run of this plan; pass --restart to run every step",
        record.value("group", ""));
  }

  std::set<std::string> list_recorded_groups() {
    std::set<std::string> groups;
    for (const Json& record : progress_.get_report().at("steps")) groups.insert(record.value("group", ""));
    return groups;
  }

  AdminClient& client_;
  const RecoveryPlan& plan_;
  PlanProgress& progress_;
  SystemRuntime& runtime_ = client_.get_runtime();
  const std::string action_ = progress_.get_report().at("action");
  const bool is_test_ = action_ == "test";
  const std::string recovery_step_ = is_test_ ? "open" : action_;
  const std::set<std::string> resumed_groups_ = list_recorded_groups();
  Variables variables_{{"TIDEMARK_PLAN_ACTION", action_}};
  Duration site_clock_offset_{};
  bool is_interrupted_ = false;
  TaskScope signal_watcher_;
};

}  // namespace

Task<Status> run_plan(AdminClient& client, const RecoveryPlan& plan, PlanProgress& progress) {
  PlanRunner runner(client, plan, progress);
  co_return co_await runner.run_tiers();
}

}  // namespace tidemark::cli
