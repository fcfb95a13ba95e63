// Stores the bookmarks of callers that do not reach the recovery site, and delivers them once this site does.
#pragma once

#include "source/group_state.h"

namespace tidemark {

Task<Result<Json>> enqueue_bookmark(SourceGroupState& state, AdminRequest request);
std::vector<std::string> list_queued_bookmark_names(const SourceGroupState& state);
Task<Result<Json>> list_queued_bookmarks(SourceGroupState& state, AdminRequest request);
// Runs until it is cancelled.
Task<> deliver_queued_bookmarks(SourceGroupState& state);

}  // namespace tidemark
