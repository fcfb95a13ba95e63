// A command that runs one admin operation, with confirmation, progress and --watch.
#pragma once

#include "cli/admin_connection.h"
#include "cli/confirmation.h"

namespace tidemark::cli {

struct OperationCommand {
  // The command's name follows from it: "group.set_mode" is `group set-mode`.
  std::string operation;
  std::string description;
  // GROUP becomes the argument "group", and a repeated --exclude-host the argument "exclude_hosts".
  std::vector<Parameter> parameters;
  std::vector<std::string> examples;
  bool shows_progress = false;
  // Replaces the default output, which is format_result.
  std::function<Output(const Json& result)> create_output;
  // If set, the command also takes several groups, or --all for those whose status satisfies this.
  std::function<bool(const Json& status)> is_selected_by_all;
  // If set, turns the arguments of the parameters into those of the operation.
  std::function<Status(Json& arguments)> convert_arguments;
  // For a command that needs further requests.
  RequestSender send_request;
};

// Adds --config, and --watch or --yes where they apply.
Command create_command(OperationCommand definition);

// The steps of such a command, for one that adds its own.
Status check_group_selection(const Arguments& arguments);
Json collect_arguments(const OperationCommand& definition, const Arguments& arguments);
Task<Result<Output>> execute_operation(AdminClient& client, const OperationCommand& definition, Json arguments,
                                       bool is_confirmed);

std::string get_argument_name(const Parameter& parameter);

// Formats the result of any operation, with the most important fields first.
std::string format_result(const Json& result);
// Formats the `warnings` array, one per line.
std::string format_warnings(const Json& result);

}  // namespace tidemark::cli
