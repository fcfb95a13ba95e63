// Small synchronous file and descriptor helpers for the launcher.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace tidemark::cluster {

using Path = std::filesystem::path;

// Describes errno. The code is kNotFound for ENOENT, and otherwise kIoError.
std::unexpected<Error> make_system_error(std::string_view operation, std::string_view object);

bool is_existing_path(const Path& path);
// Creates missing parents too. Only the owner can access `path` if it is new.
Status create_private_directory(const Path& path);
Status remove_tree(const Path& path);

Result<std::string> read_text_file(const Path& path);
// Replaces the file atomically. It gets mode 0600.
Status write_text_file(const Path& path, std::string_view text);

// Waits for an exclusive lock, which lasts until the descriptor is closed or the process executes another program.
Result<FileDescriptor> lock_file(const Path& path);

template <typename T>
Result<T> read_json_file(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  try {
    return nlohmann::json::parse(text).get<T>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.native(), error.what());
  }
}

inline Status write_json_file(const Path& path, const nlohmann::json& document) {
  return write_text_file(path, document.dump(2) + '\n');
}

}  // namespace tidemark::cluster
