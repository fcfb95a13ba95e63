// Tracks each stream's history and restarts, and withdraws what depended on data that was lost.
#pragma once

#include <functional>

#include "coordinator/group_store.h"
#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// Whether the image of `pin` includes `stream`.
bool is_stream_pinned(const pb::Retention::Pin& pin, const pb::StreamSpec& stream, const OfferedPoints& points);

// Records the history_id of each stream's copy set in the coordinator's state. If one has changed, the same transaction
// stops offering the pinned points that include the stream, revokes its test images and leaves it out of a failover or
// restore, so that nothing reads the empty stream as if it were the lost one.
// It also adopts each stream's new restarts. `get_points` returns points that agree with the store's current values.
Task<Status> adopt_histories(ApplianceContext& appliance, GroupStore& store,
                             std::function<const OfferedPoints&()> get_points);

// Adopts the stream's restarts in `copy_set`: marks the pins above them as lost, and stops offering those with the
// stream. Returns whether the stream is known to have lost committed batches.
bool adopt_restarts(pb::Retention& retention, const pb::StreamSpec& stream, const pb::CopySet& copy_set,
                    const OfferedPoints& points);

// Revokes the test images at points that a host has withdrawn; see kWithdrawalFlag.
Task<Status> revoke_withdrawn_images(ApplianceContext& appliance, GroupStore& store, const OfferedPoints& points);

// Leaves `stream` out of the current generation: its points, its served volumes and its failback.
void exclude_stream(pb::StreamSpec& stream, uint32_t generation, pb::CoordinatorState& state);

// Adds the revocation of `image` to `draft`.
void revoke_image(GroupDraft& draft, const Versioned<pb::ImageRecord>& image);

}  // namespace tidemark::coordinator
