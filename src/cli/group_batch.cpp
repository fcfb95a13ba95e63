#include "cli/group_batch.h"

#include <iostream>
#include <set>

#include "api/http_mapping.h"
#include "cli/confirmation.h"
#include "cli/table.h"
#include "protocol/gsn.h"

namespace tidemark::cli {
namespace {

constexpr Duration kListingTimeout = 15s;
constexpr Duration kListingRetryDelay = 200ms;

Task<Result<Json>> fetch_listing(AdminClient& client, ListingSites sites) {
  const Result<Json> recovery_listing = co_await client.execute("group.list", {{"site", "recovery"}});
  if (recovery_listing || !is_retryable(recovery_listing.error()) || sites == ListingSites::kRecoveryOnly)
    co_return recovery_listing;
  Result<Json> listing = co_await client.execute("group.list", {{"site", "source"}});
  if (!listing || listing->at("groups").empty()) co_return recovery_listing;
  // Only the site of a group's journal knows its state.
  for (Json& status : listing->at("groups")) {
    if (status.value("direction", "") != "reverse") status["state"] = "unknown";
  }
  co_return listing;
}

Task<Result<Json>> fetch_confirmed_listing(AdminClient& client, ListingSites sites) {
  Runtime& runtime = client.get_runtime();
  const MonotonicTime deadline = runtime.get_monotonic_time() + kListingTimeout;
  while (runtime.get_monotonic_time() < deadline) {
    Result<Json> listing = co_await fetch_listing(client, sites);
    if (!listing || !listing->contains(kUnconfirmedListField)) co_return listing;
    co_await sleep_for(runtime, kListingRetryDelay);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "nothing was changed, because no recovery appliance that reaches etcd has answered, so the list "
                       "could omit groups; restore etcd, or name the groups instead of --all");
}

class GroupBatch {
 public:
  GroupBatch(AdminClient& client, const OperationCommand& definition, const std::set<std::string>& groups,
             Json arguments)
      : definition_(definition) {
    for (const std::string& group : groups) {
      arguments["group"] = group;
      requests_.emplace_back(client, definition.operation, arguments, definition.send_request);
    }
  }

  Task<Status> confirm_losses() {
    std::vector<Task<Result<std::string>>> tasks;
    tasks.reserve(requests_.size());
    for (PlannedRequest& request : requests_) tasks.push_back(request.fetch_question());
    std::vector<std::string> losses;
    auto request = requests_.begin();
    for (const Result<std::string>& loss : co_await run_group_tasks(std::move(tasks))) {
      const std::string group = (request++)->get_group();
      if (!loss) {
        errors_.emplace(group, loss.error());
        losses.push_back(fmt::format("Group {} will be left unchanged: {}", group, loss.error().message));
      } else if (!loss->empty()) {
        losses.push_back(*loss);
      }
    }
    co_return losses.empty() || errors_.size() == requests_.size()
        ? Status()
        : ask_for_confirmation(fmt::to_string(fmt::join(losses, "\n")));
  }

  Task<std::vector<Json>> execute_requests() {
    std::vector<Task<Json>> tasks;
    tasks.reserve(requests_.size());
    for (PlannedRequest& request : requests_) tasks.push_back(execute_request(request));
    return run_group_tasks(std::move(tasks));
  }

 private:
  Task<Json> execute_request(PlannedRequest& request) {
    const std::string group = request.get_group();
    Result<Json> result;
    if (const auto error = errors_.find(group); error != errors_.end()) {
      result = std::unexpected(error->second);
    } else {
      result = co_await request.execute_request(/*is_confirmed=*/true);
    }
    if (!request.is_dry_run())
      std::cerr << fmt::format("{} {}: {} ({} of {})\n", definition_.operation, replace_control_characters(group),
                               result ? "succeeded" : "failed", ++finished_count_, requests_.size());
    Json entry = result ? *result : describe_error(result.error());
    entry["group"] = group;
    co_return entry;
  }

  const OperationCommand& definition_;
  std::vector<PlannedRequest> requests_;
  std::map<std::string, Error> errors_;  // Of the groups whose plan is unavailable or is a refusal.
  size_t finished_count_ = 0;
};

Output create_batch_output(const std::vector<Json>& entries, bool is_dry_run) {
  std::string text;
  std::vector<std::string> failed_groups;
  for (Json entry : entries) {
    const std::string group = format_value("group", entry.at("group"));
    if (entry.contains("error")) {
      failed_groups.push_back(entry.at("group"));
      entry = {{"error", entry.at("error").at("message")}};
    }
    entry.erase("group");
    text += fmt::format("Group {}\n{}\n", group,
                        is_dry_run && !entry.contains("error") ? format_dry_run(entry) : format_result(entry));
  }
  text += fmt::format("{} of {} groups {}\n", entries.size() - failed_groups.size(), entries.size(),
                      is_dry_run ? "have a plan; nothing was changed" : "succeeded");
  if (!failed_groups.empty()) text += fmt::format("failed: {}\n", format_value("groups", failed_groups));
  return {{{"groups", entries}, {"failed_groups", failed_groups}}, text, failed_groups.empty() ? 0 : 1};
}

}  // namespace

Task<Result<std::set<std::string>>> select_groups(AdminClient& client, std::vector<std::string> groups,
                                                  std::function<bool(const Json& status)> is_selected,
                                                  ListingSites sites) {
  if (groups.empty()) {
    CO_ASSIGN_OR_RETURN(const Json listing, co_await fetch_confirmed_listing(client, sites));
    for (const Json& status : listing.at("groups")) {
      if (is_selected(status)) groups.push_back(status.at("group"));
    }
  }
  co_return std::set(groups.begin(), groups.end());
}

Status check_target_of_several_groups(const std::string& when) {
  if (!parse_gsn(when)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "point={} belongs to one group; for several groups, pass a time or a bookmark to --at", when);
}

Task<Result<Output>> execute_for_groups(AdminClient& client, const OperationCommand& definition,
                                        std::vector<std::string> groups, Json arguments, bool is_confirmed) {
  CO_RETURN_IF_ERROR(check_target_of_several_groups(arguments.value("at", "")));
  CO_ASSIGN_OR_RETURN(const auto group_set,
                      co_await select_groups(client, std::move(groups), definition.is_selected_by_all));
  const bool is_dry_run = arguments.contains(kDryRunArgument);
  GroupBatch batch(client, definition, group_set, std::move(arguments));
  if (!is_confirmed && !is_dry_run) CO_RETURN_IF_ERROR(co_await batch.confirm_losses());
  co_return create_batch_output(co_await batch.execute_requests(), is_dry_run);
}

}  // namespace tidemark::cli
