// Small synchronous file and descriptor helpers for the launcher.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace tidemark::cluster {

using Path = std::filesystem::path;

// Owns a file descriptor, or none if it is negative.
class Descriptor {
 public:
  explicit Descriptor(int value = -1) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor();

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }

 private:
  int value_;
};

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
Result<Descriptor> lock_file(const Path& path);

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
