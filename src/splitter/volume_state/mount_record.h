// Remembers where a file's file system was mounted, so that an absent mount is not taken for a deleted file.
#pragma once

#include "io/files/file_system.h"

namespace tidemark::splitter {

// Blocks. Fails if `path` is missing together with the mount that the file at `record_path` names, and otherwise
// updates that file. The record is optional: an error in reading or writing it is ignored.
Status check_mount(FileSystem& file_system, const std::string& path, const std::string& record_path);

}  // namespace tidemark::splitter
