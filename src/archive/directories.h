// The directories of an archive.
#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/gsn.h"

namespace tidemark::archive {

inline const std::string kKeyDirectory = "keys";
inline const std::string kGroupsDirectory = "groups";

// `directory_id` is the group's identifier, or that of a pb::ArchiveFork.
inline std::string get_group_directory(uint64_t directory_id) {
  return fmt::format("{}/{:016x}", kGroupsDirectory, directory_id);
}
// The directories of a group share the high 32 bits of its identifier, so a listing finds them.
inline std::string get_directory_prefix(uint64_t group_id) {
  return fmt::format("{}/{:08x}", kGroupsDirectory, group_id >> 32);
}
inline uint64_t make_fork_directory_id(uint64_t group_id, uint64_t random_bits) {
  return group_id ^ (static_cast<uint32_t>(random_bits) | 1U);
}
// A commit log of pb::ArchivedGroup.
inline std::string get_definition_directory(const std::string& group_directory) {
  return group_directory + "/definitions";
}
inline std::string get_streams_directory(const std::string& group_directory) { return group_directory + "/streams"; }
inline std::string get_streams_directory(uint64_t directory_id) {
  return get_streams_directory(get_group_directory(directory_id));
}
inline std::string get_stream_directory(uint64_t directory_id, StreamId stream_id) {
  return fmt::format("{}/{:016x}", get_streams_directory(directory_id), stream_id);
}
// A commit log of pb::ArchiveManifest.
inline std::string get_manifest_directory(const std::string& stream_directory) {
  return stream_directory + "/manifests";
}
inline std::string get_object_directory(const std::string& stream_directory) { return stream_directory + "/objects"; }

}  // namespace tidemark::archive
