#include "cli/hook_environment.h"

#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <iostream>

namespace tidemark::cli {

void add_uri_variable(Variables& variables, std::string name, const std::string& uri) {
  std::ranges::replace_if(name, !boost::is_alnum(), '_');
  const auto [variable, is_new] = variables.emplace("TIDEMARK_URI_" + boost::to_upper_copy(name), uri);
  if (is_new) return;
  variable->second.clear();
  std::cerr << "warning: variable=" << variable->first << " is empty, because the names of several volumes map to it\n";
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
