#include "coordinator/pairing/follow_targets.h"

#include "coordinator/pairing/unsaved_content.h"
#include "coordinator/points/pins.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

const PinId kAppliedPin{pb::PIN_OWNER_PAIRING, "applied"};
const PinId kTargetPin{pb::PIN_OWNER_PAIRING, "target"};

std::optional<Gsn> find_target(const pb::Retention& retention, StreamId stream_id) {
  const auto& targets = get_follow_targets(retention).overrides();
  return targets.contains(stream_id) ? std::optional(from_proto(targets.at(stream_id))) : std::nullopt;
}

// Drops the overrides of the streams that are no longer followed.
void update_pin(GroupDraft& draft, const PinId& id, const std::map<StreamId, Gsn>& gsns) {
  const Pin* previous = find_pin(*draft.retention, id);
  const auto& previous_gsns = (previous != nullptr ? previous->cut() : pb::Cut::default_instance()).overrides();
  Pin pin = make_pin(id, {});
  auto& overrides = *pin.mutable_cut()->mutable_overrides();
  bool has_changed = false;
  for (const pb::StreamSpec* stream : list_followed_streams(*draft.spec)) {
    const bool was_pinned = previous_gsns.contains(stream->id());
    if (was_pinned) overrides[stream->id()] = previous_gsns.at(stream->id());
    const auto gsn = gsns.find(stream->id());
    if (gsn == gsns.end() || (was_pinned && from_proto(overrides[stream->id()]) == gsn->second)) continue;
    overrides[stream->id()] = to_proto(gsn->second);
    has_changed = true;
  }
  if (has_changed || overrides.size() != previous_gsns.size()) set_pin(draft.retention.edit_value(), std::move(pin));
}

// Whether the stream's image at `target` is at least as new as that at `gsn`.
bool includes_image(const pb::StreamSummary& summary, Gsn target, Gsn gsn) {
  return target >= std::min(gsn, from_proto(summary.last_write().gsn()));
}

bool has_applied_gsn(const pb::StreamSpec& stream, const StandbyProgress& progress, Gsn gsn) {
  return std::ranges::all_of(stream.volumes(), [&](const pb::VolumeSpec& volume) {
    return !is_active(volume) || progress.find_applied_gsn(volume) == gsn;
  });
}

}  // namespace

StandbyProgress::StandbyProgress(const pb::ExchangePairState::Reply& reply, uint64_t follow_id)
    : follow_id_(follow_id) {
  for (const StandbyVolume& volume : reply.volumes()) reports_[volume.name()] = &volume;
}

const StandbyVolume* StandbyProgress::find_report(const pb::VolumeSpec& volume) const {
  const auto report = reports_.find(volume.name());
  return report == reports_.end() ? nullptr : report->second;
}

std::optional<Gsn> StandbyProgress::find_applied_gsn(const pb::VolumeSpec& volume) const {
  const StandbyVolume* report = find_report(volume);
  if (report == nullptr || report->follow_id() != follow_id_ || report->paired_volume_id() != volume.id() ||
      !report->has_applied_gsn())
    return std::nullopt;
  return from_proto(report->applied_gsn());
}

std::vector<const pb::StreamSpec*> list_followed_streams(const pb::GroupSpec& spec) {
  std::vector<const pb::StreamSpec*> streams;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_required_at(stream, kMaximumGsn)) streams.push_back(&stream);
  }
  return streams;
}

bool advance_follow_targets(GroupDraft& draft, const OfferedPoints& points, const StandbyProgress& progress,
                            const pb::Cut& cut) {
  std::map<StreamId, Gsn> applied_gsns;
  std::map<StreamId, Gsn> new_targets;
  const std::vector<StreamId> cut_stream_ids = points.list_streams_at(from_proto(cut.point()));
  for (const pb::StreamSpec* stream : list_followed_streams(*draft.spec)) {
    if (has_newer_standby_host(*draft.state, *stream)) continue;
    const StreamId stream_id = stream->id();
    const std::optional<Gsn> target = find_target(*draft.retention, stream_id);
    if (target && !has_applied_gsn(*stream, progress, *target)) continue;
    if (target) applied_gsns[stream_id] = *target;
    if (target && draft.state->pair().handover_gsns().contains(stream_id))
      draft.state.edit_value().mutable_pair()->mutable_handover_gsns()->erase(stream_id);
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    const Gsn gsn = get_stream_gsn(cut, stream_id);
    const bool is_in_cut = cut.overrides().contains(stream_id) || std::ranges::count(cut_stream_ids, stream_id) > 0;
    if (is_in_cut && summary != nullptr && !needs_archive(*summary, gsn) &&
        is_gsn_readable(*draft.retention, stream_id, gsn) && !(target && includes_image(*summary, *target, gsn)))
      new_targets[stream_id] = gsn;
  }
  update_pin(draft, kAppliedPin, applied_gsns);
  update_pin(draft, kTargetPin, new_targets);
  return !new_targets.empty();
}

bool has_applied_cut(const GroupSnapshot& group, const StandbyProgress& progress, const pb::Cut& cut) {
  return !is_follow_base_lost(group) &&
         std::ranges::all_of(list_followed_streams(group.spec), [&](const pb::StreamSpec* stream) {
           const std::optional<Gsn> target = find_target(group.retention, stream->id());
           const pb::StreamSummary* summary = group.points.find_summary(stream->id());
           const Gsn gsn = get_stream_gsn(cut, stream->id());
           return target && summary != nullptr && from_proto(summary->highest_gsn()) >= gsn &&
                  includes_image(*summary, *target, gsn) && has_applied_gsn(*stream, progress, *target);
         });
}

bool is_follow_base_lost(const GroupSnapshot& group) {
  for (const PinId& id : {kAppliedPin, kTargetPin}) {
    const Pin* pin = find_pin(group.retention, id);
    if (pin == nullptr) continue;
    if (pin->is_lost() || !pin->excluded_hosts().empty()) return true;
    for (const auto& [stream_id, gsn] : pin->cut().overrides()) {
      const pb::StreamSummary* summary = group.points.find_summary(stream_id);
      if (summary != nullptr && is_withdrawn(*summary, from_proto(gsn))) return true;
    }
  }
  return false;
}

void restart_following(GroupDraft& draft, uint64_t follow_id,
                       const google::protobuf::Map<uint64_t, pb::Gsn>& handover_gsns) {
  stop_following(draft);
  pb::PairState& pair = *draft.state.edit_value().mutable_pair();
  pair.set_follow_id(follow_id);
  std::map<StreamId, Gsn> applied_gsns;
  for (const auto& [stream_id, gsn] : handover_gsns) {
    if (!is_gsn_readable(*draft.retention, stream_id, from_proto(gsn))) continue;
    (*pair.mutable_handover_gsns())[stream_id] = gsn;
    applied_gsns[stream_id] = from_proto(gsn);
  }
  update_pin(draft, kAppliedPin, applied_gsns);
}

void stop_following(GroupDraft& draft) {
  for (const PinId& id : {kAppliedPin, kTargetPin}) remove_pin(draft.retention.edit_value(), id);
  pb::PairState& pair = *draft.state.edit_value().mutable_pair();
  pair.clear_follow_id();
  pair.clear_handover_gsns();
}

const pb::Cut& get_follow_targets(const pb::Retention& retention) {
  const Pin* pin = find_pin(retention, kTargetPin);
  return pin == nullptr ? pb::Cut::default_instance() : pin->cut();
}

pb::FollowOrder build_follow_order(const GroupSnapshot& group) {
  const pb::PairState& pair = group.state.pair();
  const uint32_t epoch = get_pair_epoch(group.spec);
  pb::FollowOrder order;
  order.set_epoch(group.spec.pairing().is_standby() ? epoch - 1 : epoch + 1);
  order.set_follow_id(pair.follow_id());
  const Pin* applied = find_pin(group.retention, kAppliedPin);
  for (const pb::StreamSpec* stream : list_followed_streams(group.spec)) {
    const std::optional<Gsn> target = find_target(group.retention, stream->id());
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      if (!target || !is_active(volume)) continue;
      pb::PairedVolume& entry = *order.add_volumes();
      entry.set_name(volume.name());
      entry.set_stream_id(stream->id());
      entry.set_volume_id(volume.id());
      entry.set_size_bytes(*get_volume_size(volume));
      *entry.mutable_gsn() = to_proto(*target);
      if (pair.handover_gsns().contains(stream->id()))
        *entry.mutable_handover_gsn() = pair.handover_gsns().at(stream->id());
      // The pin has a handover GSN before any target.
      entry.set_is_first_target(entry.has_handover_gsn() || applied == nullptr ||
                                !applied->cut().overrides().contains(stream->id()));
    }
  }
  return order;
}

}  // namespace tidemark::coordinator
