#include "cli/admin_commands.h"
#include "cli/operation_command.h"

namespace tidemark::cli {

void add_pair_commands(CommandList& commands) {
  const Parameter group = create_group_parameter();
  const std::vector<std::string> sites{"source", "recovery"};
  const std::vector<OperationCommand> definitions{
      {.operation = "standby.add",
       .description =
           "Each standby host needs volumes with the same names as its host. Their disks are filled in the background, "
           "and `group status` shows when a switchover is ready. Run it again for a new host, or to replace a standby "
           "host.",
       .parameters = {group,
                      {.name = "HOST",
                       .description = "HOST=STANDBY_HOST, for each host of the group",
                       .is_required = true,
                       .is_repeated = true},
                      {"--overwrite", ValueType::kFlag, "Overwrite standby disks that hold other data"}},
       .examples = {"tidemark standby add db db1=db1-dr db2=db2-dr"}},
      {.operation = "standby.remove",
       .description = "This also deletes the history of the times at which the standby hosts were production.",
       .parameters = {group, {"--force", ValueType::kFlag, "Also delete the salvage images of the standby hosts"}},
       .examples = {"tidemark standby remove db"}},
      {.operation = "switchover",
       .description = "Loses no write, and returns when the standby hosts serve at the printed URIs. Disconnect the "
                      "clients first. After a failover, it needs only the surviving site.",
       .parameters = {group,
                      {.name = "--to",
                       .description = "Change nothing if the hosts of this site serve the group already",
                       .value_name = "SITE",
                       .choices = sites},
                      create_forget_clients_parameter()},
       .examples = {"tidemark switchover db", "tidemark switchover db --to recovery --yes"},
       .shows_progress = true},
      {.operation = "group.takeover",
       .description =
           "Use it if the serving site is lost, and the other has only its earlier disks. It refuses disks that are "
           "partly overwritten. If both sites have accepted writes, it chooses the site whose data is kept.",
       .parameters = {group,
                      {.name = "--site",
                       .description = "The site that continues",
                       .value_name = "SITE",
                       .choices = sites,
                       .is_required = true},
                      {"--force", ValueType::kFlag,
                       "Continue although the other site is reachable, or this site's journal is not"}},
       .examples = {"tidemark group takeover db --site source"}},
  };
  std::ranges::transform(definitions, std::back_inserter(commands), create_command);
}

}  // namespace tidemark::cli
