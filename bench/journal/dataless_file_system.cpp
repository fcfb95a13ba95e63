#include "dataless_file_system.h"

#include "journal/layers/layer.h"
#include "journal/log/segment.h"

namespace tidemark::bench {
namespace {

// As on a disk, its space is freed once it is both removed and closed.
class DatalessFile final : public File {
 public:
  explicit DatalessFile(DatalessFileSystem::Counters& counters) : counters_(counters) {}
  ~DatalessFile() override { counters_.stored_bytes -= size_bytes_; }

  Status read(uint64_t, MutableByteSpan destination) override {
    ++counters_.request_count;
    counters_.read_bytes += destination.size();
    return {};
  }
  Status write(uint64_t offset, ByteSpan source) override {
    ++counters_.request_count;
    counters_.written_bytes += source.size();
    return resize(std::max(size_bytes_, offset + source.size()));
  }
  Status resize(uint64_t size_bytes) override {
    counters_.stored_bytes += size_bytes - std::exchange(size_bytes_, size_bytes);
    return {};
  }
  Result<FileAttributes> get_attributes() override { return FileAttributes{size_bytes_, size_bytes_}; }
  Status sync() override { return {}; }

  bool try_read_cached(uint64_t, MutableByteSpan) override { return false; }
  Status write_vector(uint64_t, std::span<const ByteSpan>) override { return refuse_call("write_vector"); }
  Status write_zeros(Extent, bool) override { return refuse_call("write_zeros"); }
  Status evict_cached_pages() override { return refuse_call("evict_cached_pages"); }
  Status sync_extents(std::span<const Extent>) override { return refuse_call("sync_extents"); }
  Result<std::optional<Extent>> find_next_data(uint64_t) override { return refuse_call("find_next_data"); }
  Status lock_exclusively() override { return refuse_call("lock_exclusively"); }

 private:
  static std::unexpected<Error> refuse_call(std::string_view method) {
    return make_error(ErrorCode::kIoError, "a file without data does not support method={}", method);
  }

  DatalessFileSystem::Counters& counters_;
  uint64_t size_bytes_ = 0;
};

}  // namespace

Result<std::shared_ptr<File>> DatalessFileSystem::open_file(const std::string& path, OpenMode mode) {
  const std::string name = path.substr(path.rfind('/') + 1);
  if (!name.starts_with(journal::kSegmentPrefix) && !name.starts_with(journal::kDataFilePrefix)) {
    return disk_.open_file(path, mode);
  }
  if (mode == OpenMode::kTruncate) files_[path] = std::make_shared<DatalessFile>(counters_);
  if (!files_.contains(path)) return make_error(ErrorCode::kNotFound, "path={} does not exist", path);
  return files_.at(path);
}

Status DatalessFileSystem::remove_path(const std::string& path) {
  return files_.erase(path) != 0 ? Status() : disk_.remove_path(path);
}

}  // namespace tidemark::bench
