#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ostream>

#include "api/http_mapping.h"
#include "base/release.h"
#include "cli/help.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

using Words = std::vector<std::string>;

struct CommandLine {
  bool has_word(const std::string& word) const { return std::ranges::count(words, word) != 0; }

  std::string command_name;  // Complete, the first word of a two-word name, or empty.
  Words words;               // The others, up to "--".
  Words trailing_words;      // After "--".
};

const Command* find_command(const CommandList& commands, const std::string& name) {
  const auto command = std::ranges::find(commands, name, &Command::name);
  return command == commands.end() ? nullptr : &*command;
}

bool is_option_with_value(const CommandList& commands, const std::string& word) {
  return std::ranges::any_of(commands, [&word](const Command& command) {
    const auto parameter = std::ranges::find(command.parameters, word, &Parameter::name);
    return parameter != command.parameters.end() && parameter->type != ValueType::kFlag;
  });
}

// "appliance" is a command and also the first word of others, so the longest name wins.
CommandLine split_command_line(const CommandList& commands, const Words& words) {
  CommandLine line;
  const auto separator = std::ranges::find(words, "--");
  if (separator != words.end()) line.trailing_words.assign(separator + 1, words.end());
  for (auto word = words.begin(); word != separator; ++word) {
    const bool is_name_open = line.command_name.empty() || !list_subcommands(commands, line.command_name).empty();
    if (const std::string name = word->substr(0, word->size() - 1);
        word->starts_with('-') && word->ends_with('=') && is_option_with_value(commands, name)) {
      // CLI11 would take the next word as the value.
      line.words.insert(line.words.end(), {name, ""});
    } else if (word->starts_with('-') || !is_name_open) {
      line.words.push_back(*word == "-h" ? "--help" : *word);
      if (word->starts_with('-') && is_option_with_value(commands, *word) && word + 1 != separator) {
        line.words.push_back(*++word);
      }
    } else if (*word == "help" && line.command_name.empty()) {
      line.words.emplace_back("--help");
    } else {
      line.command_name += (line.command_name.empty() ? "" : " ") + *word;
    }
  }
  return line;
}

CLI::Option* add_parameter(CLI::App& parser, const Parameter& parameter) {
  if (parameter.type == ValueType::kFlag) return parser.add_flag(parameter.name)->disable_flag_override();
  CLI::Option* option = parser.add_option(parameter.name)->take_all();
  // CLI11 gives a positional argument as many words as its minimum, and no more unless it allows extra ones.
  return parameter.is_repeated && !parameter.is_option() ? option->expected(0, -1)->allow_extra_args() : option;
}

Result<std::map<std::string, Words>> parse_words(const std::vector<Parameter>& parameters, Words words) {
  CLI::App parser;
  parser.set_help_flag();
  std::map<std::string, CLI::Option*> options;
  for (const Parameter& parameter : parameters) options[parameter.name] = add_parameter(parser, parameter);
  try {
    std::ranges::reverse(words);
    parser.parse(words);
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
  std::map<std::string, Words> values;
  for (const auto& [name, option] : options) values[name] = option->results();
  return values;
}

Status validate_values(const Parameter& parameter, const Words& values) {
  if (values.size() > 1 && !parameter.is_repeated && parameter.type != ValueType::kFlag) {
    return make_error(ErrorCode::kInvalidArgument, "{} is given more than once", parameter.name);
  }
  for (const std::string& value : values) {
    if (const Status status = validate_value(parameter, value); !status) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", parameter.name, status.error().message);
    }
  }
  return {};
}

// Moves the last words of the positional argument `repeated` to the positional arguments that follow it.
void assign_last_words(const std::vector<Parameter>& parameters, const Parameter& repeated,
                       std::map<std::string, Words>& values) {
  Words& words = values[repeated.name];
  for (auto later = parameters.rbegin(); later->name != repeated.name && !words.empty(); ++later) {
    if (later->is_option()) continue;
    values[later->name] = {words.back()};
    words.pop_back();
  }
}

Result<Arguments> parse_arguments(const Command& command, const CommandLine& line) {
  const std::vector<Parameter> parameters = list_parameters(command);
  ASSIGN_OR_RETURN(auto values, parse_words(parameters, line.words));
  Arguments arguments;
  auto trailing_word = line.trailing_words.begin();
  for (const Parameter& parameter : parameters) {
    Words& given = values[parameter.name];
    RETURN_IF_ERROR(validate_values(parameter, given));
    // CLI11 would split a word such as "[ -f a,b ]", so the words after "--" bypass it.
    while (!parameter.is_option() && (given.empty() || parameter.is_repeated) &&
           trailing_word != line.trailing_words.end()) {
      given.push_back(*trailing_word++);
      if (!parameter.is_repeated) RETURN_IF_ERROR(validate_values(parameter, given));
    }
    if (parameter.is_repeated && !parameter.is_option()) assign_last_words(parameters, parameter, values);
    if (!given.empty()) {
      arguments.set_values(parameter.name, std::move(given));
    } else if (parameter.is_required) {
      return make_error(ErrorCode::kInvalidArgument, "{} is required", parameter.name);
    }
    if (!parameter.default_value.empty()) arguments.set_default(parameter.name, parameter.default_value);
  }
  if (trailing_word != line.trailing_words.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unexpected argument {:?}", *trailing_word);
  }
  return arguments;
}

Output make_text_output(const char* field, std::string text) { return {{{field, text}}, text}; }

Result<Output> describe_missing_command(const CommandList& commands, const CommandLine& line) {
  const std::string& name = line.command_name;
  if (name.empty() && line.has_word("--version")) {
    return Output{{{"version", get_release().name}}, fmt::format("tidemark {}\n", get_release().name)};
  }
  const std::string first_word = name.substr(0, name.find(' '));
  const bool is_known_prefix = !list_subcommands(commands, first_word).empty();
  const std::string overview = format_overview(commands, is_known_prefix ? first_word : "");
  if (!is_known_prefix || name != first_word) {
    return make_error(ErrorCode::kInvalidArgument, "unknown command {:?}\n\n{}", name, overview);
  }
  if (line.has_word("--help")) return make_text_output("help", overview);
  return make_error(ErrorCode::kInvalidArgument, "a command is required\n\n{}", overview);
}

Result<Output> run_command(const CommandList& commands, const CommandLine& line) {
  const Command* command = find_command(commands, line.command_name);
  if (command == nullptr) return describe_missing_command(commands, line);
  if (line.has_word("--help")) return make_text_output("help", format_help(commands, *command));
  const Result<Arguments> arguments = parse_arguments(*command, line);
  if (!arguments) {
    return make_error(ErrorCode::kInvalidArgument, "{}\nUsage: {}\nRun `tidemark {} --help` for details.",
                      arguments.error().message, format_usage(*command), command->name);
  }
  return command->run(*arguments);
}

int get_exit_status(const Error& error) {
  if (error.code == ErrorCode::kInvalidArgument) return 2;
  return error.code == ErrorCode::kPointNotOffered ? 3 : 1;
}

}  // namespace

int run_command_line(const CommandList& commands, Words words, std::ostream& output_stream,
                     std::ostream& error_stream) {
  const CommandLine line = split_command_line(commands, words);
  const bool prints_json = line.has_word("--json") || line.has_word("--json=true");
  const Result<Output> output = run_command(commands, line);
  if (!output) {
    error_stream << "tidemark: " << replace_control_characters(output.error().message) << '\n';
    if (prints_json) output_stream << serialize_json(describe_error(output.error()), 2) << '\n';
    return get_exit_status(output.error());
  }
  output_stream << (prints_json ? serialize_json(output->json, 2) + '\n' : output->text) << std::flush;
  if (output_stream) return output->exit_status;
  error_stream << "tidemark: cannot write the result to standard output\n";
  return 1;
}

}  // namespace tidemark::cli
