// The NBD URIs of test images and failed-over volumes. Each volume is served by the primary copy of its stream.
#pragma once

#include <vector>

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// These return the `volumes` field of a result.
Json describe_image_volumes(const StoredGroup& group, const pb::ImageRecord& image);
Json describe_served_volumes(const StoredGroup& group);

// Returns the active streams that are not excluded: those that a failed-over group serves.
std::vector<StreamId> list_served_streams(const pb::GroupSpec& spec);

// Returns the names of the current volumes of the active streams that are not in `stream_ids`.
std::vector<std::string> list_volumes_outside(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids);

// Waits until each stream has a primary that is up, so that its URIs work. Returns false after `timeout`.
Task<bool> wait_for_primaries(JournaledGroup& group, std::vector<StreamId> stream_ids, Duration timeout);

}  // namespace tidemark::coordinator
