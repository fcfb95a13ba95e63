#include "cluster/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace tidemark::cluster {

std::unexpected<Error> make_system_error(std::string_view operation, std::string_view object) {
  const int error_number = errno;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError, "cannot {} {}: {}", operation,
                    object, std::generic_category().message(error_number));
}

bool is_existing_path(const Path& path) { return access(path.c_str(), F_OK) == 0; }

Status create_private_directory(const Path& path) {
  std::error_code ignored_error;  // mkdir reports the consequence.
  std::filesystem::create_directories(path.parent_path(), ignored_error);
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return make_system_error("create directory", path.native());
  return {};
}

Status remove_tree(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return make_error(ErrorCode::kIoError, "cannot remove {}: {}", path.native(), error.message());
  return {};
}

Result<std::string> read_text_file(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error("open", path.native());
  std::string text;
  std::array<char, 4096> chunk{};
  while (const ssize_t length = read(file.get(), chunk.data(), chunk.size())) {
    if (length < 0) return make_system_error("read", path.native());
    text.append(chunk.data(), length);
  }
  return text;
}

Status write_text_file(const Path& path, std::string_view text) {
  const std::string temporary_path = path.native() + ".new";
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error("create", temporary_path);
  while (!text.empty()) {
    const ssize_t length = write(file.get(), text.data(), text.size());
    if (length < 0) return make_system_error("write", temporary_path);
    text.remove_prefix(length);
  }
  if (fdatasync(file.get()) != 0) return make_system_error("sync", temporary_path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return make_system_error("replace", path.native());
  return {};
}

Result<FileDescriptor> lock_file(const Path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_valid() || flock(file.get(), LOCK_EX) != 0) return make_system_error("lock", path.native());
  return file;
}

}  // namespace tidemark::cluster
