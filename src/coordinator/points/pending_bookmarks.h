// Bookmarks whose point is fixed but not offered yet.
//
// One becomes a bookmark of exactly that point, or fails once that point can no longer be offered. It never moves to
// another point, because its command may have ended, and a later point can have the writes that it was meant to
// precede.
#pragma once

#include "control/pending_bookmark.h"
#include "coordinator/group/journaled_group.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

// Its value is empty. It is written with each new entry, so that a late `bookmark delete` fails its base revision.
inline std::string get_pending_bookmark_marker_key(uint64_t group_id) {
  return kCoordinatorPrefix + format_id(group_id) + "/pending-bookmark";
}

// Returns the newest entry with `name`, which may have failed, or nullptr.
const pb::PendingBookmark* find_pending_bookmark(const pb::CoordinatorState& state, const std::string& name);
// Returns the entries that have not failed.
std::vector<pb::PendingBookmark> list_waiting_bookmarks(const pb::CoordinatorState& state);
// Returns the error for a command that needs the bookmark.
std::string explain_missing_bookmark(const pb::PendingBookmark& bookmark);

// Appends `bookmark`, and drops the oldest failed entries above their limit.
void append_pending_bookmark(GroupDraft& draft, pb::PendingBookmark bookmark);
// Removes the entries with `name`, and returns whether there was one.
bool remove_pending_bookmarks(GroupDraft& draft, const std::string& name);

// Returns the bookmark's cut, or why it will never have one, or nullopt while that is undecided.
std::optional<Result<ImageCut>> decide_pending_bookmark(const GroupSnapshot& group,
                                                        const pb::PendingBookmark& bookmark);
// Raises highest_term of `report` to the terms of the waiting bookmarks. A source site that has lost such a term then
// begins a higher one, whose first point decides them.
void add_pending_bookmark_terms(const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                                pb::RecoveryReport& report);

// Whether resolve_pending_bookmarks is about to commit a bookmark, whose point must not be trimmed first.
bool has_offered_pending_bookmark(JournaledGroup& group);
// Runs until it is cancelled. It also decides the bookmarks whose terms are too high for add_pending_bookmark_terms.
Task<> resolve_pending_bookmarks(JournaledGroup& group);

}  // namespace tidemark::coordinator
