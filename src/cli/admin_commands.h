// The commands that work through the admin API.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

// Groups and their volumes.
void add_group_commands(CommandList& commands);
// Points, bookmarks, images, failover, rollback and failback.
void add_recovery_commands(CommandList& commands);
// A part of add_recovery_commands.
void add_bookmark_commands(CommandList& commands);
// `apply` and `group export`.
void add_apply_commands(CommandList& commands);
// Standby hosts, switchover and takeover.
void add_pair_commands(CommandList& commands);
// Recovery plans.
void add_plan_commands(CommandList& commands);
// Hosts, appliances, events and the dashboard.
void add_site_commands(CommandList& commands);

}  // namespace tidemark::cli
