// A change of a replicating group's volumes takes effect after a GSN that is granted during its command. So it alters
// no earlier point, even one that is still in a host's backlog.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "protocol/host.pb.h"

namespace tidemark::coordinator {

using VolumeChangeGrant = pb::RequestGrant::Reply;

// Makes one attempt to get a GSN from the source site's current sequencer.
Task<Result<VolumeChangeGrant>> request_volume_change_grant(JournaledGroup& group);
// Repeats that for a few seconds. The refusal names `action`, such as "removing a volume".
Task<Result<VolumeChangeGrant>> wait_for_volume_change_grant(JournaledGroup& group, std::string action);

// Records the grant's term in `draft`, and returns the last point with the previous volumes. That is `offered_point`,
// the newest offered one that the change would affect, if it follows the grant.
Point apply_volume_change_grant(GroupDraft& draft, const VolumeChangeGrant& grant, Point offered_point);

// Makes a source site that has lost the recorded term begin a higher one, because a GSN of a lower term would precede
// the change.
void add_volume_change_term(const pb::GroupSpec& spec, const pb::CoordinatorState& state, pb::RecoveryReport& report);

// Waits until `stream` has delivered its backlog up to `gsn`, which its host would discard with the stream. Returns
// whether the host offers a point at or after `gsn`. Fails if the backlog does not advance, the removal would
// discard it, and the group is not paused. An outage of the host that begins during the wait counts as such a stall.
Task<Result<bool>> wait_for_host_backlog(ReplicatedGroup& group, pb::StreamSpec stream, Gsn gsn);

}  // namespace tidemark::coordinator
