// Combines the two sites' answers to group.status, group.list and event.list.
#pragma once

#include <functional>

#include "control/admin/admin_request.h"

namespace tidemark {

using AnswerMerger = std::function<Json(const Json& source_answer, const Json& recovery_answer)>;

// False for an entry of group.list whose coordinator did not answer.
bool is_status_known(const Json& status);

// True while the recovery site directs the group, so that the source site's view adds nothing and may be stale.
bool is_recovery_status_authoritative(const Json& recovery_status);

// The source site knows the mode, the lag and the hosts first; the recovery site knows the points and the copies first.
Json merge_group_status(Json source_status, const Json& recovery_status);
// The recovery site decides which groups exist.
Json merge_group_lists(const Json& source_list, Json recovery_list);
void keep_newest_events(Json& list, size_t limit);
Json merge_event_lists(const Json& source_list, Json recovery_list, size_t limit);

}  // namespace tidemark
