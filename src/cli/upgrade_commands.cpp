#include "cli/upgrade_commands.h"

#include "cli/operation_command.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

Output create_upgrade_output(const Json& result) {
  Json summary = result;
  summary.erase("nodes");
  for (const char* field : {"reasons", "warnings"}) {
    if (summary.at(field).empty()) summary.erase(field);
  }
  std::string text = format_object(summary, {"state", "cluster_version", "target_cluster_version"}) + '\n' +
                     format_table(result.at("nodes"), {"name", "role", "site", "version", "cluster_version", "alive"});
  if (result.at("state") == "ready") text += "\nEvery node is upgraded. Run `tidemark upgrade finalize`.\n";
  return {result, text};
}

}  // namespace

void add_upgrade_commands(CommandList& commands) {
  commands.push_back(create_command(
      {.operation = "upgrade.status",
       .description = "The state is in_progress while `reasons` prevent finalizing, then ready, and then finalized. A "
                      "node that is down has the version that it reported last.",
       .examples = {"tidemark upgrade status"},
       .create_output = create_upgrade_output}));
  commands.push_back(create_command(
      {.operation = "upgrade.finalize",
       .description = "Until then the nodes write only what the previous release can read, so that you can return to "
                      "it. It needs both sites and every appliance, and does not interrupt replication.",
       .parameters = {{.name = "--without-host",
                       .type = ValueType::kName,
                       .description = "Continue although this host is down and not upgraded",
                       .is_repeated = true}},
       .examples = {"tidemark upgrade finalize"},
       .create_output = create_upgrade_output}));
}

}  // namespace tidemark::cli
