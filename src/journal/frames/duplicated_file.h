// A metadata file without which a journal cannot be opened is stored twice: at its path, and with kDuplicateSuffix. The
// two differ only after an interrupted write, whose old and new content are then both valid. All functions block.
#pragma once

#include "journal/frames/format.h"

namespace tidemark::journal {

inline const std::string kDuplicateSuffix = ".duplicate";

// Replaces each file atomically and durably. The files that `message` refers to must be durable, with their names.
Status write_duplicated_file(FileSystem& file_system, const std::string& path,
                             const google::protobuf::MessageLite& message, uint16_t version = kFormatVersion);
// Reads the duplicate if the file at `path` is missing, corrupt or unreadable.
Status read_duplicated_file(FileSystem& file_system, const std::string& path, google::protobuf::MessageLite& message);
// Replaces a damaged file, or the duplicate of an interrupted write, with the other one. On a full disk it only removes
// it. Fails if neither is intact.
Status restore_duplicated_file(FileSystem& file_system, const std::string& path);
Status remove_duplicated_file(FileSystem& file_system, const std::string& path);

}  // namespace tidemark::journal
