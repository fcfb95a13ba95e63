#include "cli/admin_commands.h"
#include "cli/bisect_command.h"
#include "cli/group_batch.h"
#include "cli/operation_command.h"
#include "cli/salvage_commands.h"

namespace tidemark::cli {
namespace {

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
  };
}

std::vector<OperationCommand> list_image_definitions() {
  const Parameter group = create_group_parameter();
  return {
      {.operation = "image.open",
       .description =
           "Prints an NBD URI for each volume. Replication continues, and writes to the image change neither "
           "the replica nor the history.",
       .parameters = {group, create_when_parameter("--at", "The image's point", true), create_exclude_host_parameter(),
                      create_expires_parameter()},
       .examples = {"tidemark image open db --at latest --expires 8h",
                    "tidemark image open db --at 2027-01-07T09:30:00Z"},
       .is_selected_by_all = is_any_group},
      {.operation = "image.list",
       .description = "An image's URIs change when the appliance that serves it is lost.",
       .parameters = {group},
       .examples = {"tidemark image list db"},
       .create_output = create_image_list_output},
      {.operation = "image.close",
       .parameters = {{.name = "IMAGE", .description = "The identifier from `image open`", .is_required = true},
                      create_force_parameter()},
       .examples = {"tidemark image close 5f1c9a7e03b2d4c8"}},
  };
}

std::vector<OperationCommand> list_workflow_definitions() {
  const Parameter group = create_group_parameter();
  return {
      {.operation = "failover",
       .description = "Needs only the recovery site. Returns when the volumes serve I/O at the printed URIs. It can be "
                      "repeated at another point. A planned or repeated failover is refused while it would break a "
                      "connected client.",
       .parameters =
           {group,
            create_when_parameter("--at", "The point to serve (default: latest)", false),
            create_exclude_host_parameter(),
            {"--planned", ValueType::kFlag, "Stop and drain the production volumes first, losing nothing"},
            {"--disks-not-restored", ValueType::kFlag,
             "State that no recovery disk is from a backup, if the failover asks for that after `site recover`"},
            create_force_parameter()},
       .examples = {"tidemark failover db", "tidemark failover --all", "tidemark failover db --at '10m ago' --yes"},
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
                       "Do not wait for a resync; the undo bookmark then lacks the newest writes"},
                      create_forget_clients_parameter()},
       .examples = {"tidemark rollback db --at before-upgrade",
                    "tidemark rollback db --at '5m ago' --volume orders-data --volume orders-log"},
       .shows_progress = true,
       .is_selected_by_all = is_any_group},
      {.operation = "failback",
       .description =
           "Copies only the blocks that differ, and returns when production serves at its old URIs. Disconnect "
           "the clients at the recovery site first. What it overwrites stays readable; see `salvage list`.",
       .parameters = {group,
                      {"--prepare", ValueType::kFlag,
                       "Compare and copy while the recovery site serves, and stop before the cutover"},
                      {.name = "--host",
                       .type = ValueType::kText,
                       .description = "Return HOST's volumes to those of the same names on NEW_HOST",
                       .value_name = "HOST=NEW_HOST",
                       .is_repeated = true},
                      {"--discard-unreplicated", ValueType::kFlag,
                       "Overwrite the production volumes without saving them in a salvage image"},
                      create_forget_clients_parameter()},
       .examples = {"tidemark failback db --prepare", "tidemark failback db",
                    "tidemark failback db --host db1=db1-new"},
       .shows_progress = true,
       .is_selected_by_all = may_be_failed_over},
  };
}

}  // namespace

void add_recovery_commands(CommandList& commands) {
  std::ranges::transform(list_point_definitions(), std::back_inserter(commands), create_command);
  add_bookmark_commands(commands);
  std::ranges::transform(list_image_definitions(), std::back_inserter(commands), create_command);
  commands.push_back(create_bisect_command());
  std::ranges::transform(list_workflow_definitions(), std::back_inserter(commands), create_command);
  std::ranges::transform(list_salvage_definitions(), std::back_inserter(commands), create_command);
}

}  // namespace tidemark::cli
