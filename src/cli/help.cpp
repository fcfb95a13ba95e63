#include "cli/help.h"

#include <sstream>

namespace tidemark::cli {
namespace {

constexpr size_t kLineWidth = 100;
constexpr size_t kDescriptionColumn = 32;

std::string get_value_name(const Parameter& parameter) {
  if (!parameter.choices.empty()) return fmt::format("{}", fmt::join(parameter.choices, "|"));
  if (!parameter.is_option()) return parameter.name;
  if (!parameter.value_name.empty()) return parameter.value_name;
  static const std::map<ValueType, std::string> type_names = {
      {ValueType::kText, "TEXT"},        {ValueType::kPath, "PATH"}, {ValueType::kName, "NAME"},
      {ValueType::kCount, "N"},          {ValueType::kSize, "SIZE"}, {ValueType::kRate, "RATE"},
      {ValueType::kDuration, "DURATION"}};
  return type_names.at(parameter.type);
}

// Continues `line` with the words of `text`, starting each line's words at `column`.
std::string wrap_text(std::string line, const std::string& text, size_t column) {
  std::string lines;
  const auto end_line = [&] { lines += std::exchange(line, "") + '\n'; };
  if (!line.empty() && line.size() + 2 > column) end_line();
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    if (line.size() > column && line.size() + 1 + word.size() > kLineWidth) end_line();
    line.resize(line.size() > column ? line.size() + 1 : column, ' ');
    line += word;
  }
  end_line();
  return lines;
}

std::string format_command_lines(const std::vector<const Command*>& commands) {
  std::string text;
  for (const Command* command : commands) text += wrap_text("  " + command->name, command->summary, kDescriptionColumn);
  return text;
}

}  // namespace

std::vector<const Command*> list_subcommands(const CommandList& commands, const std::string& first_word) {
  std::vector<const Command*> subcommands;
  for (const Command& command : commands) {
    if (!command.is_hidden && (first_word.empty() || command.name.starts_with(first_word + ' '))) {
      subcommands.push_back(&command);
    }
  }
  return subcommands;
}

std::string format_parameter(const Parameter& parameter) {
  if (parameter.type == ValueType::kFlag) return parameter.name;
  if (parameter.is_option()) return parameter.name + ' ' + get_value_name(parameter);
  return get_value_name(parameter) + (parameter.is_repeated ? "..." : "");
}

std::string describe_parameter(const Parameter& parameter) {
  std::string text = parameter.description;
  if (parameter.is_option() && parameter.is_repeated) text += " (repeatable)";
  if (!parameter.default_value.empty()) text += fmt::format(" (default: {})", parameter.default_value);
  return text;
}

std::string format_usage(const Command& command) {
  std::string usage = "tidemark " + command.name;
  std::string last_argument;
  for (const Parameter& parameter : command.parameters) {
    if (!parameter.is_option() && parameter.is_repeated && parameter.is_required) {
      last_argument = " [--] " + format_parameter(parameter);
    } else if (parameter.is_required) {
      usage += ' ' + format_parameter(parameter);
    } else if (!parameter.is_option()) {
      usage += " [" + format_parameter(parameter) + ']';
    }
  }
  return usage + " [OPTION...]" + last_argument;
}

std::string format_help(const CommandList& commands, const Command& command) {
  std::string text = fmt::format("Usage: {}\n\n", format_usage(command));
  text += wrap_text("", command.summary + ". " + command.description, 0) + "\nArguments and options:\n";
  for (const Parameter& parameter : list_parameters(command)) {
    text += wrap_text("  " + format_parameter(parameter), describe_parameter(parameter), kDescriptionColumn);
  }
  if (!command.examples.empty()) text += fmt::format("\nExamples:\n  {}\n", fmt::join(command.examples, "\n  "));
  const std::vector<const Command*> subcommands = list_subcommands(commands, command.name);
  if (!subcommands.empty()) text += "\nRelated commands:\n" + format_command_lines(subcommands);
  return text;
}

std::string format_overview(const CommandList& commands, const std::string& first_word) {
  const std::string command_lines = format_command_lines(list_subcommands(commands, first_word));
  if (!first_word.empty()) {
    return fmt::format(
        "Usage: tidemark {0} COMMAND [OPTION...]\n\n{1}\nRun `tidemark {0} COMMAND --help` for details.\n", first_word,
        command_lines);
  }
  return fmt::format(
      "Usage: tidemark COMMAND [OPTION...]\n\nTidemark: {}.\n\n{}\n"
      "Try it on this machine:\n"
      "  tidemark cluster up --dir /tmp/demo\n"
      "  export TIDEMARK_CONFIG=/tmp/demo/client.toml\n"
      "  tidemark group status group0\n\n"
      "Run `tidemark COMMAND --help` for details, and `tidemark --version` for the version.\nExit status: {}\n",
      kProgramSummary, command_lines, kExitStatusSummary);
}

}  // namespace tidemark::cli
