#include "coordinator/archiving/defined_volumes.h"

#include "coordinator/archiving/group_definition.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

// What the layouts record about one volume.
struct DefinedVolume {
  StreamId stream_id = 0;
  std::string host;
  pb::VolumeSpec spec;
  Gsn last_gsn;
};

std::map<VolumeId, DefinedVolume> list_defined_volumes(const pb::ArchivedGroup& definition) {
  std::map<VolumeId, DefinedVolume> volumes;
  for (const pb::ArchivedGroup::Layout& layout : definition.layouts()) {
    for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) {
      DefinedVolume& defined = volumes[volume.id()];
      defined.stream_id = volume.stream_id();
      defined.host = volume.host();
      defined.spec.set_id(volume.id());
      defined.spec.set_name(volume.name());
      defined.last_gsn = from_proto(layout.last_gsn());
      if (get_volume_size(defined.spec) == volume.size_bytes()) continue;
      pb::VolumeSpec::Size& size = *defined.spec.add_sizes();
      *size.mutable_after() = layout.after_gsn();
      size.set_bytes(volume.size_bytes());
    }
  }
  return volumes;
}

void merge_defined_sizes(const DefinedVolume& defined, pb::VolumeSpec& volume) {
  // The points of a former archive precede the layouts.
  const pb::VolumeSpec::Size& first = defined.spec.sizes(0);
  auto sizes = volume.sizes();
  erase_elements(sizes, [&](const pb::VolumeSpec::Size& size) {
    return from_proto(size.after()) >= from_proto(first.after()) || size.bytes() > first.bytes();
  });
  for (const pb::VolumeSpec::Size& size : defined.spec.sizes()) {
    if (sizes.empty() || size.bytes() != sizes.rbegin()->bytes()) *sizes.Add() = size;
  }
  for (const pb::VolumeSpec::Size& size : volume.sizes()) {
    if (from_proto(size.after()) >= defined.last_gsn && size.bytes() != sizes.rbegin()->bytes()) *sizes.Add() = size;
  }
  *volume.mutable_sizes() = std::move(sizes);
}

// A volume that was removed and added again has another identifier.
void remove_replaced_volumes(const std::map<VolumeId, DefinedVolume>& volumes, const pb::VolumeSpec& successor,
                             pb::GroupSpec& spec) {
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
      if (!is_active(volume) || volume.name() != successor.name()) continue;
      const auto defined = volumes.find(volume.id());
      *volume.mutable_removed_after() =
          defined == volumes.end() ? successor.sizes(0).after() : to_proto(defined->second.last_gsn);
    }
  }
}

void retire_stream_without_volumes(pb::StreamSpec& stream) {
  Gsn last_gsn;
  for (const pb::VolumeSpec& volume : stream.volumes()) {
    if (is_active(volume)) return;
    last_gsn = std::max(last_gsn, from_proto(volume.removed_after()));
  }
  if (is_active(stream)) *stream.mutable_retired_after() = to_proto(last_gsn);
}

}  // namespace

pb::GroupSpec build_spec_with_layouts(const pb::ArchivedGroup& definition) {
  pb::GroupSpec spec = definition.spec();
  auto& streams = *spec.mutable_streams();
  const std::map<VolumeId, DefinedVolume> volumes = list_defined_volumes(definition);
  for (const auto& [volume_id, defined] : volumes) {
    auto stream = std::ranges::find(streams, defined.stream_id, &pb::StreamSpec::id);
    if (stream == streams.end() || stream->is_joining()) {
      if (stream == streams.end()) streams.Add()->set_id(defined.stream_id);
      stream = std::ranges::find(streams, defined.stream_id, &pb::StreamSpec::id);
      stream->set_host(defined.host);
      stream->clear_is_joining();
      *stream->mutable_required_after() = defined.spec.sizes(0).after();
    }
    const auto volume = std::ranges::find(*stream->mutable_volumes(), volume_id, &pb::VolumeSpec::id);
    if (volume != stream->mutable_volumes()->end()) {
      merge_defined_sizes(defined, *volume);
      continue;
    }
    pb::VolumeSpec added = defined.spec;
    if (defined.last_gsn < get_last_defined_gsn(definition)) {
      *added.mutable_removed_after() = to_proto(defined.last_gsn);
    } else {
      remove_replaced_volumes(volumes, added, spec);
    }
    *stream->add_volumes() = std::move(added);
  }
  for (pb::StreamSpec& stream : streams) retire_stream_without_volumes(stream);
  return spec;
}

bool add_earlier_sizes(const pb::ArchivedGroup& definition, pb::GroupSpec& spec) {
  const std::map<VolumeId, DefinedVolume> volumes = list_defined_volumes(definition);
  bool has_added = false;
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
      const auto defined = volumes.find(volume.id());
      if (defined == volumes.end() || defined->second.stream_id != stream.id()) continue;
      auto sizes = defined->second.spec.sizes();
      erase_elements(sizes, [&](const pb::VolumeSpec::Size& size) {
        return from_proto(size.after()) >= from_proto(volume.sizes(0).after()) ||
               size.bytes() >= volume.sizes(0).bytes();
      });
      if (sizes.empty()) continue;
      sizes.MergeFrom(volume.sizes());
      *volume.mutable_sizes() = std::move(sizes);
      has_added = true;
    }
  }
  return has_added;
}

}  // namespace tidemark::coordinator
