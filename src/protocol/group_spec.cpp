#include "protocol/group_spec.h"

#include <algorithm>

namespace tidemark {

bool is_required_at(const pb::StreamSpec& stream, Gsn point) {
  return !stream.is_joining() && point > from_proto(stream.required_after()) &&
         (is_active(stream) || point <= from_proto(stream.retired_after()));
}

std::optional<uint64_t> get_volume_size(const pb::VolumeSpec& volume, Gsn point) {
  if (!is_active(volume) && point > from_proto(volume.removed_after())) return std::nullopt;
  std::optional<uint64_t> size_bytes;
  for (const pb::VolumeSpec::Size& size : volume.sizes()) {
    if (!size_bytes || point > from_proto(size.after())) size_bytes = size.bytes();
  }
  return size_bytes;
}

const pb::StreamSpec* find_stream(const pb::GroupSpec& spec, StreamId stream_id) {
  const auto stream = std::ranges::find(spec.streams(), stream_id, &pb::StreamSpec::id);
  return stream == spec.streams().end() ? nullptr : &*stream;
}

std::set<std::string> list_active_hosts(const pb::GroupSpec& spec) {
  std::set<std::string> hosts;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream)) hosts.insert(stream.host());
  }
  return hosts;
}

google::protobuf::RepeatedField<StreamId> list_foreign_stream_ids(const pb::GroupSpec& spec, const std::string& host) {
  google::protobuf::RepeatedField<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && stream.host() != host) stream_ids.Add(stream.id());
  }
  return stream_ids;
}

const std::string& get_member_standby(const pb::StreamSpec& stream, const std::string& member) {
  const auto entry = std::ranges::find(stream.standby_overrides(), member, &pb::StreamSpec::StandbyOverride::member);
  return entry == stream.standby_overrides().end() ? stream.standby() : entry->standby();
}

}  // namespace tidemark
