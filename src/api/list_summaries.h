// Short forms of the group and host lists, for clients that poll them. All callers share one recent result, so the
// load on the coordinators does not grow with the number of open dashboards.
#pragma once

#include <functional>
#include <map>

#include "api/http_mapping.h"
#include "base/synchronization.h"
#include "io/execution/runtime.h"

namespace tidemark {

inline constexpr Duration kListSummaryLifetime = 2s;

struct ListSummary {
  std::string_view http_path;
  std::string_view operation;
  const char* list_field;
  Json (*summarize_entry)(const Json& entry);
};

// Returns null if `http_path` is not that of a summary.
const ListSummary* find_list_summary(std::string_view http_path);

// Use it on the runtime's thread only; it must outlive its calls.
class ListSummaryCache {
 public:
  // Returns the result of `operation` for a caller who may access every group.
  using ListFetcher = std::function<Task<Result<Json>>(std::string operation)>;

  ListSummaryCache(Runtime& runtime, ListFetcher fetch_list);

  // A result or an error is reused for kListSummaryLifetime from its arrival. A result has `age_seconds`.
  Task<Result<Json>> get_summary(const ListSummary& summary);

 private:
  struct Entry {
    Semaphore mutex;
    std::optional<MonotonicTime> arrival_time;
    Result<Json> result;
  };

  Runtime& runtime_;
  ListFetcher fetch_list_;
  std::map<std::string_view, Entry> entries_;  // By `http_path`.
};

}  // namespace tidemark
