// The source site's part of control/admin/command_guard.h.
#pragma once

#include "source/group_state.h"

namespace tidemark {

void add_source_guards(AdminService& admin, const GroupElection& election);

// Asks each host that is not stopped once.
Task<ReplyResult<pb::ListProductionClients>> collect_host_clients(SourceGroupState& state,
                                                                  pb::ListProductionClients request);

}  // namespace tidemark
