#include "io/files/local_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>

namespace tidemark {

bool is_existing_path(const Path& path) { return access(path.c_str(), F_OK) == 0; }

Result<std::string> read_text_file(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_file_error("open", path.native());
  std::string text;
  std::array<char, 4096> chunk{};
  while (const ssize_t length = read(file.get(), chunk.data(), chunk.size())) {
    if (length < 0) return make_file_error("read", path.native());
    text.append(chunk.data(), length);
  }
  return text;
}

Status write_text_file(const Path& path, std::string_view text) {
  PosixFileSystem file_system;
  return replace_file(file_system, path, std::array{to_bytes(text)});
}

Result<FileDescriptor> lock_file(const Path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_valid() || flock(file.get(), LOCK_EX) != 0) return make_file_error("flock", path.native());
  return file;
}

}  // namespace tidemark
