// The File of a production volume. It never presents a storage failure as data.
#pragma once

#include <atomic>
#include <functional>

#include "splitter/write_path/cache_record.h"

namespace tidemark::splitter {

// Linux reads a removed disk as an empty file, and after a failed writeback it reads the older content. So each read is
// followed by a check for both, and once either has occurred, every read, write and sync fails.
class GuardedFile final : public File {
 public:
  // Opens and locks the file. Its present size is required.
  static Result<std::shared_ptr<GuardedFile>> open(FileSystem& file_system, const std::string& path, OpenMode mode,
                                                   std::shared_ptr<CacheRecord> record);

  // These five do not block.
  bool take_other_writer_event() { return has_other_writer_event_.exchange(false); }
  void require_size(uint64_t size_bytes) { required_bytes_ = size_bytes; }
  std::optional<Error> get_failure() const;
  bool has_shrunk() const { return has_shrunk_; }
  // Later calls fail. Returns the owner of the descriptors, whose destruction can block.
  std::shared_ptr<const void> close();

  Status read(uint64_t offset, MutableByteSpan destination) override;
  bool try_read_cached(uint64_t offset, MutableByteSpan destination) override;
  Status read_uncached(uint64_t offset, MutableByteSpan destination) override;
  Status write(uint64_t offset, ByteSpan source) override;
  Status write_vector(uint64_t offset, std::span<const ByteSpan> sources) override;
  Status write_zeros(Extent extent, bool may_deallocate) override;
  Status resize(uint64_t size_bytes) override;
  // Afterwards, detect_other_writer ignores the modification time.
  Status update_modification_time() override;
  void start_writeback(Extent extent) override;
  Status sync() override;
  // May run concurrently with `sync`. An empty list means the whole file.
  Status sync_extents(std::span<const Extent> extents) override;
  Status evict_cached_pages() override;
  Result<std::optional<Extent>> find_next_data(uint64_t offset) override;
  Result<FileAttributes> get_attributes() override;
  Result<uint64_t> get_size() override;
  // Checks the size too.
  Status check_writeback() override;
  Status check_path() override;
  // Calls File::detect_other_writer, and also compares the modification time between calls without a write. When it
  // returns, `take_other_writer_event` has the results of this call and of every earlier or concurrent one.
  void check_for_other_writer();
  bool is_open_elsewhere() override;
  Status lock_exclusively() override { return {}; }

 private:
  // Each open File reports a failed writeback once.
  struct Handles {
    std::shared_ptr<File> main;
    std::shared_ptr<File> extent_sync;
    std::shared_ptr<File> check;
  };
  using Operation = std::function<Status(File&)>;

  Result<std::shared_ptr<const Handles>> get_handles() const;
  bool detect_other_writer() override;
  Status check_size(File& file);
  Status run_read(const Operation& operation);
  Status run_write(const Operation& operation);
  Status note_sync_result(const Status& status);
  Status get_status() const;

  std::string path_;
  std::shared_ptr<CacheRecord> record_;
  std::atomic<uint64_t> required_bytes_ = 0;
  std::atomic<bool> has_shrunk_ = false;
  std::atomic<bool> has_failure_ = false;  // Set with failure_. The event loop then shares no mutex with a writing job.
  std::atomic<bool> has_updated_modification_time_ = false;
  std::atomic<bool> has_other_writer_event_ = false;
  std::mutex writer_check_mutex_;  // Serializes check_for_other_writer, and guards the next two members.
  std::optional<uint64_t> idle_write_count_;
  std::optional<int64_t> idle_modification_time_ns_;
  std::mutex check_mutex_;    // A check that consumes an error records it before the next one begins.
  mutable std::mutex mutex_;  // Guards the members below.
  std::shared_ptr<const Handles> handles_;
  std::optional<Error> failure_;
};

}  // namespace tidemark::splitter
