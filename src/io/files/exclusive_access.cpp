#include "io/files/exclusive_access.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>

#include "io/files/posix_file_system.h"

namespace tidemark {
namespace {

// QEMU locks the first byte while it writes an image, and the second while it forbids others to write it.
constexpr std::array<off_t, 2> kImageLockOffsets = {101, 201};

std::unexpected<Error> make_lock_error(std::string_view operation, const std::string& path) {
  if (errno != EWOULDBLOCK) return make_file_error(operation, path);
  return make_error(ErrorCode::kFailedPrecondition, "path={} is locked by another process; stop that one first", path);
}

}  // namespace

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

std::optional<std::string> find_loop_device(const FileDescriptor& descriptor) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink(get_descriptor_path(descriptor), error);
  // `stat` of an unrelated backing file would wait for its storage.
  const bool has_other_names = std::filesystem::hard_link_count(path, error) != 1;
  const auto may_be_same_file = [&](const std::filesystem::path& other) {
    return has_other_names || other.filename() == std::filesystem::path(path).filename();
  };
  for (const auto& device : std::filesystem::directory_iterator("/sys/block", error)) {
    std::string backing_path;
    if (std::getline(std::ifstream(device.path() / "loop/backing_file"), backing_path) &&
        may_be_same_file(backing_path) && std::filesystem::equivalent(backing_path, path, error) &&
        std::ifstream(device.path() / "ro").get() == '0') {
      return device.path().filename();
    }
  }
  return std::nullopt;
}

Result<FileDescriptor> reopen_file(const FileDescriptor& descriptor, const std::string& path, int flags) {
  FileDescriptor result(open(get_descriptor_path(descriptor).c_str(), flags | O_CLOEXEC));
  if (result.is_valid()) return result;
  if (errno != EBUSY) return make_file_error("open", path);
  return make_error(ErrorCode::kFailedPrecondition,
                    "path={} is mounted or held by another program, whose writes would not be replicated; unmount or "
                    "stop that first",
                    path);
}

Result<FileDescriptor> claim_block_device(const FileDescriptor& descriptor, const std::string& path) {
  return reopen_file(descriptor, path, O_RDWR | O_EXCL);
}

Status lock_regular_file(const FileDescriptor& descriptor, const std::string& path) {
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) return make_lock_error("flock", path);
  const std::optional<std::string> loop_device = find_loop_device(descriptor);
  if (!loop_device) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "path={} backs device=/dev/{}, whose writes would not be replicated; detach that first", path,
                    *loop_device);
}

Status lock_image(const FileDescriptor& descriptor, const std::string& path) {
  for (const off_t offset : kImageLockOffsets) {
    const struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
    if (fcntl(descriptor.get(), F_OFD_SETLK, &lock) != 0) return make_lock_error("fcntl", path);
  }
  return {};
}

}  // namespace tidemark
