#include "api/directions/history_merge.h"

#include <regex>

namespace tidemark {
namespace {

constexpr const char* kSwitchoverGapReason = "switchover";

struct Neighbour {
  Gsn gsn;
  std::string text;
};

// The parts of the message of coordinator::make_not_offered_error, or of ArchivedPoints::make_not_offered_error.
struct NotOfferedMessage {
  std::string subject;
  std::string group;
  Neighbour before;
  Neighbour after;
};

std::optional<NotOfferedMessage> parse_not_offered_message(const Error& error) {
  static const std::regex pattern(
      "(.*) is not (?:offered in|in the archive of) group=([^:;]*).*; "
      "nearest offered point before: (([^ ;]*)[^;]*); "
      "nearest offered point after: (([^ ;]*)[^;]*).*");
  std::smatch match;
  if (error.code != ErrorCode::kPointNotOffered || !std::regex_match(error.message, match, pattern))
    return std::nullopt;
  return NotOfferedMessage{match[1],
                           match[2],
                           {parse_gsn(match.str(4)).value_or(Gsn{}), match[3]},
                           {parse_gsn(match.str(6)).value_or(kMaximumGsn), match[5]}};
}

}  // namespace

Gsn get_point_field(const Json& entry, const char* field) {
  const auto value = entry.find(field);
  return value != entry.end() && value->is_string() ? parse_gsn(value->get<std::string>()).value_or(Gsn{}) : Gsn{};
}

void order_point_list(Json& list) {
  auto& ranges = list["ranges"].get_ref<Json::array_t&>();
  std::ranges::sort(ranges, {}, [](const Json& range) { return get_point_field(range, "first"); });
  std::map<Gsn, Json> reasons;
  for (const Json& gap : std::exchange(list["gaps"], Json::array()))
    reasons[get_point_field(gap, "after")] = gap.at("reason");
  for (size_t index = 1; index < ranges.size(); ++index) {
    const Json& previous = ranges[index - 1];
    const bool is_switchover = previous.at("direction") != ranges[index].at("direction");
    list["gaps"].push_back(
        {{"after", previous.at("last")},
         {"before", ranges[index].at("first")},
         {"reason", is_switchover ? Json(kSwitchoverGapReason) : reasons[get_point_field(previous, "last")]}});
  }
}

Error merge_resolution_errors(const Error& active_error, const Error& passive_error) {
  if (passive_error.code == ErrorCode::kNotFound) return active_error;
  if (is_retryable(passive_error)) {
    return {passive_error.code, fmt::format("{}; the other direction's history was not searched: {}",
                                            active_error.message, passive_error.message)};
  }
  if (is_retryable(active_error)) return active_error;
  const std::optional<NotOfferedMessage> active = parse_not_offered_message(active_error);
  const std::optional<NotOfferedMessage> passive = parse_not_offered_message(passive_error);
  if (!passive || active_error.code == ErrorCode::kNotFound) return passive_error;
  if (!active) return active_error;
  const bool is_before_active = active->before.gsn >= passive->before.gsn;
  const bool is_after_active = active->after.gsn <= passive->after.gsn;
  if (is_before_active && is_after_active) return active_error;
  if (passive->before.gsn >= active->before.gsn && passive->after.gsn <= active->after.gsn) return passive_error;
  return {ErrorCode::kPointNotOffered,
          fmt::format("{} is not offered in group={}: it is in a gap ({}); nearest offered point before: {}; "
                      "nearest offered point after: {}",
                      active->subject, active->group, kSwitchoverGapReason,
                      (is_before_active ? active : passive)->before.text,
                      (is_after_active ? active : passive)->after.text)};
}

}  // namespace tidemark
