// Creates the bookmarks of operators, or leaves them pending; see pending_bookmarks.h.
#pragma once

#include "control/pending_bookmark.h"
#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

// While it waits, a point that will never be offered is replaced by a later one, unless the request has `exact`.
Task<Result<Json>> create_bookmark(RestorableGroup& group, AdminRequest request);
// Stores a bookmark from the source site's queue as pending or, if it would be refused, as failed.
Task<ReplyResult<pb::DeliverBookmark>> accept_queued_bookmark(RestorableGroup& group, pb::DeliverBookmark request);

}  // namespace tidemark::coordinator
