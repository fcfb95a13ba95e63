// The rules for pb::VolumeState::Standby. They do no I/O; the caller stores the state.
#pragma once

#include <optional>

#include "protocol/gsn.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

using StandbyState = pb::VolumeState::Standby;

// An image that a standby volume must equal.
struct FollowTarget {
  bool has_same_image(const FollowTarget& other) const;

  uint64_t follow_id = 0;
  pb::PairedVolume volume;
};

// Whether a journal has all of the content that `state` describes.
inline bool is_overwritable(const pb::VolumeState& state) {
  return state.standby().content() != StandbyState::CONTENT_UNSAVED;
}
inline bool is_exact_image(const StandbyState& state) { return state.has_applied_gsn() && !state.has_target_gsn(); }
bool has_applied_target(const StandbyState& state, const FollowTarget& target);
// An `activation` without a cut, whose record was lost, accepts any exact image.
bool has_applied_cut(const StandbyState& state, const pb::Activation& activation);

// Returns the GSN since which the changes must be copied, or nullopt if the whole volume must be compared.
// `is_as_handed_over`: no program has written the volume since its direction last served it.
std::optional<Gsn> begin_copy(StandbyState& state, const FollowTarget& target, bool is_as_handed_over);
// The copy must be durable.
void finish_copy(StandbyState& state, uint64_t size_bytes);

}  // namespace tidemark::splitter
