#include "cli/operation_command.h"

#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <iostream>

#include "cli/group_batch.h"
#include "cli/progress.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

constexpr Duration kWatchInterval = 1s;

const std::vector<std::string> kLeadingFields = {
    "ok",       "image",        "name",        "point",          "time",
    "group",    "site",         "health",      "failover_ready", "state",
    "mode",     "lagging",      "lag_seconds", "degraded",       "reasons",
    "warnings", "latest_point", "latest_time", "window_seconds", "journal_bytes",
    "first",    "last",         "first_time",  "last_time",      "after",
    "before",   "ranges",       "gaps",        "kind",           "principal",
    "volume",   "offset",       "length",      "alive",          "draining",
    "nbd_uri",  "host"};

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

Output create_output(const OperationCommand& definition, const Json& result) {
  return definition.create_output ? definition.create_output(result) : Output{result, format_result(result)};
}

// Runs until the process is interrupted or standard output is closed.
Task<Result<Output>> watch_operation(AdminClient& client, const OperationCommand& definition, Json arguments) {
  const char* separator = isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : "\n";
  while (std::cout) {
    const Result<Json> result = co_await client.execute(definition.operation, arguments);
    if (!result && !is_retryable(result.error())) co_return std::unexpected(result.error());
    std::cout << separator << format_time(client.get_runtime().get_wall_time()) << "\n\n"
              << (result ? create_output(definition, *result).text
                         : replace_control_characters(result.error().message) + '\n')
              << std::flush;
    co_await sleep_for(client.get_runtime(), kWatchInterval);
  }
  co_return Output();
}

bool has_keep_history_argument(const OperationCommand& definition) {
  return find_admin_operation(definition.operation)->arguments.contains(kKeepHistoryArgument);
}

Task<Result<Output>> execute_operation(AdminClient& client, const OperationCommand& definition, Json arguments,
                                       bool is_confirmed) {
  if (has_keep_history_argument(definition) && !is_confirmed) {
    Json guarded_arguments = arguments;
    guarded_arguments[kKeepHistoryArgument] = "true";
    const Result<Json> result = co_await client.execute(definition.operation, std::move(guarded_arguments));
    if (result) co_return create_output(definition, *result);
    if (result.error().code != ErrorCode::kUnsavedContent) co_return std::unexpected(result.error());
    CO_RETURN_IF_ERROR(confirm_loss(result.error().message));
  }
  if (definition.describe_loss && !is_confirmed) {
    CO_ASSIGN_OR_RETURN(const std::string loss, co_await definition.describe_loss(client, arguments));
    if (!loss.empty()) CO_RETURN_IF_ERROR(confirm_loss(loss));
  }
  const Json resolution = take_resolution_fields(arguments);
  TaskScope progress;
  if (definition.shows_progress)
    progress.spawn(show_progress(client, definition.operation, arguments.value("group", "")));
  CO_ASSIGN_OR_RETURN(Json result, co_await client.execute(definition.operation, arguments));
  add_resolution_fields(result, resolution);
  co_return create_output(definition, result);
}

Result<Output> run_operation(const OperationCommand& definition, const Arguments& arguments) {
  const bool is_watching = arguments.is_given("--watch");
  if (is_watching && arguments.is_given("--json")) {
    return make_error(ErrorCode::kInvalidArgument, "--json prints exactly one object, so it excludes --watch");
  }
  const std::vector<std::string> groups = arguments.get_list("GROUP");
  if (definition.is_selected_by_all && groups.empty() != arguments.is_given("--all")) {
    return make_error(ErrorCode::kInvalidArgument, "{}; see --help",
                      groups.empty() ? "an argument is missing: GROUP or --all is required" : "GROUP excludes --all");
  }
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  const Json values = collect_arguments(definition, arguments);
  if (definition.is_selected_by_all && groups.size() != 1) {
    return client->get_runtime().run_until_complete(
        execute_for_groups(*client, definition, groups, values, arguments.is_given("--yes")));
  }
  return client->get_runtime().run_until_complete(
      is_watching ? watch_operation(*client, definition, values)
                  : execute_operation(*client, definition, values, arguments.is_given("--yes")));
}

}  // namespace

Command create_command(OperationCommand definition) {
  const AdminOperation* operation = find_admin_operation(definition.operation);
  TIDEMARK_CHECK(operation != nullptr, "unknown operation={}", definition.operation);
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
    command.parameters.push_back({"--yes", ValueType::kFlag,
                                  definition.describe_loss || has_keep_history_argument(definition)
                                      ? "Do not ask for confirmation"
                                      : "Accepted and not needed"});
  }
  command.parameters.push_back(create_config_parameter());
  command.run = std::bind_front(run_operation, std::move(definition));
  return command;
}

Status confirm_loss(const std::string& loss) {
  if (isatty(STDIN_FILENO) == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "{} Nothing was changed; add --yes to confirm.", loss);
  }
  std::cerr << replace_control_characters(loss) << "\nContinue? [y/N] " << std::flush;
  std::string answer;
  std::getline(std::cin, answer);
  boost::trim(answer);
  if (boost::iequals(answer, "y") || boost::iequals(answer, "yes")) return {};
  return make_error(ErrorCode::kFailedPrecondition, "not confirmed; nothing was changed");
}

Json take_resolution_fields(Json& arguments) {
  Json fields = arguments.value(kResolutionKey, Json::object());
  arguments.erase(kResolutionKey);
  return fields;
}

void add_resolution_fields(Json& result, const Json& resolution) {
  for (const Json& warning : resolution.value("warnings", Json())) result["warnings"].push_back(warning);
  if (resolution.contains("earlier_by_seconds")) result["earlier_by_seconds"] = resolution["earlier_by_seconds"];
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
