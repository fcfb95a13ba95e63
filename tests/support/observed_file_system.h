// A file system that forwards every call to another one, and reports the calls that reach the storage.
#pragma once

#include <functional>

#include "io/files/file_system.h"

namespace tidemark {

enum class FileOperation : uint8_t { kRead, kWrite, kSync, kRename, kRemove };

class ObservedFileSystem final : public FileSystem {
 public:
  // It is called after the operation, on the calling thread. The path of a rename is the new one.
  using Observer = std::function<void(FileOperation operation, const std::string& path, uint64_t bytes)>;

  explicit ObservedFileSystem(FileSystem& target) : target_(target) {}

  // No operation may be in progress.
  void set_observer(Observer observer) { observer_ = std::move(observer); }

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status rename_path(const std::string& old_path, const std::string& new_path) override;
  Status remove_path(const std::string& path) override;
  Status sync_directory(const std::string& path) override;

  Result<std::unique_ptr<VolatileFile>> open_volatile_file(const std::string& path, uint64_t size_bytes) override {
    return target_.open_volatile_file(path, size_bytes);
  }
  Status create_directories(const std::string& path) override { return target_.create_directories(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return target_.list_directory(path);
  }
  Status link_file(const std::string& existing_path, const std::string& new_path) override {
    return target_.link_file(existing_path, new_path);
  }
  Result<DiskSpace> get_disk_space(const std::string& path) override { return target_.get_disk_space(path); }

 private:
  FileSystem& target_;
  Observer observer_ = [](FileOperation, const std::string&, uint64_t) {};
};

}  // namespace tidemark
