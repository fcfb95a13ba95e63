// Removes, sets aside and restores the directory of a copy. Every function blocks, and is safe to interrupt: a
// directory holds a copy only while it has a state file.
#pragma once

#include <string>

#include "io/execution/runtime.h"

namespace tidemark {

// Appended to the name of a copy's directory while a rebuild keeps it.
inline const std::string kPreviousCopySuffix = ".previous";
// Likewise for the directory of its suffix; see backfill/copy_suffix.h.
inline const std::string kSuffixExtension = ".suffix";
inline const std::string kChildInfix = "-image-";

// Does not block. The directory of a child stream is beside that of its parent.
inline std::string get_child_directory(const std::string& parent_directory, const std::string& image_id) {
  return parent_directory + kChildInfix + image_id;
}

// Durably removes the state file, which is quick.
Status invalidate_copy_directory(FileSystem& file_system, const std::string& directory);
Status remove_copy_directory(FileSystem& file_system, const std::string& directory);
// Also removes the previous copy.
Status remove_copy(FileSystem& file_system, const std::string& directory);

// Does not block.
std::string generate_abandoned_suffix(Runtime& runtime);
// Renames the copy and its previous copy, if they exist, so that they are no longer found.
Status append_copy_suffix(FileSystem& file_system, const std::string& directory, const std::string& suffix);

// Removes any copy in `destination` first.
Status replace_copy_directory(FileSystem& file_system, const std::string& source, const std::string& destination);
// Makes `directory` the previous copy, in place of any other.
Status rename_to_previous(FileSystem& file_system, const std::string& directory);
// Replaces `directory` with the previous copy, if there is one.
Status restore_previous_copy(FileSystem& file_system, const std::string& directory);

}  // namespace tidemark
