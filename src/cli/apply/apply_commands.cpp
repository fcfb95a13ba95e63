#include <iostream>

#include "cli/admin_commands.h"
#include "cli/apply/change_planner.h"
#include "cli/group_batch.h"
#include "cli/progress.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

Task<Result<ExistingGroups>> fetch_existing_groups(AdminClient& client) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await select_groups(client, {}, is_any_group, ListingSites::kRecoveryOnly));
  std::vector<Task<Result<Json>>> queries;
  queries.reserve(names.size());
  for (const std::string& name : names) queries.push_back(client.execute(kDefinitionOperation, {{"group", name}}));
  ExistingGroups groups;
  for (const Result<Json>& definition : co_await run_group_tasks(std::move(queries))) {
    CO_RETURN_IF_ERROR(definition);
    groups[definition->at("group")] = {.volumes = definition->at("volumes"),
                                       .settings = definition->at("settings"),
                                       .paired_hosts = definition->at("paired_hosts"),
                                       .joining_volumes = definition->value("joining_volumes", VolumeSet())};
  }
  // The source site owns the mode.
  CO_ASSIGN_OR_RETURN(const Json listing, co_await client.execute("group.list", Json::object()));
  for (const Json& status : listing.at("groups")) {
    const auto group = groups.find(status.at("group"));
    if (group == groups.end()) continue;
    group->second.production_site = status.value("production_site", "source");
    if (!is_status_known(status)) continue;
    group->second.state = status.at("state");
    group->second.settings["mode"] = status.at("mode") == "async" ? "async" : "sync";
    group->second.is_sync_pending = status.at("mode") == "sync_pending";
  }
  co_return groups;
}

Task<Status> fetch_host_volumes(AdminClient& client, SiteState& site) {
  CO_ASSIGN_OR_RETURN(const Json listing, co_await client.execute("host.list", Json::object()));
  for (const Json& host : listing.at("hosts")) {
    for (const Json& volume : host.at("volumes")) {
      HostVolume& entry = site.host_volumes[host.value("name", "") + ':' + volume.value("name", "")];
      entry.problem = volume.value("problem", "");
      entry.sites.insert(host.value("site", "source"));
    }
  }
  co_return Status();
}

// Returns an entry of the result for each of `changes`, or the first refusal that one would meet.
Task<Result<Json>> describe_changes(AdminClient& client, const std::vector<PlannedChange>& changes) {
  std::vector<PlannedRequest> requests;
  std::vector<Task<Result<std::string>>> queries;
  requests.reserve(changes.size());
  queries.reserve(changes.size());
  for (const PlannedChange& change : changes)
    queries.push_back(requests.emplace_back(client, change.operation, change.arguments).fetch_question());
  Json entries = Json::array();
  for (const Result<std::string>& question : co_await run_group_tasks(std::move(queries))) {
    const PlannedChange& change = changes[entries.size()];
    if (!question)
      co_return make_error(question.error().code, "cannot {}: {}", change.description, question.error().message);
    entries.push_back({{"operation", change.operation},
                       {"arguments", change.arguments},
                       {"description", change.description},
                       {"consequences", *question},
                       {"needs_confirmation", change.needs_confirmation || !question->empty()}});
  }
  co_return entries;
}

std::string format_changes(const Json& entries) {
  std::string text;
  for (const Json& entry : entries) {
    text += entry.value("description", "") + '\n';
    if (const std::string consequences = entry.at("consequences"); !consequences.empty())
      text += "  " + consequences + '\n';
  }
  return replace_control_characters(text);
}

// An addition that fails after a removal would leave the volumes unprotected.
Task<Status> prepare_dependent_additions(AdminClient& client, const std::vector<PlannedChange>& changes) {
  bool has_removal = false;
  for (const PlannedChange& change : changes) {
    has_removal |= change.operation == "group.delete" || change.operation == "volume.remove";
    if (!has_removal || !change.arguments.contains("volumes")) continue;
    Json arguments;
    for (const char* key : {"group", "volumes", "archive"}) {
      if (change.arguments.contains(key)) arguments[key] = change.arguments.at(key);
    }
    const Result<Json> result = co_await client.execute(kPreparationOperation, arguments);
    if (!result)
      co_return make_error(result.error().code, "cannot {}: {}\nNo group was changed", change.description,
                           result.error().message);
  }
  co_return Status();
}

Task<Status> execute_changes(AdminClient& client, const Json& entries, Json& warnings) {
  for (size_t index = 0; index < entries.size(); ++index) {
    const Json& entry = entries[index];
    const std::string description = entry.at("description");
    std::cerr << fmt::format("{} of {}: {}\n", index + 1, entries.size(), replace_control_characters(description));
    PlannedRequest request(client, entry.at("operation"), entry.at("arguments"));
    TaskScope progress;
    progress.spawn(show_progress(client, entry.at("operation"), request.get_group()));
    // A loss that the question did not name is refused.
    const Result<Json> result = co_await request.execute_request(!entry.value("consequences", "").empty());
    if (!result) {
      // Exit status 2 promises that nothing was changed.
      co_return make_error(
          result.error().code == ErrorCode::kInvalidArgument ? ErrorCode::kFailedPrecondition : result.error().code,
          "cannot {}: {}\n{} of {} changes were made; `apply` continues with the others when it is repeated",
          description, result.error().message, index, entries.size());
    }
    for (const Json& warning : result->value("warnings", Json()))
      warnings.push_back(fmt::format("group={}: {}", request.get_group(), warning.get<std::string>()));
  }
  co_return Status();
}

Task<Result<Output>> apply_groups(AdminClient& client, const std::vector<DeclaredGroup>& declared_groups,
                                  const Arguments& arguments) {
  SiteState site;
  CO_ASSIGN_OR_RETURN(site.groups, co_await fetch_existing_groups(client));
  // A failed redirection leaves an empty file.
  if (declared_groups.empty() && !site.groups.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{}:1: the file has no [[group]]; to delete every group, use `group delete`",
                         arguments.get_text("FILE"));
  }
  if (needs_host_volumes(declared_groups, site.groups)) CO_RETURN_IF_ERROR(co_await fetch_host_volumes(client, site));
  CO_ASSIGN_OR_RETURN(const auto changes, plan_changes(declared_groups, site));
  CO_ASSIGN_OR_RETURN(const Json entries, co_await describe_changes(client, changes));
  const bool is_dry_run = arguments.is_given("--dry-run");
  Json result{{"changes", entries}, {"dry_run", is_dry_run}, {"warnings", Json::array()}};
  if (entries.empty()) co_return Output{result, "The groups match the file.\n"};
  if (is_dry_run) co_return Output{result, format_changes(entries) + "Nothing was changed.\n"};
  const auto needs_confirmation = [](const Json& entry) { return entry.at("needs_confirmation") == true; };
  if (!arguments.is_given("--yes") && std::ranges::any_of(entries, needs_confirmation))
    CO_RETURN_IF_ERROR(ask_for_confirmation("The file makes these changes:\n" + format_changes(entries) +
                                            "Some of them remove data or settings."));
  CO_RETURN_IF_ERROR(co_await prepare_dependent_additions(client, changes));
  CO_RETURN_IF_ERROR(co_await execute_changes(client, entries, result["warnings"]));
  co_return Output{result, format_warnings(result) + "The groups now match the file.\n"};
}

Result<Output> run_apply(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto declared_groups, load_group_file(arguments.get_text("FILE")));
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  return client->get_runtime().run_until_complete(apply_groups(*client, declared_groups, arguments));
}

Result<Output> run_group_export(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  ASSIGN_OR_RETURN(const ExistingGroups groups,
                   client->get_runtime().run_until_complete(fetch_existing_groups(*client)));
  const std::string text = format_group_file(groups);
  return Output{{{"file", text}}, text};
}

}  // namespace

void add_apply_commands(CommandList& commands) {
  commands.push_back({.name = "group export",
                      .summary = "Print every group's volumes and settings as a file for `apply`",
                      .parameters = {create_config_parameter()},
                      .examples = {"tidemark group export"},
                      .run = run_group_export});
  commands.push_back({.name = "apply",
                      .summary = "Make the groups, their volumes and their settings match a file",
                      .description = "It asks before it removes a group, a volume or history, or resets a setting that "
                                     "the file omits. A mistake in "
                                     "the file changes nothing. After an interruption, repeat the command.",
                      .parameters = {{.name = "FILE",
                                      .type = ValueType::kPath,
                                      .description = "TOML, as from `group export`",
                                      .is_required = true},
                                     {"--dry-run", ValueType::kFlag, "Print the changes, and make none"},
                                     {"--yes", ValueType::kFlag, "Do not ask for confirmation"},
                                     create_config_parameter()},
                      .examples = {"tidemark apply groups.toml --dry-run", "tidemark apply groups.toml"},
                      .run = run_apply});
}

}  // namespace tidemark::cli
