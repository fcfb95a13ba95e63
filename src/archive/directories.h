// The directories of an archive.
#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/gsn.h"

namespace tidemark::archive {

inline const std::string kKeyDirectory = "keys";
inline const std::string kGroupsDirectory = "groups";

inline std::string get_group_directory(uint64_t group_id) {
  return fmt::format("{}/{:016x}", kGroupsDirectory, group_id);
}
// A commit log of pb::ArchivedGroup.
inline std::string get_definition_directory(const std::string& group_directory) {
  return group_directory + "/definitions";
}
inline std::string get_streams_directory(uint64_t group_id) { return get_group_directory(group_id) + "/streams"; }
inline std::string get_stream_directory(uint64_t group_id, StreamId stream_id) {
  return fmt::format("{}/{:016x}", get_streams_directory(group_id), stream_id);
}
// A commit log of pb::ArchiveManifest.
inline std::string get_manifest_directory(const std::string& stream_directory) {
  return stream_directory + "/manifests";
}
inline std::string get_object_directory(const std::string& stream_directory) { return stream_directory + "/objects"; }

}  // namespace tidemark::archive
