#include "coordinator/spec_selection.h"

#include <google/protobuf/util/message_differencer.h>

#include "protocol/group_lock.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "protocol/repeated_field.h"
#include "protocol/spec_history.h"

namespace tidemark::coordinator {
namespace {

// A generation is fenced before either site serves it.
std::pair<uint32_t, bool> get_service_rank(const pb::GroupSpec& spec) {
  return {spec.generation(), spec.serving_site() != pb::SERVING_SITE_NONE};
}

ServiceOrigin choose_origin(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  if (has_failed_over_since_loss(own, lost))
    return own.generation() > lost.generation() ? ServiceOrigin::kOwn : ServiceOrigin::kOwnInLostGeneration;
  if (get_service_rank(own) > get_service_rank(lost)) return ServiceOrigin::kOwn;
  if (own.generation() != lost.generation() || own.serving_site() != lost.serving_site()) return ServiceOrigin::kLost;
  const bool has_same_workflow = own.is_quiesced() == lost.is_quiesced() &&
                                 google::protobuf::util::MessageDifferencer::Equals(own.restore(), lost.restore());
  return has_same_workflow ? ServiceOrigin::kOwn : ServiceOrigin::kLostWorkflow;
}

void append_larger_sizes(pb::VolumeSpec& volume, const pb::VolumeSpec& lost) {
  for (const pb::VolumeSpec::Size& size : lost.sizes()) {
    const pb::VolumeSpec::Size last = *volume.sizes().rbegin();
    if (size.bytes() <= last.bytes()) continue;
    pb::VolumeSpec::Size& appended = *volume.add_sizes() = size;
    if (from_proto(size.after()) < from_proto(last.after())) *appended.mutable_after() = last.after();
  }
}

// Gives `stream` the volumes and sizes of `own` that it has dropped, because their points had expired.
void keep_definitions(pb::StreamSpec& stream, const pb::StreamSpec& own, const pb::Gsn& dropped_through) {
  Gsn last_gsn;
  for (pb::VolumeSpec own_volume : own.volumes()) {
    const auto volume = std::ranges::find(*stream.mutable_volumes(), own_volume.id(), &pb::VolumeSpec::id);
    if (volume != stream.mutable_volumes()->end()) {
      append_larger_sizes(own_volume, *volume);
      *volume->mutable_sizes() = own_volume.sizes();
      last_gsn = kMaximumGsn;
      continue;
    }
    if (is_active(own_volume)) *own_volume.mutable_removed_after() = dropped_through;
    last_gsn = std::max(last_gsn, from_proto(own_volume.removed_after()));
    *stream.add_volumes() = std::move(own_volume);
  }
  if (is_active(stream) && last_gsn != kMaximumGsn) *stream.mutable_retired_after() = to_proto(last_gsn);
}

pb::GroupSpec select_lost_spec(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  pb::GroupSpec spec = lost;
  for (const pb::StreamSpec& own_stream : own.streams()) {
    // The hosts follow `lost`, so they have not written to a joining stream that it lacks.
    if (find_stream(lost, own_stream.id()) == nullptr && !own_stream.is_joining())
      (*spec.add_streams() = own_stream).clear_volumes();
  }
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    const pb::StreamSpec* own_stream = find_stream(own, stream.id());
    if (own_stream == nullptr) continue;
    *stream.mutable_appliances() = own_stream->appliances();
    stream.set_standby(own_stream->standby());
    *stream.mutable_standby_overrides() = own_stream->standby_overrides();
    keep_definitions(stream, *own_stream, lost.history().dropped_through());
  }
  return spec;
}

bool has_active_volume(const pb::GroupSpec& spec, const std::string& name) {
  return std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& stream) {
    return std::ranges::any_of(
        stream.volumes(), [&](const pb::VolumeSpec& volume) { return is_active(volume) && volume.name() == name; });
  });
}

// The stream does not cover the points since the loss, so it joins again.
void add_production_stream(pb::GroupSpec& spec, pb::StreamSpec stream) {
  erase_elements(*stream.mutable_volumes(), [&](const pb::VolumeSpec& volume) {
    return !is_active(volume) || has_active_volume(spec, volume.name());
  });
  if (stream.volumes().empty()) return;
  stream.set_is_joining(true);
  stream.set_is_excluded(spec.serving_site() != pb::SERVING_SITE_SOURCE);
  stream.clear_export_generation();
  *spec.add_streams() = std::move(stream);
}

pb::GroupSpec select_own_spec(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  pb::GroupSpec spec = own;
  // Otherwise the source site would repeat its last takeover.
  for (const uint64_t takeover_id : lost.earlier_takeover_ids()) resolve_takeover(spec, takeover_id);
  resolve_takeover(spec, lost.resolved_takeover_id());
  for (const pb::StreamSpec& lost_stream : lost.streams()) {
    const auto stream = std::ranges::find(*spec.mutable_streams(), lost_stream.id(), &pb::StreamSpec::id);
    if (stream == spec.mutable_streams()->end()) {
      add_production_stream(spec, lost_stream);
      continue;
    }
    for (pb::VolumeSpec& volume : *stream->mutable_volumes()) {
      const auto lost_volume = std::ranges::find(lost_stream.volumes(), volume.id(), &pb::VolumeSpec::id);
      if (lost_volume != lost_stream.volumes().end()) append_larger_sizes(volume, *lost_volume);
    }
  }
  return spec;
}

void adopt_workflow(pb::GroupSpec& spec, const pb::GroupSpec& lost) {
  spec.set_is_quiesced(false);
  spec.clear_restore();
  if (lost.restore().kind() == pb::Restore::KIND_ROLLBACK && lost.restore().phase() == pb::Restore::PHASE_OVERWRITE)
    *spec.mutable_restore() = lost.restore();
}

}  // namespace

void fence_lost_failover(pb::GroupSpec& spec) {
  spec.mutable_history()->set_served_generation(get_served_generation(spec));
  if (spec.serving_site() == pb::SERVING_SITE_RECOVERY) spec.set_serving_site(pb::SERVING_SITE_NONE);
  // The disks lack writes that the exports' clients have cached.
  for (pb::StreamSpec& stream : *spec.mutable_streams()) stream.clear_export_generation();
}

bool has_failed_over_since_loss(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  return own.serving_site() != pb::SERVING_SITE_SOURCE &&
         own.history().generation_revision() > find_common_revision(own, lost);
}

SpecSelection select_spec(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  const ServiceOrigin origin = choose_origin(own, lost);
  const bool is_served_by_source =
      own.serving_site() == pb::SERVING_SITE_SOURCE && get_service_rank(own) == get_service_rank(lost);
  const bool selects_lost = origin == ServiceOrigin::kLost || is_served_by_source;
  pb::GroupSpec spec = selects_lost ? select_lost_spec(own, lost) : select_own_spec(own, lost);
  if (own.settings().has_lock() || lost.settings().has_lock())
    merge_locks(*spec.mutable_settings(), (selects_lost ? own : lost).settings());
  merge_spec_versions(spec, selects_lost ? own : lost);
  if (origin == ServiceOrigin::kOwnInLostGeneration) spec.set_generation(lost.generation());
  if (origin == ServiceOrigin::kLostWorkflow || origin == ServiceOrigin::kLost) adopt_workflow(spec, lost);
  if (origin == ServiceOrigin::kLost) fence_lost_failover(spec);
  return {std::move(spec), origin};
}

}  // namespace tidemark::coordinator
