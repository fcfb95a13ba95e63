#include "cli/command_list.h"

#include "cli/admin_commands.h"
#include "cli/archive_commands.h"
#include "cli/certificate_commands.h"
#include "cli/cluster_commands.h"
#include "cli/daemon_commands.h"
#include "cli/deployment_commands.h"
#include "cli/device_commands.h"
#include "cli/reference_commands.h"
#include "cli/upgrade_commands.h"

namespace tidemark::cli {

void add_all_commands(CommandList& commands) {
  add_cluster_commands(commands);
  add_group_commands(commands);
  add_apply_commands(commands);
  add_recovery_commands(commands);
  add_pair_commands(commands);
  add_plan_commands(commands);
  add_archive_commands(commands);
  add_site_commands(commands);
  add_upgrade_commands(commands);
  add_device_commands(commands);
  add_daemon_commands(commands);
  add_deployment_commands(commands);
  add_certificate_commands(commands);
  add_reference_commands(commands);
}

}  // namespace tidemark::cli
