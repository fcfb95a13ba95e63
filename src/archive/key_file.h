// The file in which an operator keeps an archive's key, and to which each rotation adds a line. The functions block.
#pragma once

#include "archive/keyring.h"
#include "io/files/file_system.h"

namespace tidemark::archive {

// kAlreadyExists if `path` exists.
Status create_key_file(const std::string& path);
// These two return at least one key, oldest first.
Result<std::vector<Key>> parse_keys(std::string_view text, const std::string& path);
Result<std::vector<Key>> read_key_file(FileSystem& file_system, const std::string& path);
// An imported key counts as the oldest, so that no new archive uses it, until it is appended without `is_imported`.
// Otherwise this does nothing if the file has `key`. It keeps the file's owner and mode, and needs no write access to
// its directory.
Status append_key(FileSystem& file_system, const std::string& path, const Key& key, bool is_imported = false);

}  // namespace tidemark::archive
