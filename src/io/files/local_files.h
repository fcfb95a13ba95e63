// Blocking helpers for the small files of commands and the launcher. Daemons use the FileSystem of their Runtime.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "io/files/file_descriptor.h"
#include "io/files/posix_file_system.h"

namespace tidemark {

using Path = std::filesystem::path;

bool is_existing_path(const Path& path);
// Creates missing parents too. New directories have mode 0700.
inline Status create_private_directory(const Path& path) { return PosixFileSystem().create_directories(path); }
inline Status remove_tree(const Path& path) { return PosixFileSystem().remove_path(path); }

// Also reads the files of /proc, which have no size.
Result<std::string> read_text_file(const Path& path);
// Replaces the file atomically and durably. It gets mode 0600.
Status write_text_file(const Path& path, std::string_view text);

// Waits for an exclusive lock, which lasts until the descriptor is closed or the process executes another program.
Result<FileDescriptor> lock_file(const Path& path);

}  // namespace tidemark
