#include "control/peers/site_exchange.h"

#include <array>
#include <regex>

namespace tidemark {
namespace {

constexpr std::array kProseFields = {"reason",  "reasons", "warnings",     "consequences",   "message",
                                     "problem", "cause",   "force_reason", "failover_errors"};

std::string_view get_opposite_name(std::string_view name) {
  return get_site_name(name == get_site_name(Site::kSource) ? Site::kRecovery : Site::kSource);
}

std::string exchange_site_names(const std::string& text) {
  static const std::regex pattern(
      R"re((--site |--to |site=|"site":"|"to":")(source|recovery)|(source|recovery)(?= site))re");
  std::string result;
  auto position = text.begin();
  for (std::smatch match; std::regex_search(position, text.end(), match, pattern); position = match[0].second) {
    const auto& name = match[match[2].matched ? 2 : 3];
    result.append(position, name.first).append(get_opposite_name(name.str()));
  }
  return result.append(position, text.end());
}

// An array's elements count as values of its field.
void exchange_field_sites(std::string_view field, Json& value) {
  if (value.is_structured()) {
    for (const auto& [key, element] : value.items()) exchange_field_sites(value.is_array() ? field : key, element);
  } else if (value.is_string() && (field == "site" || field == "production_site")) {
    value = get_opposite_name(value.get<std::string>());
  } else if (value.is_string() && std::ranges::count(kProseFields, field) != 0) {
    value = exchange_site_names(value);
  }
}

}  // namespace

Result<Json> exchange_sites(Result<Json> result) {
  if (!result) return std::unexpected(Error{result.error().code, exchange_site_names(result.error().message)});
  exchange_field_sites("", *result);
  return result;
}

}  // namespace tidemark
