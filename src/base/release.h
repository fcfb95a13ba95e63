// What distinguishes this release from the others during an upgrade; see docs/internals/versions.md.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tidemark {

// The stored formats whose version depends on the cluster version.
enum class StoredFormat : uint8_t { kBatch, kSegment };

struct FormatChange {
  StoredFormat format = {};
  uint16_t format_version = 0;
  uint16_t cluster_version = 0;  // The lowest at which `format_version` may be written.
};

struct Release {
  // Returns the version in which `format` is written at `cluster_version`.
  uint16_t get_format_version(StoredFormat format, uint16_t cluster_version) const {
    uint16_t format_version = 0;
    for (const FormatChange& change : format_changes) {
      if (change.format == format && change.cluster_version <= cluster_version) format_version = change.format_version;
    }
    return format_version;
  }
  // Readers accept every version up to this one, whatever the cluster version is.
  uint16_t get_highest_format_version(StoredFormat format) const {
    return get_format_version(format, maximum_cluster_version);
  }

  std::string_view name;
  uint16_t minimum_cluster_version = 0;
  uint16_t maximum_cluster_version = 0;
  std::span<const FormatChange> format_changes;  // In ascending order of cluster_version.
};

// Returns the release of this executable.
const Release& get_release();

}  // namespace tidemark
