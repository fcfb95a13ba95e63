#include "control/admin/relative_time.h"

#include "base/units.h"

namespace tidemark {
namespace {

constexpr std::string_view kRelativeTimeSuffix = " ago";

}  // namespace

bool is_relative_time(std::string_view text) { return text.ends_with(kRelativeTimeSuffix); }

Result<WallTime> parse_relative_time(std::string_view text, WallTime now) {
  text.remove_suffix(kRelativeTimeSuffix.size());
  ASSIGN_OR_RETURN(const Duration age, parse_duration(text));
  return now - std::min(age, now.time_since_epoch());
}

bool has_relative_time(const Json& arguments) {
  const auto at = arguments.find("at");
  return at != arguments.end() && at->is_string() && is_relative_time(at->get_ref<const std::string&>());
}

void resolve_relative_time(Json& arguments, WallTime now) {
  if (!has_relative_time(arguments)) return;
  if (const Result<WallTime> time = parse_relative_time(arguments.value("at", ""), now))
    arguments["at"] = format_time(*time);
}

}  // namespace tidemark
