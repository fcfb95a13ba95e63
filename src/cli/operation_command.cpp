#include "cli/operation_command.h"

#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <iostream>

#include "cli/confirmation.h"
#include "cli/group_batch.h"
#include "cli/progress.h"
#include "cli/table.h"
#include "control/admin/relative_time.h"

namespace tidemark::cli {
namespace {

constexpr Duration kWatchInterval = 1s;

const std::vector<std::string> kLeadingFields = {"ok",
                                                 "image",
                                                 "name",
                                                 "point",
                                                 "time",
                                                 "group",
                                                 "production_site",
                                                 "site",
                                                 "health",
                                                 "failover_ready",
                                                 "switchover_ready",
                                                 "state",
                                                 "mode",
                                                 "lagging",
                                                 "lag_seconds",
                                                 "degraded",
                                                 "reasons",
                                                 "warnings",
                                                 "latest_point",
                                                 "latest_time",
                                                 "window_seconds",
                                                 "journal_bytes",
                                                 "first",
                                                 "last",
                                                 "first_time",
                                                 "last_time",
                                                 "after",
                                                 "before",
                                                 "ranges",
                                                 "gaps",
                                                 "kind",
                                                 "principal",
                                                 "volume",
                                                 "offset",
                                                 "length",
                                                 "alive",
                                                 "draining",
                                                 "nbd_uri",
                                                 "host"};

Output create_output(const OperationCommand& definition, const Json& result) {
  return definition.create_output ? definition.create_output(result) : Output{result, format_result(result)};
}

// Runs until the process is interrupted or standard output is closed.
Task<Result<Output>> watch_operation(AdminClient& client, const OperationCommand& definition, Json arguments) {
  const char* separator = isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : "\n";
  PlannedRequest request(client, definition.operation, std::move(arguments), definition.send_request);
  while (std::cout) {
    const Result<Json> result = co_await request.execute_request(/*is_confirmed=*/false);
    if (!result && !is_retryable(result.error())) co_return std::unexpected(result.error());
    std::cout << separator << format_time(client.get_runtime().get_wall_time()) << "\n\n"
              << (result ? create_output(definition, *result).text
                         : replace_control_characters(result.error().message) + '\n')
              << std::flush;
    co_await sleep_for(client.get_runtime(), kWatchInterval);
  }
  co_return Output();
}

Result<Output> run_operation(const OperationCommand& definition, const Arguments& arguments) {
  const bool is_watching = arguments.is_given("--watch");
  if (is_watching && arguments.is_given("--json")) {
    return make_error(ErrorCode::kInvalidArgument, "--json prints exactly one object, so it excludes --watch");
  }
  const std::vector<std::string> groups = arguments.get_list("GROUP");
  if (definition.is_selected_by_all) RETURN_IF_ERROR(check_group_selection(arguments));
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  Json values = collect_arguments(definition, arguments);
  if (definition.convert_arguments) RETURN_IF_ERROR(definition.convert_arguments(values));
  if (!is_watching && has_relative_time(values)) {
    SystemRuntime& runtime = client->get_runtime();
    ASSIGN_OR_RETURN(const std::optional<WallTime> start_time,
                     runtime.run_until_complete(client->fetch_site_time(runtime.get_monotonic_time())));
    if (start_time) resolve_relative_time(values, *start_time);
  }
  if (definition.is_selected_by_all && groups.size() != 1) {
    return client->get_runtime().run_until_complete(
        execute_for_groups(*client, definition, groups, values, arguments.is_given("--yes")));
  }
  return client->get_runtime().run_until_complete(
      is_watching ? watch_operation(*client, definition, values)
                  : execute_operation(*client, definition, values, arguments.is_given("--yes")));
}

}  // namespace

Status check_group_selection(const Arguments& arguments) {
  const bool has_groups = arguments.is_given("GROUP");
  if (has_groups != arguments.is_given("--all")) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}; see --help",
                    has_groups ? "GROUP excludes --all" : "an argument is missing: GROUP or --all is required");
}

Json collect_arguments(const OperationCommand& definition, const Arguments& arguments) {
  Json values = Json::object();
  for (const Parameter& parameter : definition.parameters) {
    const std::vector<std::string> given = arguments.get_list(parameter.name);
    if (given.empty()) continue;
    values[get_argument_name(parameter)] = parameter.type == ValueType::kFlag ? Json("true")
                                           : parameter.is_repeated            ? Json(given)
                                                                              : Json(given.front());
  }
  return values;
}

Task<Result<Output>> execute_operation(AdminClient& client, const OperationCommand& definition, Json arguments,
                                       bool is_confirmed) {
  PlannedRequest request(client, definition.operation, std::move(arguments), definition.send_request);
  if (request.is_dry_run()) {
    CO_ASSIGN_OR_RETURN(const Json plan, co_await request.execute_request(/*is_confirmed=*/false));
    co_return Output{plan, format_dry_run(plan)};
  }
  if (!is_confirmed) {
    CO_ASSIGN_OR_RETURN(const std::string question, co_await request.fetch_question());
    is_confirmed = !question.empty();
    if (is_confirmed) CO_RETURN_IF_ERROR(ask_for_confirmation(question));
  }
  TaskScope progress;
  if (definition.shows_progress) progress.spawn(show_progress(client, definition.operation, request.get_group()));
  CO_ASSIGN_OR_RETURN(const Json result, co_await request.execute_request(is_confirmed));
  co_return create_output(definition, result);
}

Command create_command(OperationCommand definition) {
  const AdminOperation* operation = find_admin_operation(definition.operation);
  TIDEMARK_CHECK(operation != nullptr, "unknown operation={}", definition.operation);
  if (operation->has_plan())
    definition.parameters.push_back({"--dry-run", ValueType::kFlag, "Print the consequences, and change nothing"});
  Command command{.name = boost::replace_all_copy(boost::replace_all_copy(definition.operation, ".", " "), "_", "-"),
                  .summary = std::string(operation->summary),
                  .description = definition.description,
                  .parameters = definition.parameters,
                  .examples = definition.examples};
  if (definition.is_selected_by_all) {
    Parameter& group = *std::ranges::find(command.parameters, "GROUP", &Parameter::name);
    group.description = "The consistency groups; several run in parallel, with a result for each";
    group.is_required = false;
    group.is_repeated = true;
    command.parameters.push_back({"--all", ValueType::kFlag, "Every group to which the command applies"});
  }
  if (operation->is_read_only()) {
    command.parameters.push_back({"--watch", ValueType::kFlag, "Repeat every second until interrupted"});
  } else {
    // Scripts may pass --yes to any command that changes something.
    command.parameters.push_back(
        {"--yes", ValueType::kFlag, operation->has_plan() ? "Do not ask for confirmation" : "Accepted and not needed"});
  }
  if (operation->allows_direction_selection()) {
    command.parameters.push_back({.name = "--direction",
                                  .description = "With standby hosts: use only this direction",
                                  .choices = {"forward", "reverse"}});
  }
  command.parameters.push_back(create_config_parameter());
  command.run = std::bind_front(run_operation, std::move(definition));
  return command;
}

std::string get_argument_name(const Parameter& parameter) {
  const std::string name = boost::to_lower_copy(parameter.name.substr(parameter.is_option() ? 2 : 0));
  return boost::replace_all_copy(name, "-", "_") + (parameter.is_repeated ? "s" : "");
}

std::string format_result(const Json& result) { return format_object(result, kLeadingFields); }

std::string format_warnings(const Json& result) {
  std::string text;
  for (const Json& warning : result.value("warnings", Json())) text += "warning: " + format_value("", warning) + '\n';
  return text;
}

}  // namespace tidemark::cli
