// The environment of an operator's command.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace tidemark::cli {

using Variables = std::map<std::string, std::string>;

// Sets TIDEMARK_URI_NAME, with `name` in upper case and underscores for other characters than letters and digits.
// A variable that several volumes share is empty, so that no command gets the wrong volume.
void add_uri_variable(Variables& variables, std::string name, const std::string& uri);
// Returns this process's environment, overridden by `variables`.
std::vector<std::string> build_environment(Variables variables);

}  // namespace tidemark::cli
