// Finds the connected NBD clients of a group's volumes and test images. Each function waits up to 2 s for clients that
// are disconnecting.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Returns the clients of the exports whose names start with one of `export_prefixes`. It asks every recovery appliance,
// because each serves every export, and omits one that stays silent until its clients have had time to move.
Task<ClientList> list_export_clients(ApplianceContext& appliance, std::vector<std::string> export_prefixes);
// The same, for every image of `group`.
Task<ClientList> list_group_image_clients(ApplianceContext& appliance, std::string group);

// Returns the clients of the failed-over volumes, for a step that `force` cannot override. It omits only an appliance
// that is down, and returns kUnavailable if another does not answer.
Task<Result<ClientList>> list_failed_over_clients(JournaledGroup& group);

// Returns kFailedPrecondition if the source site, or a running host outside `optional_hosts`, does not answer.
Task<Result<ClientList>> list_production_clients(StoredGroup& group, HostSet optional_hosts);

// Returns pb::ListProductionClients::Reply::unconfirmed_clients of those of `hosts` that answer. It does not wait for
// clients.
Task<ClientList> list_unconfirmed_clients(StoredGroup& group, HostSet hosts, bool is_restore_pending);

}  // namespace tidemark::coordinator
