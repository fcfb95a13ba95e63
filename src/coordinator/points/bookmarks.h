// Named points. A held bookmark is also a pin until its hold ends.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

using Bookmark = Versioned<pb::BookmarkRecord>;

// Of the bookmarks that holds.h creates.
inline constexpr Duration kAutomaticHoldDuration = 24h;

// Never shortens a hold.
Task<Result<Json>> hold_bookmark(JournaledGroup& group, AdminRequest request);
Task<Result<Json>> list_bookmarks(RestorableGroup& group, AdminRequest request);
Status check_bookmark_can_be_deleted(const StoredGroup& group, const std::string& name);
Task<Result<Json>> delete_bookmark(StoredGroup& group, AdminRequest request);

Json describe_bookmark(JournaledGroup& group, const std::string& name, Point point);
// Fails if the group has no room for another hold of an operator.
Status check_hold_is_allowed(const JournaledGroup& group, const GroupDraft& draft);

pb::BookmarkRecord build_bookmark_record(std::string name, const ImageCut& cut);
// Returns kPointNotOffered unless the bookmark is offered without `excluded_hosts`.
Result<ImageCut> select_bookmark_cut(const GroupSnapshot& group, const pb::BookmarkRecord& bookmark,
                                     const HostSet& excluded_hosts);
// Whether it is offered without its own excluded hosts.
bool is_bookmark_offered(const GroupSnapshot& group, const pb::BookmarkRecord& bookmark);
// Returns the streams of the bookmark's point, also if it is no longer offered.
std::vector<StreamId> list_bookmark_streams(const OfferedPoints& points, const pb::BookmarkRecord& bookmark);

// Stores an offered bookmark, regardless of the limits. A zero `hold` adds no pin, and a final cut must have one.
void set_bookmark(GroupStore& store, GroupDraft& draft, pb::BookmarkRecord record, Duration hold);
Duration get_remaining_hold(const GroupStore& store, const pb::BookmarkRecord& bookmark);

void remove_bookmark(GroupDraft& draft, const Bookmark& bookmark);
std::vector<Bookmark> list_bookmarks_by_point(const GroupStore& store);
// Returns those that have a pin, without reading the others.
std::vector<Bookmark> list_held_bookmarks(const GroupStore& store);

// Adds the release of every hold that has ended to `draft`.
void release_expired_holds(const GroupStore& store, GroupDraft& draft);

}  // namespace tidemark::coordinator
