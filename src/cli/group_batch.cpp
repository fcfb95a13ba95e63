#include "cli/group_batch.h"

#include <iostream>
#include <set>

#include "api/http_mapping.h"
#include "cli/table.h"
#include "protocol/gsn.h"

namespace tidemark::cli {
namespace {

// Each request needs up to two of an appliance's API connections.
constexpr size_t kMaximumConcurrentGroupCount = 32;

constexpr Duration kListingTimeout = 15s;
constexpr Duration kListingRetryDelay = 200ms;

Task<Result<Json>> fetch_confirmed_listing(AdminClient& client) {
  Runtime& runtime = client.get_runtime();
  const MonotonicTime deadline = runtime.get_monotonic_time() + kListingTimeout;
  while (runtime.get_monotonic_time() < deadline) {
    Result<Json> listing = co_await client.execute("group.list", {{"site", "recovery"}});
    if (!listing || !listing->contains(kUnconfirmedListField)) co_return listing;
    co_await sleep_for(runtime, kListingRetryDelay);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "nothing was changed, because no recovery appliance that reaches etcd has answered, so --all "
                       "could omit groups; restore etcd, or name the groups");
}

class GroupBatch {
 public:
  GroupBatch(AdminClient& client, const OperationCommand& definition, const std::set<std::string>& groups,
             Json arguments)
      : client_(client), definition_(definition) {
    for (const std::string& group : groups) {
      arguments["group"] = group;
      requests_.push_back(arguments);
    }
  }

  Task<Status> confirm_losses() {
    std::vector<Task<Result<std::string>>> tasks;
    tasks.reserve(requests_.size());
    for (Json& arguments : requests_) tasks.push_back(describe_loss(arguments));
    std::vector<std::string> losses;
    auto request = requests_.begin();
    for (const Result<std::string>& loss : co_await wait_for_all(std::move(tasks))) {
      const std::string group = (request++)->at("group");
      if (!loss) {
        errors_.emplace(group, loss.error());
        losses.push_back(fmt::format("Group {} will be left unchanged: {}", group, loss.error().message));
      } else if (!loss->empty()) {
        losses.push_back(*loss);
      }
    }
    co_return losses.empty() || errors_.size() == requests_.size()
        ? Status()
        : confirm_loss(fmt::to_string(fmt::join(losses, "\n")));
  }

  Task<std::vector<Json>> execute_requests() {
    std::vector<Task<Json>> tasks;
    tasks.reserve(requests_.size());
    for (const Json& arguments : requests_) tasks.push_back(execute_request(arguments));
    return wait_for_all(std::move(tasks));
  }

 private:
  Task<Result<std::string>> describe_loss(Json& arguments) {
    const Semaphore::Reservation slot = co_await slots_.acquire();
    co_return co_await definition_.describe_loss(client_, arguments);
  }

  Task<Json> execute_request(Json arguments) {
    const Semaphore::Reservation slot = co_await slots_.acquire();
    const std::string group = arguments.at("group");
    const Json resolution = take_resolution_fields(arguments);
    Result<Json> result;
    if (const auto error = errors_.find(group); error != errors_.end()) {
      result = std::unexpected(error->second);
    } else {
      result = co_await client_.execute(definition_.operation, std::move(arguments));
    }
    if (result) add_resolution_fields(*result, resolution);
    std::cerr << fmt::format("{} {}: {} ({} of {})\n", definition_.operation, replace_control_characters(group),
                             result ? "succeeded" : "failed", ++finished_count_, requests_.size());
    Json entry = result ? *result : describe_error(result.error());
    entry["group"] = group;
    co_return entry;
  }

  AdminClient& client_;
  const OperationCommand& definition_;
  std::vector<Json> requests_;
  std::map<std::string, Error> errors_;  // Of the groups whose loss could not be described.
  Semaphore slots_{kMaximumConcurrentGroupCount};
  size_t finished_count_ = 0;
};

Output create_batch_output(const std::vector<Json>& entries) {
  std::string text;
  std::vector<std::string> failed_groups;
  for (Json entry : entries) {
    const std::string group = format_value("group", entry.at("group"));
    if (entry.contains("error")) {
      failed_groups.push_back(entry.at("group"));
      entry = {{"error", entry.at("error").at("message")}};
    }
    entry.erase("group");
    text += fmt::format("Group {}\n{}\n", group, format_result(entry));
  }
  text += fmt::format("{} of {} groups succeeded\n", entries.size() - failed_groups.size(), entries.size());
  if (!failed_groups.empty()) text += fmt::format("failed: {}\n", format_value("groups", failed_groups));
  return {{{"groups", entries}, {"failed_groups", failed_groups}}, text, failed_groups.empty() ? 0 : 1};
}

}  // namespace

Task<Result<Output>> execute_for_groups(AdminClient& client, const OperationCommand& definition,
                                        std::vector<std::string> groups, Json arguments, bool is_confirmed) {
  if (const std::string when = arguments.value("at", ""); parse_gsn(when)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "point={} belongs to one group; for several groups, pass a time or a bookmark to --at", when);
  }
  if (groups.empty()) {
    CO_ASSIGN_OR_RETURN(const Json listing, co_await fetch_confirmed_listing(client));
    for (const Json& status : listing.at("groups")) {
      if (definition.is_selected_by_all(status)) groups.push_back(status.at("group"));
    }
  }
  GroupBatch batch(client, definition, {groups.begin(), groups.end()}, std::move(arguments));
  if (definition.describe_loss && !is_confirmed) CO_RETURN_IF_ERROR(co_await batch.confirm_losses());
  co_return create_batch_output(co_await batch.execute_requests());
}

}  // namespace tidemark::cli
