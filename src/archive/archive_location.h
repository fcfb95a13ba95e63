// The archives from which a group reads: its own, and those that it has imported or detached.
#pragma once

#include "archive/archive_pool.h"
#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark::archive {

// Newest first.
std::vector<pb::ArchiveLocation> list_locations(const pb::GroupSpec& spec);

// Returns the one that the group writes to.
inline std::optional<pb::ArchiveLocation> find_own_location(const pb::GroupSpec& spec) {
  if (spec.settings().archive().url().empty()) return std::nullopt;
  return list_locations(spec).front();
}

// Converts between a stream's identifier in the group `group_id` and that in `location`. An imported group has
// identifiers of its own, because its site may still have files or tombstones of the original.
inline StreamId convert_stream_id(StreamId stream_id, uint64_t group_id, const pb::ArchiveLocation& location) {
  return stream_id ^ group_id ^ location.group_id();
}

// Locks every object of the group of `location`.
Task<Status> lock_location(ArchivePool& pool, pb::ArchiveLocation location, WallTime lock_end_time);

// Returns the archive with its keys, for reading.
Task<Result<Archive>> open_location(ArchivePool& pool, pb::ArchiveLocation location);

}  // namespace tidemark::archive
