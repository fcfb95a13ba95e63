// Queries on a group's specification.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark {

// How long the source site keeps the hosts' writes stopped without contact; see source/write_stop.h.
inline constexpr Duration kWriteStopTimeout = 10s;

// Whether a writer still extends the stream.
inline bool is_active(const pb::StreamSpec& stream) { return !stream.has_retired_after(); }
inline bool is_active(const pb::VolumeSpec& volume) { return !volume.has_removed_after(); }

// Whether the image at `point` includes the stream.
bool is_required_at(const pb::StreamSpec& stream, Gsn point);

// Returns nullopt if the volume was removed before `point`.
std::optional<uint64_t> get_volume_size(const pb::VolumeSpec& volume, Gsn point = kMaximumGsn);

// `volume_ids` is a pb::Restore's.
bool is_volume_restored(const auto& volume_ids, VolumeId volume_id) {
  return volume_ids.empty() || std::ranges::count(volume_ids, volume_id) > 0;
}

// Returns nullptr if the group has no such stream.
const pb::StreamSpec* find_stream(const pb::GroupSpec& spec, StreamId stream_id);

// Returns the hosts of the active streams.
std::set<std::string> list_active_hosts(const pb::GroupSpec& spec);

// Returns the active streams of the other hosts.
google::protobuf::RepeatedField<StreamId> list_foreign_stream_ids(const pb::GroupSpec& spec, const std::string& host);

// Returns the appliance that takes the new batches of `stream` while `member` is out, or an empty string.
const std::string& get_member_standby(const pb::StreamSpec& stream, const std::string& member);

}  // namespace tidemark
