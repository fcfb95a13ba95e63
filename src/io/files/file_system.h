// The disk interface. Calls block, so they belong in a job (run_job) unless they are known to hit the page cache.
// Every method is thread-safe. Errors are kNotFound, kNoSpace or kIoError, and name the path.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/extent.h"
#include "base/result.h"

namespace tidemark {

struct FileAttributes {
  uint64_t size_bytes = 0;  // Also for a block device.
  uint64_t allocated_bytes = 0;
  int64_t modification_time_ns = 0;
  bool is_block_device = false;
  uint64_t link_count = 1;
  uint32_t sector_bytes = 0;  // The logical sector size of a block device; 0 for a regular file.
};

// Of the offset, the length and the memory of File::write_uncached.
inline constexpr uint64_t kDirectIoAlignmentBytes = 4096;

// The content is uninitialized.
Buffer allocate_aligned_buffer(size_t size);

// After a power loss, each 512-byte sector written since the last sync holds any of its versions.
class File {
 public:
  virtual ~File() = default;

  // Bytes past the end of the file read as zeros.
  virtual Status read(uint64_t offset, MutableByteSpan destination) = 0;
  // Like read, but returns false instead of waiting for the device.
  virtual bool try_read_cached(uint64_t offset, MutableByteSpan destination) = 0;
  // Like read, but from the storage and not from the page cache, which it does not fill. It sees every finished write.
  virtual Status read_uncached(uint64_t offset, MutableByteSpan destination) { return read(offset, destination); }
  // Starts reading `extent` into the page cache. It is only a hint.
  virtual void prefetch(Extent /*extent*/) {}
  virtual Status write(uint64_t offset, ByteSpan source) = 0;
  // Like write, but without the page cache, whose new pages can cost more than the storage. It still needs a sync.
  virtual Status write_uncached(uint64_t offset, ByteSpan aligned_source) { return write(offset, aligned_source); }
  // If so, write_uncached is a plain write, for which aligning the source gains nothing.
  virtual bool caches_every_write() { return false; }
  virtual Status write_vector(uint64_t offset, std::span<const ByteSpan> sources) = 0;
  // Makes `extent`, which may be unaligned, read as zeros. The file size does not change.
  virtual Status write_zeros(Extent extent, bool may_deallocate) = 0;
  virtual Status resize(uint64_t size_bytes) = 0;
  // Durably sets the modification time to the current time.
  virtual Status update_modification_time() { return {}; }
  // Starts writing `extent` to the storage, without waiting. It is only a hint; the next sync reports errors.
  virtual void start_writeback(Extent /*extent*/) {}
  // fdatasync. After a failure, writes since the last successful sync may be lost even if a later sync succeeds.
  virtual Status sync() = 0;
  // Drops the pages that no sync would write, so that reads no longer return the writes that a failed sync has lost.
  virtual Status evict_cached_pages() = 0;
  // Like sync, but only `extents` need become durable. Each open File reports a failed writeback once, so concurrent
  // syncs of one file need separate File objects.
  virtual Status sync_extents(std::span<const Extent> extents) = 0;
  // Returns the first extent at or after `offset` that may hold data; everything before it reads as zeros.
  virtual Result<std::optional<Extent>> find_next_data(uint64_t offset) = 0;
  virtual Result<FileAttributes> get_attributes() = 0;
  // Like get_attributes, but from memory. A removed disk has size 0.
  virtual Result<uint64_t> get_size() {
    ASSIGN_OR_RETURN(const FileAttributes attributes, get_attributes());
    return attributes.size_bytes;
  }
  // Reports a failed writeback as sync does, but writes nothing and does not wait.
  virtual Status check_writeback() { return {}; }
  // kNotFound if the file's path names no file now, and kConflict if it names another one.
  virtual Status check_path() { return {}; }
  // Whether another process has written the file or closed a descriptor with write access since the previous call, or a
  // loop device is attached. Linux reports neither stores to a mapping nor io_submit.
  virtual bool detect_other_writer() { return false; }
  // Whether another process has kept a descriptor of any access mode during the last calls of detect_other_writer.
  virtual bool is_open_elsewhere() { return false; }
  // Excludes other writers (io/files/exclusive_access.h) until the file is closed. kFailedPrecondition if there is one.
  virtual Status lock_exclusively() = 0;
};

// A small file whose content survives a crash of the process, but reads as zeros after the page cache may have been
// lost. Calls do not fail or block, and must not run concurrently. A crash can tear the write in progress only.
class VolatileFile {
 public:
  static constexpr uint64_t kSizeBytes = 4032;  // The size that takes one page.

  virtual ~VolatileFile() = default;

  virtual void read(uint64_t offset, MutableByteSpan destination) = 0;
  virtual void write(uint64_t offset, ByteSpan source) = 0;
  // If the storage fails, `write` continues in private memory. This returns false instead, and may be repeated.
  virtual bool try_write(uint64_t offset, ByteSpan source) {
    write(offset, source);
    return true;
  }
};

// kCreateNew fails if the file exists.
enum class OpenMode : uint8_t { kExisting, kCreateIfMissing, kTruncate, kCreateNew, kReadOnly };

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// Creation, renaming and removal are durable after sync_directory on the parent. New files have mode 0600 and new
// directories 0700. An open file stays usable after its removal.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Creates the file if it is missing.
  virtual Result<std::unique_ptr<VolatileFile>> open_volatile_file(const std::string& path, uint64_t size_bytes) = 0;
  // Creates missing parents too. The directory is durable on return, also if it existed.
  virtual Status create_directories(const std::string& path) = 0;
  // Returns the entry names in ascending order.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status rename_path(const std::string& old_path, const std::string& new_path) = 0;
  // Creates a hard link. `new_path` must not exist.
  virtual Status link_file(const std::string& existing_path, const std::string& new_path) = 0;
  // Removes a file or a directory tree. A missing path is no error.
  virtual Status remove_path(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  virtual Result<DiskSpace> get_disk_space(const std::string& path) = 0;
  // Returns the topmost ancestor of `path` that is on the same file system as its nearest existing ancestor.
  virtual Result<std::string> find_mount_point(const std::string& /*path*/) { return "/"; }
};

// With kDeferred, a replacement is durable only after the caller's next sync of the directory.
enum class DirectorySync : uint8_t { kImmediate, kDeferred };

// Replaces the file at `path` atomically and durably with the concatenation of `parts`.
Status replace_file(FileSystem& file_system, const std::string& path, std::span<const ByteSpan> parts,
                    DirectorySync directory_sync = DirectorySync::kImmediate);
// Like replace_file, with `content` and a checksum.
Status write_checksummed_file(FileSystem& file_system, const std::string& path, ByteSpan content,
                              DirectorySync directory_sync = DirectorySync::kImmediate);
// Returns the content that write_checksummed_file stored, kNotFound or kCorruption.
Result<Buffer> read_checksummed_file(FileSystem& file_system, const std::string& path);

}  // namespace tidemark
