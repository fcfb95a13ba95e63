#include "splitter/standby/host_role.h"

#include "base/log.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "splitter/standby/mode_override.h"
#include "splitter/volume_state/replaced_blocks.h"

namespace tidemark::splitter {
namespace {

// If the source site has lost its record, the result has no cut, and the group's mode applies at once.
std::optional<pb::Activation> find_activation(const pb::Assignment& assignment) {
  if (is_standby(assignment.spec(), assignment.activation())) return std::nullopt;
  pb::Activation activation = assignment.activation();
  if (!assignment.has_activation()) activation.set_is_protected(true);
  return activation;
}

// Whether this process has checked the volume against its stream, which has had all of its content since.
bool has_replicated_volume(const Stream& stream, const StreamVolume& member) {
  const uint64_t checked_epoch = stream.get_checked_summary().position().epoch();
  return checked_epoch != 0 && checked_epoch == member.volume.get_state().committed_position().epoch() &&
         member.is_clean();
}

// `spec` has demoted the host, so the restore of `state` has ended. Release 0.6.0 does not record whether that included
// the volume: a switchover drains every admitted stream, and a failback marks the streams that it has saved.
bool is_content_saved(const pb::VolumeState& state, const pb::GroupSpec& spec) {
  const pb::GroupRecord& record = state.group();
  if (record.restore_id() == 0) return false;
  if (state.has_saved_restore_id()) return state.saved_restore_id() == record.restore_id();
  const pb::StreamSpec* stream = find_stream(spec, state.stream_id());
  return stream != nullptr && is_active(*stream) && !stream->is_joining() &&
         (!record.is_fenced() || stream->restore_generation() >= record.generation());
}

std::string find_volume_takeover_refusal(const LocalVolume& volume, const pb::GroupRecord& record) {
  const pb::VolumeState& state = volume.get_state();
  if (state.trust().is_partly_overwritten() || (record.restore_id() != 0 && state.trust().has_replacement_gsn()))
    return fmt::format("a rollback or failback has begun to overwrite volume={}", volume.get_name());
  if (record.is_standby() && !state.has_standby())
    return fmt::format("standby volume={} has never been served", volume.get_name());
  if (state.standby().content() == StandbyState::CONTENT_COPY) {
    return fmt::format(
        "standby volume={} has been overwritten from this site's journal, which `failover` and `switchover` serve",
        volume.get_name());
  }
  return volume.is_refused() ? volume.get_refusal().message : "";
}

}  // namespace

Status HostRole::check_spec(const pb::GroupSpec& spec) const {
  if (!spec.pairing().is_standby() || spec.serving_site() == pb::SERVING_SITE_SOURCE ||
      record_.active_pair_epoch() != get_pair_epoch(spec))
    return {};
  return make_error(ErrorCode::kUnavailable, "spec_revision={} of group={} precedes the activation of pair_epoch={}",
                    spec.revision(), record_.name(), get_pair_epoch(spec));
}

void HostRole::apply_assignment(const pb::Assignment& assignment, const Streams& streams) {
  const pb::Mode group_mode = find_group_mode(record_).value_or(assignment.mode());
  proposed_takeover_id_ = assignment.proposed_takeover_id();
  is_overwriting_suspended_ = proposed_takeover_id_ != 0 || assignment.takeover_id() != 0;
  if (is_overwriting_suspended_) stop_followers();
  update_takeover(assignment, streams);
  if (record_.takeover_id() == 0 && assignment.spec().generation() >= record_.generation())
    update_standby(assignment, streams);
  if (record_.is_standby() || record_.takeover_id() != 0) {
    record_.set_overrides_mode(true);
  } else if (assignment.spec().serving_site() != pb::SERVING_SITE_SOURCE || may_end_mode_override(streams)) {
    record_.set_overrides_mode(false);
  }
  set_group_mode(record_, group_mode);
}

bool HostRole::has_pending_transition(const Streams& streams) const {
  return (record_.is_standby() && has_finished_activation(streams)) || may_end_mode_override(streams);
}

bool HostRole::may_end_mode_override(const Streams& streams) const {
  return record_.overrides_mode() && !record_.is_standby() && record_.takeover_id() == 0 &&
         std::ranges::all_of(streams, [](Stream* stream) {
           const StreamWriter& writer = stream->get_writer();
           return writer.is_joining() ||
                  (writer.is_recording() && writer.has_committed_range() && !writer.is_resync_pending());
         });
}

void HostRole::update_takeover(const pb::Assignment& assignment, const Streams& streams) {
  if (!is_takeover_pending(assignment.spec(), record_.takeover_id())) record_.clear_takeover_id();
  const uint64_t takeover_id = assignment.takeover_id();
  if (!is_takeover_pending(assignment.spec(), takeover_id) || takeover_id == record_.takeover_id()) return;
  // A host without streams has yet to find out which volumes it lacks.
  if (record_.takeover_id() == 0 && (streams.empty() || !find_takeover_refusal(streams).empty())) return;
  TIDEMARK_PROBE("splitter_takeover_started");
  spdlog::warn("takeover_started group={} takeover_id={:x}", record_.name(), takeover_id);
  record_.set_takeover_id(takeover_id);
  if (record_.is_standby()) end_standby(streams);
}

void HostRole::update_standby(const pb::Assignment& assignment, const Streams& streams) {
  const pb::GroupSpec& spec = assignment.spec();
  const std::optional<pb::Activation> activation = find_activation(assignment);
  follower_.apply_spec(spec, activation);
  const bool is_failing_back = spec.has_restore() && spec.restore().kind() == pb::Restore::KIND_FAILBACK;
  const bool is_demoted = spec.pairing().is_standby() && spec.serving_site() == pb::SERVING_SITE_SOURCE &&
                          record_.active_pair_epoch() != get_pair_epoch(spec);
  if (is_demoted && !record_.is_standby()) {
    spdlog::info("standby_started group={} pair_epoch={}", record_.name(), get_pair_epoch(spec));
    record_.set_is_standby(true);
  }
  if (!record_.is_standby()) {
    // An accepted takeover activates the direction too, and a host can join an active one.
    if (!spec.pairing().is_standby())
      record_.set_active_pair_epoch(std::max(record_.active_pair_epoch(), get_pair_epoch(spec)));
    return;
  }
  demote_volumes(spec, streams);
  if (activation && !streams.empty() && has_finished_activation(streams)) {
    TIDEMARK_PROBE("splitter_standby_activated");
    spdlog::info("standby_activated group={} pair_epoch={}", record_.name(), get_pair_epoch(spec));
    record_.set_active_pair_epoch(get_pair_epoch(spec));
    record_.set_overrides_mode(!activation->is_protected());
    if (!activation->is_protected()) follower_.report_activation();
    end_standby(streams);
  } else if (is_failing_back) {
    end_standby(streams);
  }
}

void HostRole::demote_volumes(const pb::GroupSpec& spec, const Streams& streams) {
  for (Stream* stream : streams) {
    for (StreamVolume* member : stream->get_writer().list_volumes()) {
      LocalVolume& volume = member->volume;
      pb::VolumeState& state = volume.get_state();
      if (state.group().is_standby() || state.has_standby()) continue;
      const bool is_saved = is_content_saved(state, spec);
      StandbyState& standby = *state.mutable_standby();
      standby.set_content(is_saved ? StandbyState::CONTENT_HANDED_OVER : StandbyState::CONTENT_UNSAVED);
      standby.set_group(record_.name());
      standby.set_applied_size_bytes(volume.get_size());
      // A failback restores a fenced host to its own stream, which may be a backup from before the handover.
      if (is_saved && !state.group().is_fenced() && !volume.is_open_elsewhere() &&
          has_replicated_volume(*stream, *member))
        handed_over_volume_ids_.insert(member->id);
    }
  }
}

bool HostRole::has_finished_activation(const Streams& streams) const {
  const auto has_finished = [this](const StreamVolume* member) { return follower_.has_finished_activation(*member); };
  return std::ranges::all_of(streams, [&](Stream* stream) {
    return !stream->has_missing_volume() && std::ranges::all_of(stream->get_writer().list_volumes(), has_finished);
  });
}

void HostRole::end_standby(const Streams& streams) {
  stop_followers();
  handed_over_volume_ids_.clear();
  record_.set_is_standby(false);
  for (Stream* stream : streams) {
    for (StreamVolume* member : stream->get_writer().list_volumes()) release_standby_volume(member->volume);
    if (!stream->is_blocked() && !stream->find_recording_error().empty()) stream->replace_epoch();
  }
}

void HostRole::release_standby_volume(LocalVolume& volume) {
  pb::VolumeState& state = volume.get_state();
  if (!state.has_standby()) return;
  const uint32_t activated_epoch = state.standby().activated_epoch();
  const bool is_current = (activated_epoch != 0 && activated_epoch == record_.active_pair_epoch()) ||
                          (record_.takeover_id() != 0 && state.standby().content() != StandbyState::CONTENT_COPY);
  state.clear_standby();
  volume.get_clients().begin_restore_generation(host_.runtime.generate_random());
  // The copies have replaced whatever a lost cache had, and no point preceded them.
  if (record_.takeover_id() == 0) clear_cache_loss(state);
  if (is_current) return;
  volume.get_trust().refuse_standby_copy();
  volume.log_refusal();
}

void HostRole::adopt_volume(LocalVolume& volume) {
  if (!record_.is_standby()) release_standby_volume(volume);
}

void HostRole::start_followers(const Streams& streams) {
  follower_.remove_volumes([](const StreamVolume& member) { return !member.is_member(); });
  if (!record_.is_standby() || is_overwriting_suspended_ || host_.is_stopping) return;
  for (Stream* stream : streams) {
    for (StreamVolume* member : stream->get_writer().list_volumes())
      follower_.add_volume(*stream, *member, handed_over_volume_ids_.erase(member->id) != 0);
  }
}

void HostRole::stop_followers() {
  follower_.remove_volumes([](const StreamVolume&) { return true; });
}

void HostRole::remove_volume(const StreamVolume& member) {
  handed_over_volume_ids_.erase(member.id);
  follower_.remove_volumes([&member](const StreamVolume& other) { return &other == &member; });
}

void HostRole::remove_stream(const Stream& stream) {
  follower_.remove_volumes(
      [&](const StreamVolume& member) { return member.writer.get_stream_id() == stream.get_id(); });
}

std::string HostRole::find_takeover_refusal(const Streams& streams) const {
  for (Stream* stream : streams) {
    // No point has a joining volume, so production does not depend on it.
    if (stream->get_writer().is_joining()) continue;
    if (stream->has_missing_volume()) return stream->find_recording_error();
    for (const StreamVolume* member : stream->get_writer().list_volumes()) {
      if (std::string refusal = find_volume_takeover_refusal(member->volume, record_); !refusal.empty()) return refusal;
    }
  }
  return "";
}

}  // namespace tidemark::splitter
