// The environment of an operator's command.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace tidemark::cli {

using Variables = std::map<std::string, std::string>;

// Returns TIDEMARK_URI_NAME, with `name` in upper case and underscores for other characters than letters and digits.
std::string format_uri_variable(std::string name);
// Returns this process's environment, overridden by `variables`.
std::vector<std::string> build_environment(Variables variables);

}  // namespace tidemark::cli
