// What the copies and the coordinator derive from a pb::ImageRecord.
#pragma once

#include <algorithm>
#include <functional>
#include <string>

#include "control/site.pb.h"
#include "protocol/group_spec.h"

namespace tidemark {

// The id of a test image over a salvage image is "SALVAGE_ID-SUFFIX".
inline constexpr char kSalvageIdSeparator = '-';

// Returns the id of the salvage image under a test image, or an empty string.
inline std::string get_underlying_salvage_id(const std::string& image_id) {
  const size_t separator = image_id.find(kSalvageIdSeparator);
  return separator == std::string::npos ? "" : image_id.substr(0, separator);
}

// Returns the GSN of the stream's image under the writes of its child streams.
inline Gsn get_image_gsn(const pb::ImageRecord& image, StreamId stream_id) {
  return image.has_cut() ? get_stream_gsn(image.cut(), stream_id) : from_proto(image.point().gsn());
}

// Removes the streams that have lost their part of a complete salvage image, because the others may hold the only copy
// of their data. Returns false, and changes nothing, if the image must be revoked instead.
inline bool try_remove_lost_streams(pb::ImageRecord& image, const std::function<bool(StreamId)>& is_lost) {
  if (!image.salvage().is_complete() || std::ranges::all_of(image.stream_ids(), is_lost)) return false;
  auto& stream_ids = *image.mutable_stream_ids();
  stream_ids.erase(std::remove_if(stream_ids.begin(), stream_ids.end(), is_lost), stream_ids.end());
  return true;
}

// Returns the kind and the message of the event for `image`, which has been revoked or has lost some of its streams.
inline std::pair<std::string, std::string> describe_image_loss(const pb::ImageRecord& image, const std::string& cause) {
  if (image.is_revoked()) return {"image_revoked", "image=" + image.id() + " was revoked because " + cause};
  return {"salvage_volumes_lost", "salvage=" + image.id() + " has lost some of its volumes because " + cause};
}

// Returns the point whose volumes and sizes the image has.
inline Gsn get_image_size_point(const pb::ImageRecord& image) {
  return from_proto(image.has_size_point() ? image.size_point() : image.point().gsn());
}

// Returns nullopt if `image` lacks the volume. The point of a salvage image can follow the volume's last offered point.
inline std::optional<uint64_t> get_volume_size(const pb::VolumeSpec& volume, const pb::ImageRecord& image) {
  if (std::ranges::count(image.omitted_volume_ids(), volume.id()) > 0) return std::nullopt;
  const Gsn point = get_image_size_point(image);
  if (!image.has_cut() || image.cut().is_archived() || point > from_proto(volume.salvaged_until()))
    return get_volume_size(volume, point);
  pb::VolumeSpec before_removal = volume;
  before_removal.clear_removed_after();
  return get_volume_size(before_removal, point);
}

}  // namespace tidemark
