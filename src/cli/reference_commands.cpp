#include "cli/reference_commands.h"

#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <set>

#include "api/openapi.h"
#include "cli/help.h"
#include "io/local_files.h"

namespace tidemark::cli {
namespace {

// The first placeholder takes the cases for an option's value, and the second those for a command's next word.
constexpr std::string_view kBashCompletion = R"(_tidemark() {{
  local word command='' previous=${{COMP_WORDS[COMP_CWORD - 1]}} candidates=''
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    case "$command $word" in
      {}) command="$command $word" ;;
    esac
  done
  case "$command $previous" in
{}    *)
      case "$command" in
{}      esac
      ;;
  esac
  COMPREPLY=($(compgen -W "$candidates" -- "${{COMP_WORDS[COMP_CWORD]}}"))
}}
complete -o default -F _tidemark tidemark
)";

std::string format_bash_completion(const CommandList& commands) {
  // Keyed by the command words so far, each preceded by a space.
  std::map<std::string, std::set<std::string>> next_words;
  std::string value_cases;
  for (const Command* command : list_subcommands(commands, "")) {
    std::vector<std::string> name_words;
    std::string prefix;
    for (const std::string& word : boost::split(name_words, command->name, boost::is_space())) {
      next_words[prefix].insert(word);
      prefix += ' ' + word;
    }
    for (const Parameter& parameter : list_parameters(*command)) {
      if (!parameter.is_option()) {
        next_words[prefix].insert(parameter.choices.begin(), parameter.choices.end());
        continue;
      }
      next_words[prefix].insert(parameter.name);
      if (parameter.type == ValueType::kFlag) continue;
      value_cases +=
          fmt::format("    '{} {}') candidates='{}' ;;\n", prefix, parameter.name, fmt::join(parameter.choices, " "));
    }
  }
  std::vector<std::string> prefixes;
  std::string word_cases;
  for (const auto& [prefix, words] : next_words) {
    prefixes.push_back('\'' + prefix + '\'');
    word_cases += fmt::format("        '{}') candidates='{}' ;;\n", prefix, fmt::join(words, " "));
  }
  return fmt::format(kBashCompletion, fmt::join(prefixes, " | "), value_cases, word_cases);
}

Result<Output> print_completion(const CommandList& commands, const Arguments& arguments) {
  const std::string prologue =
      arguments.get_text("SHELL") == "zsh" ? "autoload -U +X bashcompinit && bashcompinit\n" : "";
  const std::string script = prologue + format_bash_completion(commands);
  return Output{{{"script", script}}, script};
}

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
                     boost::to_upper_copy(name), TIDEMARK_VERSION, escape_roff(name), escape_roff(summary),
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

Result<Output> write_manual_pages(const CommandList& commands, const Arguments& arguments) {
  const std::filesystem::path directory = arguments.get_text("DIRECTORY");
  std::map<std::string, std::string> pages = {{"tidemark", format_program_page(commands)}};
  for (const Command* command : list_subcommands(commands, ""))
    pages[get_page_name(*command)] = format_command_page(*command);
  RETURN_IF_ERROR(create_private_directory(directory));
  for (const auto& [name, text] : pages) RETURN_IF_ERROR(write_text_file(directory / (name + ".1"), text));
  return Output{{{"page_count", pages.size()}}};
}

Result<Output> print_openapi_document(const Arguments& /*arguments*/) {
  const Json document = build_openapi_document();
  return Output{document, serialize_json(document, 2) + '\n'};
}

}  // namespace

void add_reference_commands(CommandList& commands) {
  commands.push_back(
      {.name = "completion",
       .summary = "Print a shell completion script",
       .parameters = {{.name = "SHELL", .description = "The shell", .choices = {"bash", "zsh"}, .is_required = true}},
       .examples = {"source <(tidemark completion bash)"},
       .run = std::bind_front(print_completion, std::cref(commands))});
  commands.push_back({.name = "openapi",
                      .summary = "Print the OpenAPI description of the admin API",
                      .description = "Appliances serve the same document at /v1/openapi.json.",
                      .examples = {"tidemark openapi > tidemark-api.json"},
                      .run = print_openapi_document});
  commands.push_back({.name = "write-manual",
                      .summary = "Write the manual pages",
                      .parameters = {{.name = "DIRECTORY", .type = ValueType::kPath, .is_required = true}},
                      .run = std::bind_front(write_manual_pages, std::cref(commands)),
                      .is_hidden = true});
}

}  // namespace tidemark::cli
