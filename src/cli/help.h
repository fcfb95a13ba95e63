// The text of --help.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

inline constexpr std::string_view kProgramSummary = "continuous block replication with recovery to any point in time";
inline constexpr std::string_view kExitStatusSummary =
    "0 success, 1 failure or refusal, 2 usage or configuration error, 3 point not offered.";

// Returns the visible commands whose names continue `first_word`, or all of them if it is empty.
std::vector<const Command*> list_subcommands(const CommandList& commands, const std::string& first_word);

// Returns "--size SIZE" or "VOLUME...".
std::string format_parameter(const Parameter& parameter);
// Returns the description, with the default value.
std::string describe_parameter(const Parameter& parameter);
std::string format_usage(const Command& command);

std::string format_help(const CommandList& commands, const Command& command);
// Lists the commands of list_subcommands.
std::string format_overview(const CommandList& commands, const std::string& first_word);

}  // namespace tidemark::cli
