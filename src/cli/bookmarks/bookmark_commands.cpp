#include <iostream>

#include "api/http_mapping.h"
#include "base/units.h"
#include "cli/admin_commands.h"
#include "cli/bookmarks/application_freeze.h"
#include "cli/bookmarks/point_reservations.h"
#include "cli/group_batch.h"
#include "cli/table.h"
#include "control/pending_bookmark.h"
#include "coordinator/commands/arguments.h"

namespace tidemark::cli {
namespace {

// A source site that is down delays `bookmark list` by this long.
constexpr Duration kQueueListingTimeout = 1s;
// Afterwards the recovery site fixes the point itself, which needs the link.
constexpr Duration kPlainLocationTimeout = 5s;

// The recovery site checks the name again, so a freeze does not wait for a cut link.
constexpr Duration kNameCheckTimeout = 1s;

// Fails if `name` exists in all of `groups`, so that a freeze could create no bookmark.
Task<Status> check_name_is_free(AdminClient& client, std::set<std::string> groups, std::string name) {
  const auto has_name = [&](const Json& entry) { return entry.at("name") == name && !entry.contains("archive_only"); };
  for (const std::string& group : groups) {
    const Json arguments{{"group", group}};
    const Result<Json> list =
        co_await run_with_timeout(client.get_runtime(), kNameCheckTimeout, client.execute("bookmark.list", arguments));
    if (!list || std::ranges::none_of(list->at("bookmarks"), has_name)) co_return Status();
  }
  if (groups.empty()) co_return Status();
  co_return make_error(ErrorCode::kAlreadyExists,
                       "bookmark={} exists in groups={}, so --pre has not run; delete it or choose another name", name,
                       fmt::join(groups, ","));
}

// Returns the outcome of the hooks, if there are any.
Task<Result<std::optional<FreezeOutcome>>> fix_points(SystemRuntime& runtime, const Arguments& arguments,
                                                      const std::set<std::string>& groups,
                                                      PointReservations& reservations) {
  const Duration timeout = arguments.get_duration("--timeout");
  // Each round of requests can wait for a site that does not answer.
  const auto round_count = static_cast<int64_t>(1 + groups.size() / kMaximumConcurrentGroupCount);
  if (!arguments.is_given("--pre") && !arguments.is_given("--post")) {
    if (co_await reservations.locate_groups(kPlainLocationTimeout * round_count) && groups.size() > 1)
      std::ignore = co_await reservations.renew_points();
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(co_await reservations.locate_groups(std::max(timeout, kPlainLocationTimeout * round_count)));
  const FreezeHooks hooks{
      arguments.get_text("--pre"),
      arguments.get_text("--post"),
      {{"TIDEMARK_BOOKMARK", arguments.get_text("NAME")}, {"TIDEMARK_GROUPS", fmt::to_string(fmt::join(groups, " "))}},
      arguments.get_duration("--hook-timeout")};
  handle_signals_during_hooks(runtime);
  co_return co_await run_while_frozen(runtime, hooks, reservations.renew_points());
}

Task<Result<Output>> send_bookmark_requests(AdminClient& client, OperationCommand definition,
                                            const Arguments& arguments, const std::set<std::string>& groups,
                                            PointReservations& reservations, bool is_exact) {
  definition.send_request = [&reservations](AdminClient&, Json values) {
    return reservations.create_bookmark(std::move(values));
  };
  Json values = collect_arguments(definition, arguments);
  if (is_exact) values[kExactArgument] = "true";
  if (arguments.get_list("GROUP").size() == 1)
    co_return co_await execute_operation(client, definition, values, /*is_confirmed=*/true);
  const std::vector<std::string> names(groups.begin(), groups.end());
  // A group that was created since has no reservation.
  definition.is_selected_by_all = [](const Json&) { return false; };
  CO_ASSIGN_OR_RETURN(Output output,
                      co_await execute_for_groups(client, definition, names, values, /*is_confirmed=*/true));
  reservations.add_consistent_groups(output);
  co_return output;
}

Task<Result<Output>> create_bookmarks(AdminClient& client, const OperationCommand& definition,
                                      const Arguments& arguments) {
  SystemRuntime& runtime = client.get_runtime();
  CO_ASSIGN_OR_RETURN(const auto groups, co_await select_groups(client, arguments.get_list("GROUP"), is_any_group));
  if (arguments.is_given("--pre"))
    CO_RETURN_IF_ERROR(co_await check_name_is_free(client, groups, arguments.get_text("NAME")));
  PointReservations reservations(client, groups);
  CO_ASSIGN_OR_RETURN(const auto freeze, co_await fix_points(runtime, arguments, groups, reservations));
  Task<Result<Output>> requests =
      send_bookmark_requests(client, definition, arguments, groups, reservations, freeze.has_value());
  if (!freeze) co_return co_await std::move(requests);

  std::string post_failure;
  if (!freeze->post_status) {
    post_failure =
        fmt::format("--post failed, so the application may still be frozen: {}", freeze->post_status.error().message);
    // The operator must not learn this only after the wait for the point.
    std::cerr << "warning: " << post_failure << '\n';
  }
  Result<Output> output;
  if (freeze->task_status) {
    output = co_await wait_for_first(
        std::move(requests),
        fail_on_termination_signal<Result<Output>>(runtime, "; the bookmark can still appear, see `bookmark list`"));
  } else {
    output = make_error(freeze->task_status.error().code, "{}; no bookmark was created",
                        freeze->task_status.error().message);
  }
  if (!output) {
    if (!post_failure.empty()) output.error().message += "; " + post_failure;
    co_return output;
  }
  output->json["frozen_seconds"] = to_seconds(freeze->task_duration);
  output->text += fmt::format("{} passed between --pre and --post\n", format_duration(freeze->task_duration));
  if (!post_failure.empty()) {
    output->json.update(describe_error({ErrorCode::kFailedPrecondition, post_failure}));
    output->exit_status = 1;
  }
  co_return output;
}

Result<Output> run_bookmark_creation(const OperationCommand& definition, const Arguments& arguments) {
  RETURN_IF_ERROR(check_group_selection(arguments));
  // These errors must not follow a freeze.
  RETURN_IF_ERROR(coordinator::validate_bookmark_name(arguments.get_text("NAME")));
  AdminRequest request{definition.operation, collect_arguments(definition, arguments)};
  request.arguments["hook_timeout"] = arguments.get_text("--hook-timeout");
  for (const char* name : {"hold", "timeout", "hook_timeout"})
    RETURN_IF_ERROR(coordinator::parse_duration_argument(request, name, {}));
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  return client->get_runtime().run_until_complete(create_bookmarks(*client, definition, arguments));
}

Task<> fetch_queued_bookmarks(AdminClient& client, Json arguments, std::optional<Json>& entries, Signal& fetched) {
  const Result<Json> result = co_await client.execute(kQueuedBookmarkListOperation, std::move(arguments));
  entries.emplace(result ? result->at("pending_bookmarks") : Json::array());
  fetched.notify_all();
}

// Adds the source site's queue, if that site answers.
Task<Result<Json>> list_bookmarks_of_both_sites(AdminClient& client, Json arguments) {
  std::optional<Json> queued;
  Signal fetched;
  TaskScope query;
  query.spawn(fetch_queued_bookmarks(client, arguments, queued, fetched));
  // The queue is read first, so that a bookmark that is being delivered is in at least one answer.
  co_await wait_until(client.get_runtime(), fetched, kQueueListingTimeout, [&] { return queued.has_value(); });
  Result<Json> list = co_await client.execute("bookmark.list", arguments);
  for (const Json& entry : queued.value_or(Json::array())) {
    const auto is_same = [&](const Json& other) {
      return other.at("name") == entry.at("name") && other.at("point") == entry.at("point");
    };
    if (!list) {
      list.error().message += "; " + format_pending_message(entry.value("name", ""), entry.value("point", ""));
    } else if (std::ranges::none_of((*list)["bookmarks"], is_same) &&
               std::ranges::none_of((*list)["pending_bookmarks"], is_same)) {
      (*list)["pending_bookmarks"].push_back(entry);
    }
  }
  co_return list;
}

Output create_bookmark_list_output(const Json& result) {
  Json shown = result;
  if (shown.value("pending_bookmarks", Json()).empty()) shown.erase("pending_bookmarks");
  return {result, format_result(shown)};
}

Parameter create_bookmark_parameter() {
  return {.name = "NAME", .type = ValueType::kName, .description = "The bookmark", .is_required = true};
}

Command create_bookmark_creation_command() {
  const OperationCommand definition{
      .operation = "bookmark.create",
      .description =
          "Returns once the point is offered. After a timeout it exits with 1; if the point was fixed, the "
          "bookmark is then pending, and appears if that point is offered.",
      .parameters = {create_group_parameter(),
                     create_bookmark_parameter(),
                     {"--hold", ValueType::kDuration, "Keep the point for this long, even if trimming passes it"},
                     {"--timeout", ValueType::kDuration, "How long to wait for the point", "60s"}},
      .examples = {"tidemark bookmark create db before-upgrade --hold 7d",
                   "tidemark bookmark create db nightly --pre 'fsfreeze -f /srv' --post 'fsfreeze -u /srv'"},
      .shows_progress = true,
      .is_selected_by_all = is_any_group};
  OperationCommand with_hooks = definition;
  with_hooks.parameters.insert(
      with_hooks.parameters.end(),
      {{.name = "--pre", .description = "A shell command that freezes the application", .value_name = "COMMAND"},
       {.name = "--post",
        .description = "One that thaws it; it runs as soon as the point is fixed, and also after a failure or a signal",
        .value_name = "COMMAND"},
       {"--hook-timeout", ValueType::kDuration, "How long each of these commands may run", "60s"}});
  Command command = create_command(std::move(with_hooks));
  command.run = std::bind_front(run_bookmark_creation, definition);
  return command;
}

}  // namespace

void add_bookmark_commands(CommandList& commands) {
  const Parameter group = create_group_parameter();
  commands.push_back(create_bookmark_creation_command());
  commands.push_back(create_command({.operation = "bookmark.hold",
                                     .description = "The point must still be offered. A longer hold stays.",
                                     .parameters = {group,
                                                    create_bookmark_parameter(),
                                                    {.name = "HOLD",
                                                     .type = ValueType::kDuration,
                                                     .description = "How long to keep it, from now",
                                                     .is_required = true}},
                                     .examples = {"tidemark bookmark hold db before-upgrade 7d"}}));
  commands.push_back(create_command({.operation = "bookmark.list",
                                     .description = "Pending and failed bookmarks are listed separately.",
                                     .parameters = {group},
                                     .examples = {"tidemark bookmark list db"},
                                     .create_output = create_bookmark_list_output,
                                     .send_request = list_bookmarks_of_both_sites}));
  commands.push_back(create_command(
      {.operation = "bookmark.delete",
       .description = "This also ends its hold. It asks first unless another bookmark holds the point as long.",
       .parameters = {group, create_bookmark_parameter()},
       .examples = {"tidemark bookmark delete db before-upgrade"}}));
}

}  // namespace tidemark::cli
