// The `state` file of a copy. All functions block.
//
// The file has two slots, at offsets 0 and 4096, each within one sector: a CRC32C of the rest of the slot, a 32-bit
// length, and a serialized pb::StoredCopyState (little-endian). Both are overwritten in place with the same value, so
// an update needs one sync and no free space, and one corrupt slot loses nothing.
//
// From offset 8192 on, each sector is such a slot with one pb::OverlayState, or is unused.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/file_system.h"
#include "recovery/copy.pb.h"

namespace tidemark {

inline constexpr uint64_t kStateSlotBytes = 512;

inline std::string get_state_path(const std::string& copy_directory) { return copy_directory + "/state"; }

// Durable on return, except for the directory entry of a new file. Sets the format version.
Status write_copy_state(FileSystem& file_system, const std::string& copy_directory, pb::StoredCopyState state);

// Returns the newest intact slot, kNotFound, kCorruption or kIncompatibleVersion.
Result<pb::StoredCopyState> read_copy_state(FileSystem& file_system, const std::string& copy_directory);

// Writes the slot with `index` in the list of overlays, or clears it. It is durable after the file's next sync.
Status write_overlay_state(File& state_file, size_t index, const std::optional<pb::OverlayState>& state);
// Returns the intact slots of that list by index, or none if the file does not exist.
Result<std::map<size_t, pb::OverlayState>> read_overlay_states(FileSystem& file_system,
                                                               const std::string& copy_directory);

}  // namespace tidemark
