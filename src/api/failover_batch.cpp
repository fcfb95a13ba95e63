#include "api/failover_batch.h"

#include <set>

#include "base/synchronization.h"
#include "base/task_scope.h"
#include "control/admin/relative_time.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumConcurrentFailoverCount = 96;
constexpr size_t kMaximumFailoverBatchSize = 4096;

Status validate_failover_batch(const Json& body) {
  const auto has_group = [](const Json& entry) { return entry.contains("group") && entry.at("group").is_string(); };
  const Json entries = body.value("groups", Json());
  if (body.size() != 1 || !entries.is_array() || !std::all_of(entries.begin(), entries.end(), has_group)) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(the only argument is "groups", an array of objects that each have a "group")");
  }
  if (entries.size() > kMaximumFailoverBatchSize) {
    return make_error(ErrorCode::kLimitExceeded, "group_count={} exceeds the limit of {}", entries.size(),
                      kMaximumFailoverBatchSize);
  }
  std::set<std::string> groups;
  for (const Json& entry : entries) {
    if (const std::string group = entry.at("group"); !groups.insert(group).second)
      return make_error(ErrorCode::kInvalidArgument, "group={:?} is given more than once", group);
  }
  return {};
}

Task<Json> serve_batch_entry(const OperationServer& serve_operation, Semaphore& slots, const HttpHeaders& headers,
                             RequestTarget target, Json arguments, WallTime start_time) {
  const bool is_relative = has_relative_time(arguments);
  resolve_relative_time(arguments, start_time);
  const Semaphore::Reservation slot = co_await slots.acquire();
  const std::string group = arguments.at("group");
  arguments.erase("group");
  target.segments = {"v1", "groups", group, "failover"};
  HttpRequest request{.method = "POST", .headers = headers, .body = serialize_json(arguments)};
  const Result<Json> result = decode_result(co_await serve_operation(std::move(request), std::move(target)));
  Json entry = result ? *result : describe_error(result.error());
  entry["group"] = group;
  if (is_relative) entry["at"] = arguments.at("at");
  co_return entry;
}

}  // namespace

Task<Result<Json>> serve_failover_batch(OperationServer serve_operation, HttpRequest request, RequestTarget target,
                                        WallTime start_time) {
  CO_ASSIGN_OR_RETURN(const Json body, parse_json_object(request.body));
  CO_RETURN_IF_ERROR(validate_failover_batch(body));
  Semaphore slots(kMaximumConcurrentFailoverCount);
  std::vector<Task<Json>> tasks;
  for (const Json& arguments : body.at("groups")) {
    tasks.push_back(serve_batch_entry(serve_operation, slots, request.headers, target, arguments, start_time));
  }
  const std::vector<Json> entries = co_await wait_for_all(std::move(tasks));
  Json failed_groups = Json::array();
  for (const Json& entry : entries) {
    if (entry.contains("error")) failed_groups.push_back(entry.at("group"));
  }
  co_return Json{{"groups", entries}, {"failed_groups", failed_groups}};
}

}  // namespace tidemark
