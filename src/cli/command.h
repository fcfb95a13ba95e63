// The declaration of a command. Parsing, --help, shell completion and the manual pages are derived from it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "control/admin/admin_request.h"

namespace tidemark::cli {

// A value that does not parse as its type is a usage error, and the command does not run.
enum class ValueType : uint8_t { kFlag, kText, kPath, kName, kCount, kSize, kRate, kDuration };

struct Parameter {
  bool is_option() const { return name.starts_with("--"); }

  std::string name;  // "--volume-size" for an option, "GROUP" for a positional argument.
  ValueType type = ValueType::kText;
  std::string description;
  std::string default_value;
  std::string value_name;            // For help. Defaults to the name of `type`.
  std::vector<std::string> choices;  // If not empty, the only valid values.
  bool is_required = false;
  // A repeated positional argument takes the remaining words, also after "--", except one for each later argument.
  bool is_repeated = false;
};

Status validate_value(const Parameter& parameter, const std::string& value);

// The validated arguments of one run, by Parameter::name.
class Arguments {
 public:
  void set_values(const std::string& name, std::vector<std::string> values) { values_[name] = std::move(values); }
  void set_default(const std::string& name, std::string value) { defaults_[name] = std::move(value); }

  // True if the command line has the flag, option or argument. A default value does not count.
  bool is_given(const std::string& name) const { return values_.contains(name); }
  std::vector<std::string> get_list(const std::string& name) const;

  // These return the given value or the default; with neither, an empty string or zero.
  std::string get_text(const std::string& name) const;
  uint64_t get_count(const std::string& name) const;
  uint64_t get_size(const std::string& name) const;
  uint64_t get_rate(const std::string& name) const;
  Duration get_duration(const std::string& name) const;

 private:
  std::map<std::string, std::vector<std::string>> values_;
  std::map<std::string, std::string> defaults_;
};

// What a command prints on standard output: `json` with --json, otherwise `text` (see cli/table.h).
struct Output {
  Json json = Json::object();
  std::string text;
  int exit_status = 0;
};

struct Command {
  std::string name;  // "failover" or "cluster up".
  std::string summary;
  std::string description;  // Further sentences, for --help and the manual page.
  std::vector<Parameter> parameters;
  std::vector<std::string> examples;  // Whole command lines.
  // An error exits with 2 for kInvalidArgument, 3 for kPointNotOffered and otherwise 1.
  std::function<Result<Output>(const Arguments&)> run;
  bool is_hidden = false;  // For commands that only Tidemark itself runs.
};

using CommandList = std::vector<Command>;

// Returns the command's parameters and the flags that every command has: --json and --help.
std::vector<Parameter> list_parameters(const Command& command);

}  // namespace tidemark::cli
