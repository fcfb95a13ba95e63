#include "splitter/standby/standby_state.h"

namespace tidemark::splitter {
namespace {

bool has_same_source(const StandbyState& state, const FollowTarget& target) {
  return state.follow_id() == target.follow_id && state.paired_stream_id() == target.volume.stream_id() &&
         state.paired_volume_id() == target.volume.volume_id();
}

std::optional<Gsn> find_base_gsn(const StandbyState& state, const FollowTarget& target, bool is_as_handed_over) {
  if (is_as_handed_over && state.follow_id() == 0 && target.volume.has_handover_gsn())
    return from_proto(target.volume.handover_gsn());
  if (!state.has_applied_gsn() || !has_same_source(state, target)) return std::nullopt;
  const Gsn applied_gsn = from_proto(state.applied_gsn());
  const Gsn target_gsn = from_proto(target.volume.gsn());
  // An unfinished copy of another target has left blocks of a third image.
  if (state.has_target_gsn() && from_proto(state.target_gsn()) != target_gsn) return std::nullopt;
  const bool is_ordered_image = applied_gsn == target_gsn || (target.volume.has_handover_gsn() &&
                                                              applied_gsn == from_proto(target.volume.handover_gsn()));
  // Targets only rise, so a restore of the journal's site has lost the applied image.
  if (applied_gsn > target_gsn || (target.volume.is_first_target() && !is_ordered_image)) return std::nullopt;
  return applied_gsn;
}

}  // namespace

bool FollowTarget::has_same_image(const FollowTarget& other) const {
  return follow_id == other.follow_id && volume.stream_id() == other.volume.stream_id() &&
         volume.volume_id() == other.volume.volume_id() && from_proto(volume.gsn()) == from_proto(other.volume.gsn());
}

bool has_applied_target(const StandbyState& state, const FollowTarget& target) {
  return is_exact_image(state) && has_same_source(state, target) &&
         from_proto(state.applied_gsn()) == from_proto(target.volume.gsn()) &&
         state.applied_size_bytes() >= target.volume.size_bytes();
}

bool has_applied_cut(const StandbyState& state, const pb::Activation& activation) {
  if (!is_exact_image(state)) return false;
  return !activation.has_cut() ||
         (state.follow_id() == activation.follow_id() &&
          from_proto(state.applied_gsn()) == get_stream_gsn(activation.cut(), state.paired_stream_id()));
}

std::optional<Gsn> begin_copy(StandbyState& state, const FollowTarget& target, bool is_as_handed_over) {
  const std::optional<Gsn> base_gsn = find_base_gsn(state, target, is_as_handed_over);
  state.set_follow_id(target.follow_id);
  state.set_paired_stream_id(target.volume.stream_id());
  state.set_paired_volume_id(target.volume.volume_id());
  state.clear_activated_epoch();
  state.clear_applied_gsn();
  if (base_gsn) *state.mutable_applied_gsn() = to_proto(*base_gsn);
  *state.mutable_target_gsn() = target.volume.gsn();
  return base_gsn;
}

void finish_copy(StandbyState& state, uint64_t size_bytes) {
  *state.mutable_applied_gsn() = state.target_gsn();
  state.clear_target_gsn();
  state.set_applied_size_bytes(size_bytes);
}

}  // namespace tidemark::splitter
