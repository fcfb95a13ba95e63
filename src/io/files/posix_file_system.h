// The FileSystem of a real process: regular files and block devices, through the page cache.
#pragma once

#include <cerrno>

#include "io/files/file_system.h"

namespace tidemark {

// Describes the failed system call `operation`, with the error codes of FileSystem.
std::unexpected<Error> make_file_error(std::string_view operation, const std::string& path, int error_number = errno);

// Stateless, and usable without a runtime.
class PosixFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<std::unique_ptr<VolatileFile>> open_volatile_file(const std::string& path, uint64_t size_bytes) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_path(const std::string& old_path, const std::string& new_path) override;
  Status link_file(const std::string& existing_path, const std::string& new_path) override;
  Status remove_path(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<DiskSpace> get_disk_space(const std::string& path) override;
  Result<std::string> find_mount_point(const std::string& path) override;
};

}  // namespace tidemark
