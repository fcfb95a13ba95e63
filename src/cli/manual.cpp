#include "cli/manual.h"

#include <boost/algorithm/string.hpp>

#include "base/release.h"
#include "cli/help.h"

namespace tidemark::cli {
namespace {

// The result is safe at the start of a line.
std::string escape_roff(std::string_view text) {
  std::string escaped(text);
  boost::replace_all(escaped, "\\", "\\e");
  boost::replace_all(escaped, "-", "\\-");
  boost::replace_all(escaped, "'", "\\(aq");
  boost::replace_all(escaped, "`", "\\(ga");
  return escaped.starts_with('.') ? "\\&" + escaped : escaped;
}

std::string get_page_name(const Command& command) {
  return "tidemark-" + boost::replace_all_copy(command.name, " ", "-");
}

std::string format_page(const std::string& name, std::string_view summary, const std::string& usage,
                        const std::string& sections) {
  return fmt::format(".TH {} 1 \"\" \"Tidemark {}\"\n.SH NAME\n{} \\- {}\n.SH SYNOPSIS\n{}\n{}",
                     boost::to_upper_copy(name), get_release().name, escape_roff(name), escape_roff(summary),
                     escape_roff(usage), sections);
}

std::string format_command_page(const Command& command) {
  std::string sections =
      fmt::format(".SH DESCRIPTION\n{}\n.SH OPTIONS\n", escape_roff(command.summary + ". " + command.description));
  for (const Parameter& parameter : list_parameters(command)) {
    sections += fmt::format(".TP\n\\fB{}\\fR\n{}\n", escape_roff(format_parameter(parameter)),
                            escape_roff(describe_parameter(parameter)));
  }
  sections += ".SH EXAMPLES\n";
  for (const std::string& example : command.examples) sections += fmt::format(".PP\n{}\n", escape_roff(example));
  return format_page(get_page_name(command), command.summary, format_usage(command),
                     sections + ".SH SEE ALSO\n.BR tidemark (1)\n");
}

std::string format_program_page(const CommandList& commands) {
  std::string sections = ".SH COMMANDS\n";
  for (const Command* command : list_subcommands(commands, "")) {
    sections +=
        fmt::format(".TP\n.BR {} (1)\n{}\n", escape_roff(get_page_name(*command)), escape_roff(command->summary));
  }
  sections += fmt::format(
      ".SH ENVIRONMENT\n.TP\n.B TIDEMARK_CONFIG\nThe client configuration file, unless \\-\\-config is given.\n"
      ".SH EXIT STATUS\n{}\n",
      kExitStatusSummary);
  return format_page("tidemark", kProgramSummary, "tidemark COMMAND [OPTION...]", sections);
}

}  // namespace

std::map<std::string, std::string> format_manual_pages(const CommandList& commands) {
  std::map<std::string, std::string> pages = {{"tidemark", format_program_page(commands)}};
  for (const Command* command : list_subcommands(commands, ""))
    pages[get_page_name(*command)] = format_command_page(*command);
  return pages;
}

}  // namespace tidemark::cli
