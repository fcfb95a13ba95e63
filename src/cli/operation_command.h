// A command that runs one admin operation, with confirmation, progress and --watch.
#pragma once

#include "cli/admin_connection.h"

namespace tidemark::cli {

// Says what an operation with these arguments will lose, or returns an empty string if it needs no confirmation. It may
// query the appliances, and replace arguments so that the operation does exactly what the text says.
using LossDescriber = std::function<Task<Result<std::string>>(AdminClient& client, Json& arguments)>;

struct OperationCommand {
  // The command's name follows from it: "group.set_mode" is `group set-mode`.
  std::string operation;
  std::string description;
  // GROUP becomes the argument "group", and a repeated --exclude-host the argument "exclude_hosts".
  std::vector<Parameter> parameters;
  std::vector<std::string> examples;
  LossDescriber describe_loss;
  bool shows_progress = false;
  // Replaces the default output, which is format_result.
  std::function<Output(const Json& result)> create_output;
  // If set, the command also takes several groups, or --all for those whose status satisfies this.
  std::function<bool(const Json& status)> is_selected_by_all;
};

// Adds --config, and --watch or --yes where they apply.
Command create_command(OperationCommand definition);

// Asks on the terminal whether to accept `loss`.
Status confirm_loss(const std::string& loss);

// A LossDescriber that replaces a time with its point stores the result of `point.resolve` under this key of the
// arguments, because the operation's own result then lacks the warnings about that time.
inline constexpr const char* kResolutionKey = "resolution";
Json take_resolution_fields(Json& arguments);
void add_resolution_fields(Json& result, const Json& resolution);

std::string get_argument_name(const Parameter& parameter);

// Formats the result of any operation, with the most important fields first.
std::string format_result(const Json& result);
// Formats the `warnings` array, one per line.
std::string format_warnings(const Json& result);

}  // namespace tidemark::cli
