#include "api/directions/history_merge.h"

#include "control/pairing/direction_resolution.h"

namespace tidemark {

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

}  // namespace tidemark
