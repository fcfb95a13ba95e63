// The commands that work through the admin API.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

// Groups and their volumes.
void add_group_commands(CommandList& commands);
// Points, bookmarks, images, failover, rollback and failback.
void add_recovery_commands(CommandList& commands);
// Hosts, appliances, events and the dashboard.
void add_site_commands(CommandList& commands);

}  // namespace tidemark::cli
