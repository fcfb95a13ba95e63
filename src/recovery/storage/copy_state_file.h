// The `state` file of a copy. All functions block.
//
// The file has two slots, at offsets 0 and 4096, each within one sector: a CRC32C of the rest of the slot, a 32-bit
// length, and a serialized pb::StoredCopyState (little-endian). Both are overwritten in place with the same value, so
// an update needs one sync and no free space, and one corrupt slot loses nothing.
//
// From offset 8192 on, version 0.5.0 has stored such slots with one pb::LegacyOverlay each.
#pragma once

#include <string>
#include <vector>

#include "io/files/file_system.h"
#include "recovery/copy.pb.h"

namespace tidemark {

inline constexpr uint64_t kStateSlotBytes = 512;

inline std::string get_state_path(const std::string& copy_directory) { return copy_directory + "/state"; }

// Durable on return, except for the directory entry of a new file. Sets the format version.
Status write_copy_state(FileSystem& file_system, const std::string& copy_directory, pb::StoredCopyState state);

// Returns the newest intact slot, kNotFound, kCorruption or kIncompatibleVersion.
Result<pb::StoredCopyState> read_copy_state(FileSystem& file_system, const std::string& copy_directory);

// Returns the intact slots from offset 8192 on.
// Returns the messages of the intact slots from `first_offset` on.
Result<std::vector<Buffer>> read_state_slots(FileSystem& file_system, const std::string& copy_directory,
                                             uint64_t first_offset);

}  // namespace tidemark
