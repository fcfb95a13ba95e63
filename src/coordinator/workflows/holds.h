// The one way in which a workflow keeps the content that it is about to overwrite or abandon: it holds a cut of that
// content as the bookmark before-CAUSE-POINT, in or before the transaction that allows the overwriting.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/workflows/hold_plan.h"

namespace tidemark::coordinator {

// Returns the bookmark's name. Holding a point again for the same cause renews the hold.
std::string hold_point(StoredGroup& group, GroupDraft& draft, const Hold& hold);

struct StreamHold {
  pb::HoldCause cause{};
  std::vector<StreamId> stream_ids;
  Gsn last_gsn = kMaximumGsn;
  bool is_indefinite = false;
};

// Holds the newest content of the streams up to `last_gsn`, also if the newest point lacks them. Returns the name of
// the newest of those bookmarks, unless there is none or it precedes the last change of sites.
std::optional<std::string> hold_stream_contents(JournaledGroup& group, GroupDraft& draft, const StreamHold& request);

// Returns the names of the volumes that the point of `pin` has, and that have since been removed from the group.
std::set<std::string> list_removed_volumes(JournaledGroup& group, const Pin& pin);
// A failover does not serve those volumes, so this holds the point of its `pin` if there are any, unless it is
// archived.
void hold_point_with_removed_volumes(JournaledGroup& group, GroupDraft& draft, const Pin& pin);
// Returns the name of a held bookmark at `gsn` with HOLD_CAUSE_REMOVAL.
std::optional<std::string> find_removal_bookmark(const GroupStore& store, Gsn gsn);

// A hold lacks the hosts that had not covered its point when it was planned. Adds those that have since, for the
// untrimmed points up to `last_gsn`, and returns whether it has changed `draft`. A trim must wait until it has not.
bool add_covering_hosts_to_holds(JournaledGroup& group, GroupDraft& draft, Gsn last_gsn = kMaximumGsn);

// A hold is never ended early, so a command that adds one calls this first. A failover does so only if the volumes
// are served already.
Status check_automatic_hold_count(const GroupStore& store);

// Returns the result of find_latest_stream_point, or zero. plan_newest_holds keeps its content.
Gsn find_newest_host_gsn(JournaledGroup& group, StreamId stream_id, Gsn last_gsn = kMaximumGsn);

// Holds what the stream's last consistent image has beyond that point, as hold_journal_tails does. The salvage image
// also has the host's other streams.
std::optional<std::string> hold_abandoned_tail(JournaledGroup& group, GroupDraft& draft, StreamId stream_id,
                                               std::string cause);

// In ascending order of their points.
std::vector<Bookmark> list_indefinite_holds(const GroupStore& store, pb::HoldCause cause);
void start_hold_expiry(GroupStore& store, GroupDraft& draft, const Bookmark& bookmark);

// Starts the expiry of each exclusion hold whose volumes are protected again, and deletes the oldest bookmark whose
// hold has ended of each cause that has too many. See also select_excess_resync_hold and add_covering_hosts_to_holds.
void maintain_holds(JournaledGroup& group, GroupDraft& draft);

Task<ReplyResult<pb::HoldNewestPoint>> hold_newest_point(JournaledGroup& group, pb::HoldNewestPoint request);

}  // namespace tidemark::coordinator
