// Named points. A held bookmark is also a pin until its hold ends.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

using Bookmark = Versioned<pb::BookmarkRecord>;

// Of the bookmarks that holds.h creates.
inline constexpr Duration kAutomaticHoldDuration = 24h;

Task<Result<Json>> create_bookmark(GroupContext& group, AdminRequest request);
// Never shortens a hold.
Task<Result<Json>> hold_bookmark(GroupContext& group, AdminRequest request);
Task<Result<Json>> list_bookmarks(GroupContext& group, AdminRequest request);
Task<Result<Json>> delete_bookmark(GroupContext& group, AdminRequest request);

// Stores a bookmark of an offered point, regardless of the limits. A zero `hold` adds no pin.
void set_bookmark(GroupContext& group, GroupDraft& draft, pb::BookmarkRecord record, Duration hold);

void remove_bookmark(GroupDraft& draft, const Bookmark& bookmark);
std::vector<Bookmark> list_bookmarks_by_point(const GroupStore& store);

// Adds the release of every hold that has ended to `draft`.
void release_expired_holds(const GroupContext& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
