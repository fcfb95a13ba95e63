// Chooses the cuts that a workflow holds before it overwrites or abandons content; see holds.h. It does no I/O.
#pragma once

#include <vector>

#include "control/hold.pb.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

struct Hold {
  pb::HoldCause cause{};
  ImageCut cut;
  // Its kAutomaticHoldDuration begins only at start_hold_expiry.
  bool is_indefinite = false;
  HostSet protected_hosts;  // See BookmarkRecord.
};

// Returns holds of the newest offered point, and then of the newest point of each of `stream_ids` whose content that
// one lacks, because another host has stopped covering or a failover has excluded the stream. Each hold has one of
// `stream_ids`. Points after `last_gsn` are ignored. They fit into one transaction, so with many hosts
// select_distant_points chooses among them.
std::vector<Hold> plan_newest_holds(const GroupSnapshot& group, pb::HoldCause cause,
                                    const std::vector<StreamId>& stream_ids, Gsn last_gsn = kMaximumGsn);

// Returns a few holds of the points in which hosts of `cut` have writes that it lacks, the newest first.
std::vector<Hold> plan_newer_holds(const GroupSnapshot& group, const ImageCut& cut);

// `bookmarks` are held resync bookmarks, in ascending order of their points. No command creates them, so none can be
// refused, and a splitter may restart without end. Returns the index of one whose hold must end to bound their number.
std::optional<size_t> select_excess_resync_hold(const std::vector<const pb::BookmarkRecord*>& bookmarks,
                                                bool is_group_locked);

}  // namespace tidemark::coordinator
