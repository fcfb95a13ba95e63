#include "api/status_merge.h"

#include <algorithm>
#include <array>

#include "api/status_warnings.h"
#include "control/monitoring/group_health.h"

namespace tidemark {
namespace {

constexpr std::array kSourceFields = {
    "site",    "state",  "mode", "lagging", "lag_seconds", "sequencer", "hosts", "verify", "resync_remaining_bytes",
    "reasons", "passive"};

void copy_warnings(const Json& from, Json& to) {
  if (from.contains(kUnconfirmedListField)) to[kUnconfirmedListField] = true;
  for (const Json& warning : from.value("warnings", Json::array())) add_warning(to, warning);
}

}  // namespace

bool is_status_known(const Json& status) { return status.value("state", "") != "unknown"; }

bool is_recovery_status_authoritative(const Json& recovery_status) {
  const std::string state = recovery_status.value("state", "");
  return state == "failed_over" || state == "rolling_back";
}

Json merge_group_status(Json source_status, const Json& recovery_status) {
  // In the second case, the source site has not yet learned that a failback or rollback has ended.
  if (is_recovery_status_authoritative(recovery_status) || is_recovery_status_authoritative(source_status)) {
    return recovery_status;
  }
  // The reasons explain `degraded`, so they must not be older than it.
  if (source_status["degraded"] != recovery_status.value("degraded", Json())) {
    Json& reasons = source_status["reasons"];
    for (const Json& reason : recovery_status.value("reasons", Json::array())) {
      if (std::find(reasons.begin(), reasons.end(), reason) == reasons.end()) reasons.push_back(reason);
    }
  }
  Json status = recovery_status;
  for (const char* field : kSourceFields) status[field] = source_status[field];
  if (recovery_status.value("state", "") == "paused") status["state"] = "paused";
  copy_warnings(source_status, status);
  update_health(status);
  return status;
}

Json merge_group_lists(const Json& source_list, Json recovery_list) {
  std::map<std::string, Json> source_statuses;
  for (const Json& status : source_list.value("groups", Json::array())) {
    if (is_status_known(status)) source_statuses[status.value("group", "")] = status;
  }
  for (Json& status : recovery_list["groups"]) {
    const auto source_status = source_statuses.find(status.value("group", ""));
    if (source_status == source_statuses.end()) continue;
    status = is_status_known(status) ? merge_group_status(source_status->second, status) : source_status->second;
  }
  // The source site learns of a deletion later. Any other group that only it has is unprotected.
  for (const Json& status : recovery_list["groups"]) source_statuses.erase(status.value("group", ""));
  for (const Json& name : recovery_list.value("deleted_groups", Json::array())) source_statuses.erase(name);
  recovery_list.erase("deleted_groups");
  for (auto& [name, status] : source_statuses) {
    status["reasons"].push_back(fmt::format(
        "the {} site has no such group; `tidemark group create` with this name and mode protects its volumes again, "
        "and must also precede a `group delete`",
        status.value("direction", "") == "reverse" ? "source" : "recovery"));
    update_health(status);
    recovery_list["groups"].push_back(std::move(status));
  }
  copy_warnings(source_list, recovery_list);
  return recovery_list;
}

void keep_newest_events(Json& list, size_t limit) {
  std::vector<Json> events = list["events"];
  std::ranges::sort(events, std::greater(), [](const Json& event) { return event.value("time", ""); });
  events.resize(std::min(events.size(), limit));
  list["events"] = events;
}

Json merge_event_lists(const Json& source_list, Json recovery_list, size_t limit) {
  for (const Json& event : source_list.at("events")) recovery_list["events"].push_back(event);
  keep_newest_events(recovery_list, limit);
  copy_warnings(source_list, recovery_list);
  return recovery_list;
}

}  // namespace tidemark
