// Named points. A held bookmark is also a pin until its hold ends.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

using Bookmark = Versioned<pb::BookmarkRecord>;

Task<Result<Json>> create_bookmark(GroupContext& group, AdminRequest request);
Task<Result<Json>> list_bookmarks(GroupContext& group, AdminRequest request);
Task<Result<Json>> delete_bookmark(GroupContext& group, AdminRequest request);

// Adds a bookmark of the offered `point` to `draft`, regardless of the limits. A zero `hold` adds no pin.
void add_bookmark(GroupContext& group, GroupDraft& draft, const std::string& name, Point point, Duration hold,
                  uint64_t operation_id = 0);

void remove_bookmark(GroupDraft& draft, const Bookmark& bookmark);
std::vector<Bookmark> list_bookmarks_by_point(const GroupStore& store);

// Adds the release of every hold that has ended to `draft`.
void release_expired_holds(const GroupContext& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
