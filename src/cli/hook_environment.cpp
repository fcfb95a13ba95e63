#include "cli/hook_environment.h"

#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

namespace tidemark::cli {

std::string format_uri_variable(std::string name) {
  std::ranges::replace_if(name, !boost::is_alnum(), '_');
  return "TIDEMARK_URI_" + boost::to_upper_copy(name);
}

std::vector<std::string> build_environment(Variables variables) {
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view entry(*variable);
    if (const size_t separator = entry.find('='); separator != std::string_view::npos)
      variables.emplace(entry.substr(0, separator), entry.substr(separator + 1));
  }
  std::vector<std::string> entries;
  for (const auto& [name, value] : variables) entries.emplace_back(name).append("=").append(value);
  return entries;
}

}  // namespace tidemark::cli
