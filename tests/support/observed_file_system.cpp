#include "support/observed_file_system.h"

namespace tidemark {
namespace {

class ObservedFile final : public File {
 public:
  ObservedFile(std::shared_ptr<File> file, std::string path, const ObservedFileSystem::Observer& observer)
      : file_(std::move(file)), path_(std::move(path)), observer_(observer) {}

  Status read(uint64_t offset, MutableByteSpan destination) override {
    return report_operation(FileOperation::kRead, destination.size(), file_->read(offset, destination));
  }
  bool try_read_cached(uint64_t offset, MutableByteSpan destination) override {
    const bool is_cached = file_->try_read_cached(offset, destination);
    if (is_cached) observer_(FileOperation::kRead, path_, destination.size());
    return is_cached;
  }
  Status read_uncached(uint64_t offset, MutableByteSpan destination) override {
    return report_operation(FileOperation::kRead, destination.size(), file_->read_uncached(offset, destination));
  }
  Status write(uint64_t offset, ByteSpan source) override {
    return report_operation(FileOperation::kWrite, source.size(), file_->write(offset, source));
  }
  Status write_uncached(uint64_t offset, ByteSpan source) override {
    return report_operation(FileOperation::kWrite, source.size(), file_->write_uncached(offset, source));
  }
  Status write_vector(uint64_t offset, std::span<const ByteSpan> sources) override {
    uint64_t bytes = 0;
    for (const ByteSpan source : sources) bytes += source.size();
    return report_operation(FileOperation::kWrite, bytes, file_->write_vector(offset, sources));
  }
  Status sync() override { return report_operation(FileOperation::kSync, 0, file_->sync()); }
  Status sync_extents(std::span<const Extent> extents) override {
    return report_operation(FileOperation::kSync, 0, file_->sync_extents(extents));
  }

  void prefetch(Extent extent) override { file_->prefetch(extent); }
  bool caches_every_write() override { return file_->caches_every_write(); }
  Status write_zeros(Extent extent, bool may_deallocate) override { return file_->write_zeros(extent, may_deallocate); }
  Status resize(uint64_t size_bytes) override { return file_->resize(size_bytes); }
  Status evict_cached_pages() override { return file_->evict_cached_pages(); }
  Result<std::optional<Extent>> find_next_data(uint64_t offset) override { return file_->find_next_data(offset); }
  Result<FileAttributes> get_attributes() override { return file_->get_attributes(); }
  Status lock_exclusively() override { return file_->lock_exclusively(); }

 private:
  Status report_operation(FileOperation operation, uint64_t bytes, Status status) const {
    observer_(operation, path_, bytes);
    return status;
  }

  std::shared_ptr<File> file_;
  std::string path_;
  const ObservedFileSystem::Observer& observer_;
};

}  // namespace

Result<std::shared_ptr<File>> ObservedFileSystem::open_file(const std::string& path, OpenMode mode) {
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, target_.open_file(path, mode));
  return std::make_shared<ObservedFile>(std::move(file), path, observer_);
}

Status ObservedFileSystem::rename_path(const std::string& old_path, const std::string& new_path) {
  Status status = target_.rename_path(old_path, new_path);
  observer_(FileOperation::kRename, new_path, 0);
  return status;
}

Status ObservedFileSystem::remove_path(const std::string& path) {
  Status status = target_.remove_path(path);
  observer_(FileOperation::kRemove, path, 0);
  return status;
}

Status ObservedFileSystem::sync_directory(const std::string& path) {
  Status status = target_.sync_directory(path);
  observer_(FileOperation::kSync, path, 0);
  return status;
}

}  // namespace tidemark
