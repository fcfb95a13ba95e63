#include "coordinator/spec_merge.h"

#include <google/protobuf/util/message_differencer.h>

#include "protocol/group_spec.h"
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

uint64_t get_setting_revision(const pb::GroupSpec& spec, int field_number) {
  const auto& revisions = spec.history().setting_revisions();
  return field_number < revisions.size() ? revisions[field_number] : 0;
}

void merge_settings(pb::GroupSpec& spec, pb::GroupSettings lost, uint64_t common_revision) {
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  for (int index = 0; index < pb::GroupSettings::descriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = pb::GroupSettings::descriptor()->field(index);
    if (get_setting_revision(spec, field->number()) <= common_revision) fields.push_back(field);
  }
  pb::GroupSettings::GetReflection()->SwapFields(spec.mutable_settings(), &lost, fields);
}

const pb::VolumeSpec* find_volume(const pb::StreamSpec& stream, VolumeId volume_id) {
  const auto volume = std::ranges::find(stream.volumes(), volume_id, &pb::VolumeSpec::id);
  return volume == stream.volumes().end() ? nullptr : &*volume;
}

void merge_sizes(pb::StreamSpec& stream, const pb::StreamSpec& lost) {
  for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
    const pb::VolumeSpec* lost_volume = find_volume(lost, volume.id());
    if (lost_volume == nullptr) continue;
    for (const pb::VolumeSpec::Size& size : lost_volume->sizes()) {
      const pb::VolumeSpec::Size last = *volume.sizes().rbegin();
      if (size.bytes() <= last.bytes()) continue;
      *volume.add_sizes() = size;
      if (from_proto(size.after()) < from_proto(last.after()))
        *volume.mutable_sizes()->rbegin()->mutable_after() = last.after();
    }
  }
}

// A volume that `lost` lacks was removed, and trimming has passed its last point.
void merge_removals(pb::StreamSpec& stream, const pb::StreamSpec& lost) {
  erase_elements(*stream.mutable_volumes(),
                 [&](const pb::VolumeSpec& volume) { return find_volume(lost, volume.id()) == nullptr; });
  Gsn last_gsn;
  for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
    if (const pb::VolumeSpec& lost_volume = *find_volume(lost, volume.id());
        is_active(volume) && !is_active(lost_volume)) {
      *volume.mutable_removed_after() = lost_volume.removed_after();
      *volume.mutable_salvaged_until() = lost_volume.salvaged_until();
    }
    last_gsn = std::max(last_gsn, is_active(volume) ? kMaximumGsn : from_proto(volume.removed_after()));
  }
  if (!is_active(stream) || last_gsn == kMaximumGsn) return;
  *stream.mutable_retired_after() = to_proto(last_gsn);
  if (lost.has_retired_after_time_us() && from_proto(lost.retired_after()) == last_gsn)
    stream.set_retired_after_time_us(lost.retired_after_time_us());
}

void merge_stream_progress(pb::StreamSpec& stream, const pb::StreamSpec& lost, bool is_same_generation) {
  if (stream.is_joining() && !lost.is_joining()) {
    stream.set_is_joining(false);
    *stream.mutable_required_after() = lost.required_after();
    if (lost.has_required_after_time_us()) stream.set_required_after_time_us(lost.required_after_time_us());
  }
  stream.set_is_excluded(lost.is_excluded() || (is_same_generation && stream.is_excluded()));
  stream.set_restore_generation(lost.restore_generation());
  stream.set_completed_rollback_id(lost.completed_rollback_id());
}

// The hosts follow `lost`, so they have not written to a joining stream that it lacks.
void follow_lost_streams(pb::GroupSpec& spec, const pb::GroupSpec& lost, uint64_t common_revision) {
  erase_elements(*spec.mutable_streams(), [&](const pb::StreamSpec& stream) {
    return find_stream(lost, stream.id()) == nullptr &&
           (stream.added_revision() <= common_revision || stream.is_joining());
  });
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    const pb::StreamSpec* lost_stream = find_stream(lost, stream.id());
    if (lost_stream == nullptr) continue;
    merge_removals(stream, *lost_stream);
    merge_stream_progress(stream, *lost_stream, get_service_rank(spec) == get_service_rank(lost));
  }
}

bool has_active_volume(const pb::GroupSpec& spec, const std::string& name) {
  return std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& stream) {
    return std::ranges::any_of(
        stream.volumes(), [&](const pb::VolumeSpec& volume) { return is_active(volume) && volume.name() == name; });
  });
}

// Returns a revision by which `spec` had the stream. One without added_revision precedes every recorded writer.
uint64_t get_latest_added_revision(const pb::GroupSpec& spec, const pb::StreamSpec& stream) {
  if (stream.added_revision() != 0) return stream.added_revision();
  return spec.history().writers_size() > 1 ? spec.history().writers(0).revision() : spec.revision();
}

// Unless `follows_lost`, the group has points since the loss, which the stream does not cover.
void add_lost_stream(pb::GroupSpec& spec, pb::StreamSpec stream, bool follows_lost) {
  erase_elements(*stream.mutable_volumes(), [&](const pb::VolumeSpec& volume) {
    return is_active(volume) ? has_active_volume(spec, volume.name()) : !follows_lost;
  });
  if (stream.volumes().empty()) return;
  stream.set_is_recovered(true);
  if (!follows_lost) {
    stream.set_is_joining(true);
    stream.set_is_excluded(spec.serving_site() != pb::SERVING_SITE_SOURCE);
    stream.clear_export_generation();
  }
  *spec.add_streams() = std::move(stream);
}

void adopt_workflow(pb::GroupSpec& spec, const pb::GroupSpec& lost) {
  spec.set_is_quiesced(false);
  spec.clear_restore();
  if (lost.restore().kind() == pb::Restore::KIND_ROLLBACK && lost.restore().phase() == pb::Restore::PHASE_OVERWRITE)
    *spec.mutable_restore() = lost.restore();
}

void adopt_generation(pb::GroupSpec& spec, const pb::GroupSpec& lost) {
  spec.set_generation(lost.generation());
  spec.set_serving_site(lost.serving_site() == pb::SERVING_SITE_SOURCE ? pb::SERVING_SITE_SOURCE
                                                                       : pb::SERVING_SITE_NONE);
  spec.mutable_history()->set_served_generation(get_served_generation(lost));
  // The disks can be as old as etcd, and then lack writes that the exports' clients have cached.
  for (pb::StreamSpec& stream : *spec.mutable_streams()) stream.clear_export_generation();
}

// A further lost specification may descend from `lost`. It must replace what was adopted from `lost`, and not the
// changes since the loss, which therefore get the revision of the merge.
void merge_change_revisions(SpecMerge& merge, const pb::GroupSpec& lost, uint64_t common_revision) {
  const uint64_t merge_revision = merge.spec.revision() + 1;
  pb::SpecHistory& history = *merge.spec.mutable_history();
  auto& revisions = *history.mutable_setting_revisions();
  revisions.Resize(std::max(revisions.size(), lost.history().setting_revisions_size()), 0);
  for (int number = 0; number < revisions.size(); ++number)
    revisions[number] = revisions[number] > common_revision ? merge_revision : get_setting_revision(lost, number);
  if (merge.origin == ServiceOrigin::kLost) {
    history.set_generation_revision(lost.history().generation_revision());
  } else if (history.generation_revision() > common_revision) {
    history.set_generation_revision(merge_revision);
  }
  for (pb::StreamSpec& stream : *merge.spec.mutable_streams()) {
    if (find_stream(lost, stream.id()) == nullptr && stream.added_revision() > common_revision)
      stream.set_added_revision(merge_revision);
  }
}

}  // namespace

bool has_failed_over_since_loss(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  return own.serving_site() != pb::SERVING_SITE_SOURCE &&
         own.history().generation_revision() > find_common_revision(own, lost);
}

SpecMerge merge_specs(const pb::GroupSpec& own, const pb::GroupSpec& lost) {
  const uint64_t common_revision = find_common_revision(own, lost);
  const bool follows_lost = !has_failed_over_since_loss(own, lost) && get_service_rank(own) <= get_service_rank(lost);
  SpecMerge merge{own, choose_origin(own, lost)};
  pb::GroupSpec& spec = merge.spec;
  merge_settings(spec, lost.settings(), common_revision);
  if (follows_lost) follow_lost_streams(spec, lost, common_revision);
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (const pb::StreamSpec* lost_stream = find_stream(lost, stream.id())) merge_sizes(stream, *lost_stream);
  }
  for (const pb::StreamSpec& stream : lost.streams()) {
    // One that both once had was removed since, and its copies are deleted. The revision of one that an earlier
    // merge has recovered is from another branch, and proves nothing.
    const bool was_shared = !stream.is_recovered() && get_latest_added_revision(lost, stream) <= common_revision;
    if (find_stream(spec, stream.id()) == nullptr && !was_shared) add_lost_stream(spec, stream, follows_lost);
  }
  if (merge.origin == ServiceOrigin::kOwnInLostGeneration) spec.set_generation(lost.generation());
  if (merge.origin == ServiceOrigin::kLostWorkflow || merge.origin == ServiceOrigin::kLost) adopt_workflow(spec, lost);
  if (merge.origin == ServiceOrigin::kLost) adopt_generation(spec, lost);
  merge_spec_versions(spec, lost);
  merge_change_revisions(merge, lost, common_revision);
  return merge;
}

}  // namespace tidemark::coordinator
