// The archive's own record of its keys, in which each key encrypts all earlier ones.
#pragma once

#include "archive/archive.h"
#include "archive/directories.h"

namespace tidemark::archive {

enum class Access : uint8_t {
  kRead,   // Accepts a key that has been replaced, which opens what preceded its rotation.
  kWrite,  // Requires the newest key.
};

// Returns `archive` with the newest stored list of keys that one of its keys opens. kNotFound if the store has no
// archive, and kUnknownKey if that key is wrong. A reader also keeps its own keys, and needs no stored list.
Task<Result<Archive>> load_keys(Archive archive, Access access);
// Creates the archive if the store has none, repairs a lost list of keys, and then loads its keys for writing.
Task<Result<Archive>> create_archive(Archive archive);
// `archive` has the keys of a key file. If the stored list is lost, or lacks one of those that the group in
// `group_directory` uses, this stores a list of all that the archive uses. Returns whether it did.
Task<Result<bool>> rebuild_lost_keys(Archive archive, std::string group_directory);
// Makes `new_key` the key of all later objects. `archive` has the newest key. It may be repeated after a failure.
Task<Result<Archive>> rotate_key(Archive archive, Key new_key);
// Stores the loaded keys of `archive` again if the store has no intact copy of them. Returns whether it did.
Task<Result<bool>> restore_lost_keys(Archive archive);
Task<Status> lock_keys(ObjectStore& store, WallTime lock_end_time);

}  // namespace tidemark::archive
