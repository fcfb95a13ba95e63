#include "cli/completion.h"

#include <boost/algorithm/string.hpp>
#include <set>

#include "cli/help.h"

namespace tidemark::cli {
namespace {

// The first placeholder takes the cases for an option's value, and the second those for a command's next word.
constexpr std::string_view kBashCompletion = R"(_tidemark() {{
  local word command='' previous=${{COMP_WORDS[COMP_CWORD - 1]}} candidates=''
  for word in "${{COMP_WORDS[@]:1:$((COMP_CWORD - 1))}}"; do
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

// zsh runs the same function through its bash emulation, which needs its completion system.
constexpr const char* kZshPrologue = R"((( $+functions[compdef] )) || { autoload -U compinit && compinit -i; }
autoload -U +X bashcompinit && bashcompinit
)";

}  // namespace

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

std::string format_zsh_completion(const CommandList& commands) {
  return kZshPrologue + format_bash_completion(commands);
}

}  // namespace tidemark::cli
