#include "api/directions/history_merge.h"

#include "control/pairing/direction_resolution.h"
#include "protocol/pair_epoch.h"

namespace tidemark {
namespace {

uint32_t get_point_epoch(Gsn gsn) { return get_pair_epoch(get_generation(gsn.term)); }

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
    const Gsn after = get_point_field(previous, "last");
    Json reason = is_switchover ? Json(kSwitchoverGapReason) : reasons[after];
    if (list.contains(kUnconfirmedListField) &&
        get_point_epoch(get_point_field(ranges[index], "first")) > get_point_epoch(after))
      reason = "unavailable: the other direction may have points in between, but does not answer";
    list["gaps"].push_back({{"after", previous.at("last")}, {"before", ranges[index].at("first")}, {"reason", reason}});
  }
}

}  // namespace tidemark
