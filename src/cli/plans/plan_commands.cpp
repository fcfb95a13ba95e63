#include <pwd.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <iostream>

#include "base/units.h"
#include "cli/admin_commands.h"
#include "cli/admin_connection.h"
#include "cli/confirmation.h"
#include "cli/group_batch.h"
#include "cli/plans/plan_checks.h"
#include "cli/plans/plan_report.h"
#include "cli/plans/plan_runner.h"
#include "cli/shell_hook.h"
#include "control/admin/relative_time.h"

namespace tidemark::cli {
namespace {

// Returns USER@MACHINE.
std::string describe_local_user() {
  utsname system{};
  uname(&system);
  const passwd* user = getpwuid(getuid());
  return fmt::format("{}@{}", user != nullptr ? user->pw_name : std::to_string(getuid()), system.nodename);
}

Result<Json> create_report(AdminClient& client, const RecoveryPlan& plan, const std::string& action,
                           const Arguments& arguments) {
  SystemRuntime& runtime = client.get_runtime();
  const WallTime now = runtime.get_wall_time();
  Json report = {{"plan", plan.name}, {"action", action}, {"start_time", format_time(now)}, {"steps", Json::array()}};
  report["run_by"] = describe_local_user();
  if (action == "switchover") report["to"] = plan.target_site;
  if (!arguments.is_given("--at")) return report;
  if (action == "switchover")
    return make_error(ErrorCode::kInvalidArgument, "a switchover keeps every write, so --at does not apply");
  size_t group_count = 0;
  for (const PlanTier& tier : plan.tiers) group_count += tier.groups.size();
  if (group_count > 1) RETURN_IF_ERROR(check_target_of_several_groups(arguments.get_text("--at")));
  report["at"] = report["requested_at"] = arguments.get_text("--at");
  if (!has_relative_time(report)) return report;
  // Every tier, and a resumed run, gets the same time.
  ASSIGN_OR_RETURN(const std::optional<WallTime> site_time,
                   runtime.run_until_complete(client.fetch_site_time(runtime.get_monotonic_time())));
  resolve_relative_time(report, site_time.value_or(now));
  return report;
}

Result<Json> read_unfinished_report(const Path& path, const Json& new_report) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  Json report = parse_json_object(text).value_or(Json::object());
  if (report.value("steps", Json()).is_array() && report.value("action", Json()) == new_report.at("action") &&
      report.value("to", Json()) == new_report.value("to", Json()) &&
      report.value("requested_at", Json()) == new_report.value("requested_at", Json()))
    return report;
  return make_error(
      ErrorCode::kFailedPrecondition,
      "file={} is damaged, or records an unfinished run with another action, site or --at; repeat that run, or "
      "pass --restart",
      path.string());
}

Result<Output> run_and_report(AdminClient& client, const RecoveryPlan& plan, PlanProgress progress,
                              const Arguments& arguments) {
  Json& report = progress.get_report();
  const auto write_report = [&] {
    return arguments.is_given("--report") ? write_plan_report(report, arguments.get_text("--report")) : Status();
  };
  // This also tests the path before any change, and replaces the report of an earlier success.
  report.update({{"ok", false}, {"failure", "it has not finished"}});
  RETURN_IF_ERROR(write_report());
  // Only a run that can have changed something is resumed, with its point.
  RETURN_IF_ERROR(progress.save_report());
  SystemRuntime& runtime = client.get_runtime();
  handle_signals_during_hooks(runtime);
  const Status status = runtime.run_until_complete(run_plan(client, plan, progress));
  report.update({{"ok", status.has_value()}, {"end_time", format_time(runtime.get_wall_time())}});
  report.erase("failure");
  if (!status) report["failure"] = status.error().message;
  RETURN_IF_ERROR(write_report());
  return Output{report, format_plan_report(report), status ? 0 : 1};
}

Result<Output> run_plan_test(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const RecoveryPlan plan, load_recovery_plan(arguments.get_text("FILE")));
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  ASSIGN_OR_RETURN(Json report, create_report(*client, plan, "test", arguments));
  return run_and_report(*client, plan, PlanProgress(std::move(report)), arguments);
}

// A mistyped name, an unusable point or a refused switchover must not be found after the applications have stopped.
// Returns the warnings of the groups, one per line.
Result<std::string> check_groups_and_points(AdminClient& client, const RecoveryPlan& plan, const Json& report) {
  ASSIGN_OR_RETURN(const Json listing, client.execute_blocking("group.list", Json::object()));
  std::set<std::string> names;
  for (const Json& status : listing.at("groups")) names.insert(status.value("group", ""));
  const PlanProgress progress(report);
  std::vector<Task<Result<std::vector<std::string>>>> checks;
  for (const PlanTier& tier : plan.tiers) {
    for (const std::string& group : tier.groups) {
      if (!names.contains(group))
        return make_error(ErrorCode::kNotFound, "group={} of tier={} does not exist", group, tier.name);
      // A failover that has begun is repeatable, even if its point has left the history since.
      const Json step = progress.get_step(tier.name, plan.action, group);
      if (step.contains(kOperationIdArgument) || step.value("ok", false)) continue;
      checks.push_back(check_plan_action(client, plan, report, group));
    }
  }
  std::string text;
  for (const auto& warnings : client.get_runtime().run_until_complete(run_group_tasks(std::move(checks)))) {
    RETURN_IF_ERROR(warnings);
    for (const std::string& warning : *warnings) text += warning + '\n';
  }
  return text;
}

Result<Output> run_plan_action(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const RecoveryPlan plan, load_recovery_plan(arguments.get_text("FILE")));
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  ASSIGN_OR_RETURN(Json report, create_report(*client, plan, plan.action, arguments));
  ASSIGN_OR_RETURN(const auto plan_file, PosixFileSystem().open_file(arguments.get_text("FILE"), OpenMode::kExisting));
  if (const Status locked = plan_file->lock_exclusively(); !locked)
    return make_error(ErrorCode::kFailedPrecondition, "the plan is already running: {}", locked.error().message);
  const Path progress_path = arguments.get_text("FILE") + ".progress";
  if (is_existing_path(progress_path) && !arguments.is_given("--restart")) {
    ASSIGN_OR_RETURN(report, read_unfinished_report(progress_path, report));
    update_tier_names(plan, report);
    std::cerr << fmt::format("Resuming the run of {:?}; --restart would repeat its steps.\n",
                             report.value("start_time", ""));
  }
  ASSIGN_OR_RETURN(const std::string warnings, check_groups_and_points(*client, plan, report));
  if (!arguments.is_given("--yes")) {
    std::string question = fmt::format("This runs a {} of:\n", plan.action);
    for (const PlanTier& tier : plan.tiers)
      question += fmt::format("  tier {}: {}\n", tier.name, fmt::join(tier.groups, ", "));
    if (plan.action == "failover")
      question += fmt::format("Every write after the point {:?} will be missing.\n", report.value("at", "latest"));
    RETURN_IF_ERROR(ask_for_confirmation(question + warnings));
  }
  ASSIGN_OR_RETURN(Output output,
                   run_and_report(*client, plan, PlanProgress(std::move(report), progress_path), arguments));
  if (output.exit_status == 0) RETURN_IF_ERROR(remove_tree(progress_path));
  return output;
}

}  // namespace

void add_plan_commands(CommandList& commands) {
  std::vector<Parameter> parameters = {
      {.name = "FILE", .type = ValueType::kPath, .description = "The plan", .is_required = true},
      create_when_parameter("--at", "The point of every group", false),
      {.name = "--report",
       .type = ValueType::kPath,
       .description = "Write the report to FILE.html and FILE.json",
       .value_name = "FILE"},
      {"--yes", ValueType::kFlag, "Do not ask for confirmation"},
      create_config_parameter()};
  commands.push_back(
      {.name = "plan test",
       .summary = "Rehearse a recovery plan on test images",
       .description = "Production is not affected. After a failure or a signal it still cleans up, and exits with 1.",
       .parameters = parameters,
       .examples = {"tidemark plan test bank.toml --report drill"},
       .run = run_plan_test});
  parameters.push_back({"--restart", ValueType::kFlag, "Run every step, although an earlier run is unfinished"});
  commands.push_back(
      {.name = "plan run",
       .summary = "Fail over or switch over the tiers of a recovery plan, in order",
       .description = "After a failure or an interruption, the same command continues with the unfinished steps.",
       .parameters = parameters,
       .examples = {"tidemark plan run bank.toml --report failover"},
       .run = run_plan_action});
}

}  // namespace tidemark::cli
