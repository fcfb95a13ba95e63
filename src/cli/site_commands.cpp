#include "cli/admin_commands.h"
#include "cli/operation_command.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

Parameter create_appliance_parameter() {
  return {.name = "APPLIANCE", .type = ValueType::kName, .description = "The appliance's name", .is_required = true};
}

Parameter create_default_site_parameter(std::string description) {
  Parameter parameter = create_site_parameter(std::move(description));
  parameter.default_value = get_site_name(Site::kRecovery);
  return parameter;
}

Output create_host_list_output(const Json& result) {
  Json rows = Json::array();
  for (const Json& host : result.at("hosts")) {
    for (Json row : host.at("volumes").empty() ? Json::array({Json::object()}) : host.at("volumes")) {
      row["host"] = host.at("name");
      row["site"] = host.value("site", "source");
      row["version"] = host.value("version", Json());
      row["volume"] = row["name"];
      rows.push_back(std::move(row));
    }
  }
  return {result, format_table(rows, {"host", "site", "version", "volume", "size_bytes", "group", "problem"}) +
                      format_warnings(result)};
}

Output create_event_list_output(const Json& result) {
  return {result, format_table(result.at("events"), {"time", "group", "kind", "principal", "message"}) +
                      format_warnings(result)};
}

std::vector<OperationCommand> list_site_definitions() {
  const Parameter site = create_default_site_parameter("The site");
  Parameter required_site = create_site_parameter("The site whose etcd has lost data");
  required_site.is_required = true;
  return {
      {.operation = "host.list", .examples = {"tidemark host list"}, .create_output = create_host_list_output},
      {.operation = "host.accept",
       .description = "Stop the previous machine first, which can no longer attach afterwards. It applies to every "
                      "group of the host.",
       .parameters = {{.name = "HOST", .type = ValueType::kName, .description = "The host", .is_required = true},
                      {.name = "MACHINE_ID",
                       .description = "The new machine, as `group status` names it",
                       .is_required = true}},
       .examples = {"tidemark host accept db1 5c1e0f7a92b4:0d83a6f1c57e"}},
      {.operation = "appliance.list",
       .description = "An appliance joins its site when it starts.",
       .parameters = {site},
       .examples = {"tidemark appliance list --site source"}},
      {.operation = "appliance.drain",
       .description =
           "Returns at once. The appliance can be stopped when `appliance list` shows no groups and no copies "
           "on it.",
       .parameters = {create_appliance_parameter(), site, {"--undo", ValueType::kFlag, "Let it take work again"}},
       .examples = {"tidemark appliance drain recovery1"}},
      {.operation = "appliance.remove",
       .parameters = {create_appliance_parameter(), site},
       .examples = {"tidemark appliance remove source2 --site source"}},
      {.operation = "copy.declare_lost",
       .description = "Use it when `group status` says that a copy waits for an appliance that will not return.",
       .parameters = {create_group_parameter(), create_appliance_parameter(), create_force_parameter()},
       .examples = {"tidemark copy declare-lost db recovery1"}},
      {.operation = "site.recover",
       .description =
           "At the recovery site, it restores every group from the catalogs on the appliances' disks. At the "
           "source site, it stops covering for hosts that etcd shows as stopped. It changes nothing unless "
           "every appliance answers or is omitted. A crash or a restart does not need it.",
       .parameters = {required_site,
                      {.name = "--without-appliance",
                       .type = ValueType::kName,
                       .description = "Continue without what only this appliance has; it quarantines its copies",
                       .is_repeated = true}},
       .examples = {"tidemark site recover --site recovery"}},
      {.operation = "event.list",
       .description = "Newest first. Every command that changes something is an event, with the name in its caller's "
                      "certificate.",
       .parameters = {create_site_parameter("List only this site's events"),
                      {"--group", ValueType::kName, "List only this group's events"},
                      {"--destructive", ValueType::kFlag,
                       "List only the commands that have overwritten or deleted data"},
                      {"--limit", ValueType::kCount, "The most events to list", "100"}},
       .examples = {"tidemark event list --group db"},
       .create_output = create_event_list_output},
  };
}

Result<Output> run_dashboard(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  const Site site = arguments.get_text("--site") == get_site_name(Site::kSource) ? Site::kSource : Site::kRecovery;
  ASSIGN_OR_RETURN(const Json link, client->get_runtime().run_until_complete(
                                        client->create_dashboard_link(site, arguments.is_given("--read-only"))));
  return Output{link, format_value("url", link.at("url")) + '\n'};
}

}  // namespace

void add_site_commands(CommandList& commands) {
  commands.push_back({.name = "dashboard",
                      .summary = "Print a link that signs a browser in to the dashboard",
                      .description = "The link works once, within an hour. The session has your certificate's name and "
                                     "role, and lasts 12 hours or until the appliance restarts.",
                      .parameters = {create_default_site_parameter("The site whose appliance serves the dashboard"),
                                     {"--read-only", ValueType::kFlag, "Give the session the viewer role"},
                                     create_config_parameter()},
                      .examples = {"xdg-open \"$(tidemark dashboard)\""},
                      .run = run_dashboard});
  std::ranges::transform(list_site_definitions(), std::back_inserter(commands), create_command);
}

}  // namespace tidemark::cli
