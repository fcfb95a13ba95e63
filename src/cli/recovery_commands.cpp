#include "cli/admin_commands.h"
#include "cli/bisect_command.h"
#include "cli/operation_command.h"
#include "cli/salvage_commands.h"

namespace tidemark::cli {
namespace {

Parameter create_bookmark_parameter() {
  return {.name = "NAME", .type = ValueType::kName, .description = "The bookmark", .is_required = true};
}

// Replaces "at" with its point, because a relative time moves while the operator reads the question.
Task<Result<std::string>> fix_target_point(AdminClient& client, Json& arguments) {
  Json query = arguments;
  for (const char* name : {"planned", "discard_unreplicated", "volumes"}) query.erase(name);
  CO_ASSIGN_OR_RETURN(const Json point, co_await client.execute("point.resolve", query));
  arguments["at"] = point.at("point");
  arguments[kResolutionKey] = point;
  std::string details = point.value("time", "");
  for (const Json& warning : point.value("warnings", Json())) details += "; warning: " + warning.get<std::string>();
  co_return fmt::format("point {} ({})", point.value("point", ""), details);
}

// The failover chooses its point after fencing, so this is the least that it serves.
Task<Result<std::string>> describe_latest_point(AdminClient& client, Json arguments) {
  const auto excluded_hosts = arguments.value("exclude_hosts", std::vector<std::string>());
  arguments["at"] = "latest";
  CO_ASSIGN_OR_RETURN(const Json point, co_await client.execute("point.resolve", arguments));
  CO_ASSIGN_OR_RETURN(const WallTime time, parse_time(point.value("time", "")));
  std::string text = fmt::format(
      "The latest point is {} ({}), which is {} old. Later writes will be missing, unless they were acknowledged in "
      "synchronous mode or a newer point is offered first.",
      point.value("point", ""), format_time(time),
      format_duration(std::max(client.get_runtime().get_wall_time() - time, Duration::zero())));
  const Result<Json> status =
      co_await client.execute("group.status", {{"group", arguments.at("group")}, {"site", "recovery"}});
  for (const Json& host : status.value_or(Json::object()).value("hosts", Json::array())) {
    const std::string name = host.at("name");
    if (host.at("presence") != "silent" || std::ranges::count(excluded_hosts, name) != 0) continue;
    text += fmt::format(
        " Host {0} is silent, so the other hosts' newer writes are left out although they have reached the recovery "
        "site; --exclude-host {0} serves them.",
        name);
  }
  co_return text;
}

Task<Result<std::string>> describe_failover_loss(AdminClient& client, Json& arguments) {
  std::string loss;
  if (arguments.contains("planned")) {
    loss = "The hosts first stop accepting writes and send the remaining ones, so none is lost.";
  } else if (arguments.value("at", "latest") != "latest") {
    CO_ASSIGN_OR_RETURN(const std::string point, co_await fix_target_point(client, arguments));
    loss = fmt::format("Every write after {} will be missing.", point);
  } else {
    CO_ASSIGN_OR_RETURN(loss, co_await describe_latest_point(client, arguments));
  }
  if (const auto hosts = arguments.value("exclude_hosts", std::vector<std::string>()); !hosts.empty())
    loss += fmt::format(" The volumes of {} will not be served.", fmt::join(hosts, ", "));
  co_return fmt::format(
      "Group {} will be served at the recovery site. A host refuses writes once it learns of that, but one that is cut "
      "off goes on writing, so stop its applications. {}",
      arguments.value("group", ""), loss);
}

Task<Result<std::string>> describe_rollback_loss(AdminClient& client, Json& arguments) {
  CO_ASSIGN_OR_RETURN(const std::string point, co_await fix_target_point(client, arguments));
  const auto volumes = arguments.value("volumes", std::vector<std::string>());
  co_return fmt::format(
      "This overwrites the production volumes{} of group {}, removing every write after {}.{} Later points stay "
      "offered "
      "until they are trimmed, so another rollback can undo it.{}",
      volumes.empty() ? "" : fmt::format(" {}", fmt::join(volumes, ", ")), arguments.value("group", ""), point,
      volumes.empty() ? "" : " The other volumes keep their later writes, so they may be inconsistent with these.",
      arguments.contains("discard_unreplicated") ? " Writes that have not reached the recovery site are lost for good."
                                                 : "");
}

Task<Result<std::string>> describe_failback_loss(AdminClient& /*client*/, Json& arguments) {
  co_return fmt::format(
      "This overwrites the production volumes of group {} with the recovery site's, which then stop serving. "
      "Production writes that the failover left behind are {}.",
      arguments.value("group", ""),
      arguments.contains("discard_unreplicated") ? "lost for good" : "first saved in a salvage image");
}

bool is_any_group(const Json& /*status*/) { return true; }

bool may_be_failed_over(const Json& status) {
  return status.at("state") == "failed_over" || status.at("state") == "unknown";
}

Output create_image_list_output(const Json& result) {
  std::vector<std::string> sections;
  for (const Json& image : result.at("images")) sections.push_back(format_result(image));
  return {result, sections.empty() ? "none\n" : fmt::format("{}", fmt::join(sections, "\n"))};
}

std::vector<OperationCommand> list_point_definitions() {
  const Parameter group = create_group_parameter();
  return {
      {.operation = "point.list",
       .description = "Every point inside a range can be restored. A gap has the reason why none in it can.",
       .parameters = {group, create_exclude_host_parameter()},
       .examples = {"tidemark point list db"}},
      {.operation = "point.writes",
       .parameters = {group,
                      {.name = "--after",
                       .description = "The point before the first listed write",
                       .value_name = "POINT",
                       .is_required = true},
                      {"--limit", ValueType::kCount, "The most writes to list"}},
       .examples = {"tidemark point writes db --after 3.18200 --limit 20"}},
      {.operation = "point.resolve",
       .parameters = {group, create_when_parameter("--at", "The moment", true), create_exclude_host_parameter()},
       .examples = {"tidemark point resolve db --at '5m ago'"}},
      {.operation = "bookmark.create",
       .description = "Returns once the point is offered.",
       .parameters = {group,
                      create_bookmark_parameter(),
                      {"--hold", ValueType::kDuration, "Keep the point for this long, even if trimming passes it"},
                      {"--timeout", ValueType::kDuration, "How long to wait for the point", "60s"}},
       .examples = {"tidemark bookmark create db before-upgrade --hold 7d"},
       .shows_progress = true,
       .is_selected_by_all = is_any_group},
      {.operation = "bookmark.hold",
       .description = "The point must still be offered. A longer hold stays.",
       .parameters = {group,
                      create_bookmark_parameter(),
                      {.name = "HOLD",
                       .type = ValueType::kDuration,
                       .description = "How long to keep it, from now",
                       .is_required = true}},
       .examples = {"tidemark bookmark hold db before-upgrade 7d"}},
      {.operation = "bookmark.list", .parameters = {group}, .examples = {"tidemark bookmark list db"}},
      {.operation = "bookmark.delete",
       .description = "This also ends its hold.",
       .parameters = {group, create_bookmark_parameter()},
       .examples = {"tidemark bookmark delete db before-upgrade"}},
      {.operation = "image.open",
       .description =
           "Prints an NBD URI for each volume. Replication continues, and writes to the image change neither "
           "the replica nor the history.",
       .parameters = {group, create_when_parameter("--at", "The image's point", true), create_exclude_host_parameter()},
       .examples = {"tidemark image open db --at latest", "tidemark image open db --at 2027-01-07T09:30:00Z"}},
      {.operation = "image.list",
       .description = "An image's URIs change when the appliance that serves it is lost.",
       .parameters = {group},
       .examples = {"tidemark image list db"},
       .create_output = create_image_list_output},
      {.operation = "image.close",
       .parameters = {{.name = "IMAGE", .description = "The identifier from `image open`", .is_required = true}},
       .examples = {"tidemark image close 5f1c9a7e03b2d4c8"}},
  };
}

std::vector<OperationCommand> list_workflow_definitions() {
  const Parameter group = create_group_parameter();
  return {
      {.operation = "failover",
       .description = "Needs only the recovery site. Returns when the volumes serve I/O at the printed URIs. It can be "
                      "repeated at another point.",
       .parameters = {group,
                      create_when_parameter("--at", "The point to serve (default: latest)", false),
                      create_exclude_host_parameter(),
                      {"--planned", ValueType::kFlag, "Stop and drain the production volumes first, losing nothing"}},
       .examples = {"tidemark failover db", "tidemark failover --all", "tidemark failover db --at '10m ago' --yes"},
       .describe_loss = describe_failover_loss,
       .shows_progress = true,
       .is_selected_by_all = is_any_group},
      {.operation = "rollback",
       .description =
           "Copies only the blocks that differ. Disconnect the volumes' clients first. The rollback continues "
           "if this command is interrupted.",
       .parameters = {group,
                      create_when_parameter("--at", "The point to return to", true),
                      {.name = "--volume",
                       .type = ValueType::kName,
                       .description = "Restore only this volume; the others keep running, with their later writes",
                       .value_name = "VOLUME",
                       .is_repeated = true},
                      {"--discard-unreplicated", ValueType::kFlag,
                       "Do not wait for a resync; the undo bookmark then lacks the newest writes"}},
       .examples = {"tidemark rollback db --at before-upgrade",
                    "tidemark rollback db --at '5m ago' --volume orders-data --volume orders-log"},
       .describe_loss = describe_rollback_loss,
       .shows_progress = true},
      {.operation = "failback",
       .description =
           "Copies only the blocks that differ, and returns when production serves at its old URIs. Disconnect "
           "the clients at the recovery site first. What it overwrites stays readable; see `salvage list`.",
       .parameters = {group,
                      {"--discard-unreplicated", ValueType::kFlag,
                       "Overwrite the production volumes without saving them in a salvage image"}},
       .examples = {"tidemark failback db"},
       .describe_loss = describe_failback_loss,
       .shows_progress = true,
       .is_selected_by_all = may_be_failed_over},
  };
}

}  // namespace

void add_recovery_commands(CommandList& commands) {
  std::ranges::transform(list_point_definitions(), std::back_inserter(commands), create_command);
  commands.push_back(create_bisect_command());
  std::ranges::transform(list_workflow_definitions(), std::back_inserter(commands), create_command);
  std::ranges::transform(list_salvage_definitions(), std::back_inserter(commands), create_command);
}

}  // namespace tidemark::cli
