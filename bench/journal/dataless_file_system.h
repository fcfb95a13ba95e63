// A file system that stores only the sizes of segments and data files, so that a journal of terabytes fits a small
// disk.
#pragma once

#include <map>

#include "io/files/posix_file_system.h"

namespace tidemark::bench {

// Those files read as arbitrary bytes, and are not listed. Not thread-safe.
class DatalessFileSystem final : public FileSystem {
 public:
  struct Counters {
    uint64_t stored_bytes = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t request_count = 0;
  };

  const Counters& get_counters() const { return counters_; }

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status remove_path(const std::string& path) override;

  Result<std::unique_ptr<VolatileFile>> open_volatile_file(const std::string& path, uint64_t size_bytes) override {
    return disk_.open_volatile_file(path, size_bytes);
  }
  Status create_directories(const std::string& path) override { return disk_.create_directories(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return disk_.list_directory(path);
  }
  Status rename_path(const std::string& old_path, const std::string& new_path) override {
    return disk_.rename_path(old_path, new_path);
  }
  Status link_file(const std::string& existing_path, const std::string& new_path) override {
    return disk_.link_file(existing_path, new_path);
  }
  Status sync_directory(const std::string& path) override { return disk_.sync_directory(path); }
  Result<DiskSpace> get_disk_space(const std::string& path) override { return disk_.get_disk_space(path); }

 private:
  PosixFileSystem disk_;
  Counters counters_;
  std::map<std::string, std::shared_ptr<File>> files_;
};

}  // namespace tidemark::bench
