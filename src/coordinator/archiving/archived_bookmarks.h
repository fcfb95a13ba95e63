// Synchronizes a group's bookmarks with those of its archived definition.
//
// An archived bookmark that etcd lacks was either deleted or lost with the site's disks. To distinguish these cases, a
// new entry gets the next CoordinatorState.archived_bookmark_revision, which is committed before the definition. An
// etcd with a lower revision than an entry's therefore predates that entry.
#pragma once

#include "archive/archive.pb.h"
#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Stores the bookmarks of `definition` that the site has lost, without their holds.
Task<Status> restore_lost_bookmarks(GroupStore& store, const pb::ArchivedGroup& definition);

// Gives `definition` the group's bookmarks. It keeps a deleted one if trimming has passed its point. Call it after
// restore_lost_bookmarks without a suspension, and commit `definition` only if it succeeds.
Task<Status> update_archived_bookmarks(JournaledGroup& group, pb::ArchivedGroup& definition);

// Marks the bookmarks of `next` that `retention` holds, so that their points do not expire. Returns the points of those
// that `committed`, the previous definition, has not retained: they precede the archive's start, or have expired.
std::set<Gsn> update_archived_holds(const pb::Retention& retention, const pb::ArchivedGroup& committed,
                                    pb::ArchivedGroup& next, WallTime now);

}  // namespace tidemark::coordinator
