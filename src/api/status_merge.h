// Combines the two sites' answers to group.status and group.list.
#pragma once

#include "control/admin_request.h"

namespace tidemark {

// False for an entry of group.list whose coordinator did not answer.
bool is_status_known(const Json& status);

// True while the recovery site directs the group, so that the source site's view adds nothing and may be stale.
bool is_recovery_status_authoritative(const Json& recovery_status);

// The source site knows the mode, the lag and the hosts first; the recovery site knows the points and the copies first.
Json merge_group_status(Json source_status, const Json& recovery_status);
// The recovery site decides which groups exist.
Json merge_group_lists(const Json& source_list, Json recovery_list);

}  // namespace tidemark
