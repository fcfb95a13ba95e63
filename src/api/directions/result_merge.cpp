#include "api/directions/result_merge.h"

#include "api/directions/locations.h"
#include "api/status_warnings.h"
#include "base/task_scope.h"
#include "control/monitoring/group_health.h"

namespace tidemark {

void append_result(Json& result, Direction other_direction, const Result<Json>& other) {
  if (!other) {
    result[kUnconfirmedListField] = true;
    add_warning(result, fmt::format("this lacks the entries of the {} direction: {}",
                                    get_direction_name(other_direction), other.error().message));
    return;
  }
  for (const auto& [field, value] : other->items()) {
    if (!result.contains(field)) {
      result[field] = value;
    } else if (field == "warnings") {
      for (const Json& warning : value) add_warning(result, warning);
    } else if (value.is_array() && result[field].is_array()) {
      result[field].insert(result[field].end(), value.begin(), value.end());
    }
  }
}

Task<std::vector<Result<Json>>> execute_in_both_directions(const DirectionExecutor& execute,
                                                           const AdminRequest& request) {
  std::vector<Task<Result<Json>>> calls;
  calls.reserve(kDirections.size());
  for (const Direction direction : kDirections) calls.push_back(execute(direction, request));
  return wait_for_all(std::move(calls));
}

Result<Json> concatenate_results(std::vector<Result<Json>> results) {
  if (!results[0] && !results[1]) return results[0];
  const size_t index = results[0] ? 0 : 1;
  append_result(*results[index], kDirections.at(1 - index), results[1 - index]);
  return std::move(results[index]);
}

bool lacks_entry(const Result<Json>& list, const char* list_field, const char* key_field, const std::string& key) {
  if (!list) return list.error().code == ErrorCode::kNotFound;
  return std::ranges::none_of(list->at(list_field), [&](const Json& entry) { return entry.at(key_field) == key; });
}

void select_active_statuses(Json& list, const GroupDirectory& directory) {
  std::map<std::string, Json> statuses;
  for (const std::string& group : directory.list_groups()) {
    const Direction active = directory.find_group(group).active;
    statuses[group] = *convert_to_locations(
        active, "group.status",
        make_unknown_status(group, fmt::format("the {} direction has not reported it", get_direction_name(active))));
  }
  for (Json& status : list["groups"]) {
    Json& selected = statuses[status.at("group")];
    if (selected.is_null() || selected.at("direction") == status.at("direction")) selected = std::move(status);
  }
  list["groups"] = Json::array();
  for (auto& [group, status] : statuses) list["groups"].push_back(std::move(status));
}

}  // namespace tidemark
