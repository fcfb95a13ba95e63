// The archives from which a group reads: its own, and those that it has imported, detached or forked from.
#pragma once

#include "archive/archive.pb.h"
#include "archive/archive_pool.h"
#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark::archive {

// These return the identifier that names a group's directory.
// `location` is a pb::ArchivedPoint or a pb::ArchiveLocation.
uint64_t get_directory_id(const auto& location) {
  return location.directory_id() == 0 ? location.group_id() : location.directory_id();
}
inline uint64_t get_directory_id(const pb::ArchivedGroup& definition) {
  return definition.has_fork() ? definition.fork().directory_id() : definition.id();
}

// The arguments are of type pb::ArchivedPoint or pb::ArchiveLocation.
bool is_same_location(const auto& left, const auto& right) {
  return left.url() == right.url() && left.group_id() == right.group_id() &&
         left.directory_id() == right.directory_id();
}

// Returns the location to which the group writes. Its URL is empty if there is none.
pb::ArchiveLocation get_own_location(const pb::GroupSpec& spec);
// Newest first.
std::vector<pb::ArchiveLocation> list_locations(const pb::GroupSpec& spec);

// Returns the one that the group writes to.
inline std::optional<pb::ArchiveLocation> find_own_location(const pb::GroupSpec& spec) {
  if (spec.settings().archive().url().empty()) return std::nullopt;
  return get_own_location(spec);
}

// These two convert between a stream's identifier in the group `group_id` and that in `location`, or return 0. An
// imported group has identifiers of its own, because its site may still have files or tombstones of the original.
StreamId get_archived_stream_id(StreamId own_id, uint64_t group_id, const pb::ArchiveLocation& location);
StreamId get_own_stream_id(StreamId archived_id, uint64_t group_id, const pb::ArchiveLocation& location);

// Returns the directories of `archive`: every group's, or those that may belong to `group_id`.
Task<Result<std::vector<std::string>>> list_group_directories(Archive archive, std::optional<uint64_t> group_id);

// Locks every object of the group of `location`.
Task<Status> lock_location(ArchivePool& pool, pb::ArchiveLocation location, WallTime lock_end_time);

// Returns the archive with its keys, for reading.
Task<Result<Archive>> open_location(ArchivePool& pool, pb::ArchiveLocation location);

}  // namespace tidemark::archive
