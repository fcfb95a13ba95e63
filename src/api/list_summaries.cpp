#include "api/list_summaries.h"

#include <array>
#include <set>

namespace tidemark {
namespace {

Json copy_json_fields(const Json& object, std::initializer_list<const char*> names) {
  Json copy = Json::object();
  for (const char* name : names) {
    if (const auto field = object.find(name); field != object.end()) copy[name] = *field;
  }
  return copy;
}

// Copies the fields `names` of each element of `object[array_name]`, which may be absent.
Json copy_element_fields(const Json& object, const char* array_name, std::initializer_list<const char*> names) {
  Json copies = Json::array();
  if (!object.contains(array_name)) return copies;
  for (const Json& element : object.at(array_name)) copies.push_back(copy_json_fields(element, names));
  return copies;
}

Json summarize_group(const Json& status) {
  Json summary = copy_json_fields(
      status, {"group", "health", "state", "mode", "direction", "production_site", "switchover_ready", "failover_ready",
               "degraded", "site_conflict", "lagging", "lag_seconds", "latest_point", "window_seconds", "journal_bytes",
               "journal_size_bytes", "replicated_bytes_total", "reasons", "warnings"});
  summary["hosts"] = copy_element_fields(status, "hosts", {"name", "presence", "certificate_expiry_time"});
  if (status.contains("standby"))
    summary["standby"]["hosts"] = copy_element_fields(status["standby"], "hosts", {"standby_host", "presence"});
  return summary;
}

Json summarize_exports(const Json& status) {
  Json summary = copy_json_fields(status, {"group", "state"});
  summary["volumes"] = copy_element_fields(status, "volumes", {"name", "host", "nbd_uri"});
  return summary;
}

Json summarize_host(const Json& host) {
  Json summary = copy_json_fields(host, {"name", "site", "version", "cluster_version"});
  uint64_t size_bytes = 0;
  std::set<std::string> groups;
  std::vector<std::string> unprotected_volumes;
  for (const Json& volume : host.at("volumes")) {
    size_bytes += volume.at("size_bytes").get<uint64_t>();
    if (volume.at("group").is_null()) {
      unprotected_volumes.push_back(volume.at("name"));
    } else {
      groups.insert(volume.at("group").get<std::string>());
    }
  }
  summary.update({{"volume_count", host.at("volumes").size()},
                  {"size_bytes", size_bytes},
                  {"groups", groups},
                  {"unprotected_volumes", unprotected_volumes}});
  return summary;
}

constexpr auto kListSummaries = std::to_array<ListSummary>({
    {"/v1/summaries/groups", "group.list", "groups", summarize_group},
    {"/v1/summaries/exports", "group.list", "groups", summarize_exports},
    {"/v1/summaries/hosts", "host.list", "hosts", summarize_host},
});

}  // namespace

const ListSummary* find_list_summary(std::string_view http_path) {
  const auto* summary = std::ranges::find(kListSummaries, http_path, &ListSummary::http_path);
  return summary == kListSummaries.end() ? nullptr : summary;
}

ListSummaryCache::ListSummaryCache(Runtime& runtime, ListFetcher fetch_list)
    : runtime_(runtime), fetch_list_(std::move(fetch_list)) {}

Task<Result<Json>> ListSummaryCache::get_summary(const ListSummary& summary) {
  Entry& entry = entries_[summary.http_path];
  const Semaphore::Reservation reservation = co_await entry.mutex.acquire();
  if (!entry.arrival_time || runtime_.get_monotonic_time() - *entry.arrival_time >= kListSummaryLifetime) {
    entry.result = co_await fetch_list_(std::string(summary.operation));
    entry.arrival_time = runtime_.get_monotonic_time();
    if (entry.result) {
      for (Json& element : entry.result->at(summary.list_field)) element = summary.summarize_entry(element);
    }
  }
  Result<Json> result = entry.result;
  if (result) (*result)["age_seconds"] = to_seconds(runtime_.get_monotonic_time() - *entry.arrival_time);
  co_return result;
}

}  // namespace tidemark
