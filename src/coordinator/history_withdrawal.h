// Tracks the identity of each stream's history, and withdraws what depended on a history that was lost.
#pragma once

#include "coordinator/group_store.h"
#include "coordinator/offered_points.h"

namespace tidemark::coordinator {

// Records the history_id of each stream's copy set in the coordinator's state. If one has changed, the same transaction
// stops offering the pinned points that include the stream, revokes its test images and leaves it out of a failover or
// restore, so that nothing reads the empty stream as if it were the lost one.
Task<Status> record_history_ids(ApplianceContext& appliance, GroupStore& store);

// Withdraws the pins at points that a stream has lost by returning with a stale disk, and revokes the test images among
// them. It must precede trimming, which erases the evidence. Returns the ids of the revoked images.
std::vector<std::string> withdraw_lost_pins(GroupDraft& draft, const OfferedPoints& points,
                                            const std::vector<Versioned<pb::ImageRecord>>& images);

// Leaves `stream` out of the current generation: its points, its served volumes and its failback.
void exclude_stream(pb::StreamSpec& stream, uint32_t generation, pb::CoordinatorState& state);

// Adds the revocation of `image` to `draft`.
void revoke_image(GroupDraft& draft, const Versioned<pb::ImageRecord>& image);

}  // namespace tidemark::coordinator
