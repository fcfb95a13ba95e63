#include "io/files/posix_file_system.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <filesystem>
#include <mutex>

#include "base/units.h"
#include "io/execution/worker_pool.h"
#include "io/files/exclusive_access.h"
#include "io/files/file_descriptor.h"
#include "io/files/io_vector.h"
#include "io/files/mapped_volatile_file.h"
#include "io/files/writer_detector.h"

namespace tidemark {
namespace {

constexpr uint64_t kStatBlockBytes = 512;
constexpr uint64_t kPrefetchStepBytes = 128 * kKibibyte;
// Direct I/O and fallocate on a block device require multiples of its logical block size, which is rarely larger.
constexpr uint64_t kDeviceAlignmentBytes = 4096;

bool needs_larger_alignment(const FileDescriptor& descriptor) {
  struct statx status{};
  return statx(descriptor.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
         (status.stx_mask & STATX_DIOALIGN) != 0 && status.stx_dio_offset_align > kDeviceAlignmentBytes;
}

class PosixFile final : public File {
 public:
  PosixFile(std::string path, FileDescriptor descriptor, bool is_block_device, int64_t file_system_type)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        is_block_device_(is_block_device),
        // The node of a block device is itself on a tmpfs.
        is_in_memory_(!is_block_device && file_system_type == TMPFS_MAGIC),
        can_sync_extents_(is_block_device || file_system_type == EXT4_SUPER_MAGIC ||
                          file_system_type == XFS_SUPER_MAGIC) {}

  Status read(uint64_t offset, MutableByteSpan destination) override {
    const size_t cached_bytes = read_available(offset, destination, get_non_blocking_flags());
    if (cached_bytes == destination.size()) return {};
    const WorkerPool::BlockingRegion region;
    const MutableByteSpan rest = destination.subspan(cached_bytes);
    if (read_available(offset + cached_bytes, rest, 0) < rest.size()) return make_file_error("read", path_);
    return {};
  }

  bool try_read_cached(uint64_t offset, MutableByteSpan destination) override {
    return read_available(offset, destination, get_non_blocking_flags()) == destination.size();
  }

  // A direct read first writes back the dirty pages of its range.
  Status read_uncached(uint64_t offset, MutableByteSpan destination) override {
    if (is_in_memory_) return read(offset, destination);
    const WorkerPool::BlockingRegion region;
    ASSIGN_OR_RETURN(const FileDescriptor* const direct, open_direct_descriptor());
    if (direct == nullptr) return read(offset, destination);
    const uint64_t begin = round_down(offset, kDeviceAlignmentBytes);
    const uint64_t length = round_up(offset + destination.size(), kDeviceAlignmentBytes) - begin;
    const bool is_aligned =
        length == destination.size() && reinterpret_cast<uintptr_t>(destination.data()) % kDirectIoAlignmentBytes == 0;
    const Buffer storage = is_aligned ? Buffer() : allocate_aligned_buffer(length);
    uint8_t* const aligned = is_aligned ? destination.data() : storage.data();
    uint64_t filled_bytes = 0;
    // An unaligned count is the end of the file.
    while (filled_bytes < length && filled_bytes % kStatBlockBytes == 0) {
      const ssize_t count =
          pread(direct->get(), aligned + filled_bytes, length - filled_bytes, static_cast<off_t>(begin + filled_bytes));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_file_error("read", path_);
      if (count == 0) break;
      filled_bytes += count;
    }
    std::fill(aligned + filled_bytes, aligned + length, 0);
    if (!is_aligned) std::copy_n(aligned + (offset - begin), destination.size(), destination.data());
    return {};
  }

  Status evict_cached_pages() override {
    const int error_number = posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
    if (error_number != 0) return make_file_error("posix_fadvise", path_, error_number);
    return {};
  }

  // The kernel truncates each request to the device's read-ahead size, which is 128 KiB by default.
  void prefetch(Extent extent) override {
    if (is_in_memory_) return;
    const WorkerPool::BlockingRegion region;
    for (uint64_t offset = extent.offset; offset < extent.get_end(); offset += kPrefetchStepBytes) {
      const uint64_t length = std::min(kPrefetchStepBytes, extent.get_end() - offset);
      posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(length), POSIX_FADV_WILLNEED);
    }
  }

  // pwrite is cheaper than pwritev. write_vector continues a short or interrupted write.
  Status write(uint64_t offset, ByteSpan source) override {
    const ssize_t count = pwrite(descriptor_.get(), source.data(), source.size(), static_cast<off_t>(offset));
    if (count == std::ssize(source)) return {};
    if (count < 0 && errno != EINTR) return make_file_error("write", path_);
    const size_t written_bytes = std::max<ssize_t>(count, 0);
    return write_vector(offset + written_bytes, std::array{source.subspan(written_bytes)});
  }

  bool caches_every_write() override { return is_in_memory_ || open_direct_descriptor().value_or(nullptr) == nullptr; }

  Status write_uncached(uint64_t offset, ByteSpan aligned_source) override {
    if (caches_every_write()) return write(offset, aligned_source);
    const WorkerPool::BlockingRegion region;
    return write_all(direct_descriptor_, offset, std::array{aligned_source});
  }

  Status write_vector(uint64_t offset, std::span<const ByteSpan> sources) override {
    return write_all(descriptor_, offset, sources);
  }

  Status write_zeros(Extent extent, bool may_deallocate) override {
    ASSIGN_OR_RETURN(const FileAttributes attributes, get_attributes());
    const uint64_t end = std::min(extent.get_end(), attributes.size_bytes);
    if (extent.offset >= end) return {};
    const uint64_t alignment_bytes = std::max<uint64_t>(kDeviceAlignmentBytes, attributes.sector_bytes);
    const uint64_t aligned_begin = round_up(extent.offset, alignment_bytes);
    const uint64_t aligned_end = round_down(end, alignment_bytes);
    if (aligned_begin >= aligned_end) return overwrite_with_zeros(extent.offset, end);
    RETURN_IF_ERROR(overwrite_with_zeros(extent.offset, aligned_begin));
    RETURN_IF_ERROR(overwrite_with_zeros(aligned_end, end));
    return zero_aligned_extent({aligned_begin, aligned_end - aligned_begin}, may_deallocate);
  }

  Status resize(uint64_t size_bytes) override {
    if (ftruncate(descriptor_.get(), static_cast<off_t>(size_bytes)) != 0) return make_file_error("ftruncate", path_);
    return {};
  }

  Status update_modification_time() override {
    if (futimens(descriptor_.get(), nullptr) != 0) return make_file_error("futimens", path_);
    if (fsync(descriptor_.get()) != 0) return make_file_error("fsync", path_);
    return {};
  }

  void start_writeback(Extent extent) override {
    if (is_in_memory_) return;
    sync_file_range(descriptor_.get(), static_cast<off_t>(extent.offset), static_cast<off_t>(extent.length),
                    SYNC_FILE_RANGE_WRITE);
  }

  Status sync() override {
    if (is_in_memory_) return {};
    const WorkerPool::BlockingRegion region;
    return fdatasync(descriptor_.get()) == 0 ? Status() : handle_sync_failure("fdatasync");
  }

  // msync is the only call that makes a part of a file durable. It writes every dirty page of its range.
  Status sync_extents(std::span<const Extent> extents) override {
    if (!can_sync_extents_ || extents.empty()) return sync();
    const WorkerPool::BlockingRegion region;
    const uint64_t begin = round_down(std::ranges::min(extents, {}, &Extent::offset).offset, sysconf(_SC_PAGESIZE));
    const uint64_t length = std::ranges::max(extents, {}, &Extent::get_end).get_end() - begin;
    void* pages = mmap(nullptr, length, PROT_READ, MAP_SHARED, descriptor_.get(), static_cast<off_t>(begin));
    if (pages == MAP_FAILED) return sync();
    Status status = msync(pages, length, MS_SYNC) == 0 ? Status() : handle_sync_failure("msync");
    munmap(pages, length);
    return status;
  }

  // No page is being written at that offset, and the error is that of the whole file.
  Status check_writeback() override {
    if (is_in_memory_ || sync_file_range(descriptor_.get(), INT64_MAX - 1, 1, SYNC_FILE_RANGE_WAIT_BEFORE) == 0)
      return {};
    return make_file_error("writeback", path_);
  }

  Status check_path() override {
    struct statx opened{};
    struct statx named{};
    if (statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &opened) != 0 ||
        statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_TYPE, &named) != 0) {
      return make_file_error("statx", path_);
    }
    // A device's node can be created again. A removed device's number can be given to another one.
    if (is_block_device_ && S_ISBLK(named.stx_mode) && opened.stx_rdev_major == named.stx_rdev_major &&
        opened.stx_rdev_minor == named.stx_rdev_minor && get_size().value_or(0) != 0) {
      return {};
    }
    if (std::tie(opened.stx_dev_major, opened.stx_dev_minor, opened.stx_ino) ==
        std::tie(named.stx_dev_major, named.stx_dev_minor, named.stx_ino)) {
      return {};
    }
    return make_error(ErrorCode::kConflict, "path={} names another file than when it was opened", path_);
  }

  bool detect_other_writer() override {
    // Opened later, it would count as another process's.
    std::ignore = open_direct_descriptor();
    return writer_detector_.detect_writer(descriptor_);
  }

  bool is_open_elsewhere() override { return writer_detector_.is_open_elsewhere(); }

  Result<uint64_t> get_size() override {
    if (uint64_t size_bytes = 0; is_block_device_) {
      if (ioctl(descriptor_.get(), BLKGETSIZE64, &size_bytes) != 0) return make_file_error("BLKGETSIZE64", path_);
      return size_bytes;
    }
    struct statx status{};
    if (statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) {
      return make_file_error("statx", path_);
    }
    return status.stx_size;
  }

  Result<std::optional<Extent>> find_next_data(uint64_t offset) override {
    if (is_block_device_) {
      ASSIGN_OR_RETURN(const FileAttributes attributes, get_attributes());
      if (offset >= attributes.size_bytes) return std::nullopt;
      return Extent{offset, attributes.size_bytes - offset};
    }
    auto position = static_cast<off_t>(offset);
    while (true) {
      const off_t begin = lseek(descriptor_.get(), position, SEEK_DATA);
      const off_t end = begin < 0 ? begin : lseek(descriptor_.get(), begin, SEEK_HOLE);
      if (end < 0 && errno == ENXIO) return std::nullopt;
      if (end < 0) return make_file_error("lseek", path_);
      if (end > begin) return Extent{static_cast<uint64_t>(begin), static_cast<uint64_t>(end - begin)};
      // Another thread punched a hole between the two calls.
      position = begin;
    }
  }

  Result<FileAttributes> get_attributes() override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0) return make_file_error("fstat", path_);
    const auto modification_time =
        std::chrono::seconds(status.st_mtim.tv_sec) + std::chrono::nanoseconds(status.st_mtim.tv_nsec);
    FileAttributes attributes{.size_bytes = static_cast<uint64_t>(status.st_size),
                              .allocated_bytes = static_cast<uint64_t>(status.st_blocks) * kStatBlockBytes,
                              .modification_time_ns = modification_time.count(),
                              .is_block_device = is_block_device_,
                              .link_count = status.st_nlink};
    if (is_block_device_) {
      ASSIGN_OR_RETURN(attributes.size_bytes, get_size());
      attributes.allocated_bytes = attributes.size_bytes;
      if (ioctl(descriptor_.get(), BLKSSZGET, &attributes.sector_bytes) != 0)
        return make_file_error("BLKSSZGET", path_);
    }
    return attributes;
  }

  Status lock_exclusively() override {
    if (is_block_device_) {
      ASSIGN_OR_RETURN(device_claim_, claim_block_device(descriptor_, path_));
      // Another opener has kept the device's page cache alive, and the storage below it may have changed since.
      RETURN_IF_ERROR(evict_cached_pages());
    } else {
      RETURN_IF_ERROR(lock_regular_file(descriptor_, path_));
    }
    return lock_image(descriptor_, path_);
  }

 private:
  // Returns nullptr if the file system rejects O_DIRECT.
  Result<const FileDescriptor*> open_direct_descriptor() {
    const std::scoped_lock lock(direct_mutex_);
    if (!direct_descriptor_.is_valid()) {
      ASSIGN_OR_RETURN(direct_descriptor_, reopen_file(descriptor_, path_, O_RDWR));
      rejects_direct_io_ =
          needs_larger_alignment(descriptor_) || fcntl(direct_descriptor_.get(), F_SETFL, O_DIRECT) != 0;
    }
    return rejects_direct_io_ ? nullptr : &direct_descriptor_;
  }

  Status write_all(const FileDescriptor& descriptor, uint64_t offset, std::span<const ByteSpan> sources) {
    IoVector remainder(sources);
    while (!remainder.is_empty()) {
      const std::span<iovec> elements = remainder.get_next_elements();
      const ssize_t count =
          pwritev(descriptor.get(), elements.data(), static_cast<int>(elements.size()), static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count <= 0) return make_file_error("write", path_, count == 0 ? ENOSPC : errno);
      offset += count;
      remainder.consume_bytes(count);
    }
    return {};
  }

  Status handle_sync_failure(std::string_view operation) {
    const int error_number = errno;
    // Linux marks the unwritten pages clean and keeps them, so a restarted process would take them for durable data.
    std::ignore = evict_cached_pages();
    return make_file_error(operation, path_, error_number);
  }

  // tmpfs rejects RWF_NOWAIT.
  int get_non_blocking_flags() const { return is_in_memory_ ? 0 : RWF_NOWAIT; }

  // Returns the number of bytes filled. If it is short, errno holds the cause.
  size_t read_available(uint64_t offset, MutableByteSpan destination, int flags) {
    size_t filled_bytes = 0;
    while (filled_bytes < destination.size()) {
      const MutableByteSpan rest = destination.subspan(filled_bytes);
      const iovec vector{rest.data(), rest.size()};
      const ssize_t count = preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset + filled_bytes), flags);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) break;
      if (count == 0) {
        // With RWF_NOWAIT, some kernels return 0 before the end of the file.
        if (flags != 0) break;
        std::ranges::fill(rest, 0);
        return destination.size();
      }
      filled_bytes += count;
    }
    return filled_bytes;
  }

  Status zero_aligned_extent(Extent extent, bool may_deallocate) {
    const WorkerPool::BlockingRegion region;
    // On a claimed block device, fallocate fails with EBUSY for every descriptor but the claim's.
    const FileDescriptor& descriptor = device_claim_.is_valid() ? device_claim_ : descriptor_;
    // On a block device, fallocate discards the dirty pages first, also if it then fails or the process is killed.
    constexpr unsigned kWriteFlags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (device_claim_.is_valid() && sync_file_range(descriptor.get(), static_cast<off_t>(extent.offset),
                                                    static_cast<off_t>(extent.length), kWriteFlags) != 0) {
      return make_file_error("sync_file_range", path_);
    }
    for (const int mode : {FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE}) {
      if (mode == FALLOC_FL_PUNCH_HOLE && !may_deallocate) continue;
      if (fallocate(descriptor.get(), mode | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(extent.offset),
                    static_cast<off_t>(extent.length)) == 0) {
        return {};
      }
      if (errno != EOPNOTSUPP && errno != EINTR) return make_file_error("fallocate", path_);
    }
    return overwrite_with_zeros(extent.offset, extent.get_end());
  }

  Status overwrite_with_zeros(uint64_t begin, uint64_t end) {
    static const Buffer zeros = Buffer::allocate_zeros(256 * kKibibyte);
    for (uint64_t offset = begin; offset < end; offset += zeros.size()) {
      RETURN_IF_ERROR(write(offset, zeros.get_span().first(std::min(zeros.size(), end - offset))));
    }
    return {};
  }

  const std::string path_;
  const FileDescriptor descriptor_;
  const bool is_block_device_;
  const bool is_in_memory_;
  const bool can_sync_extents_;
  FileDescriptor device_claim_;
  std::mutex direct_mutex_;
  FileDescriptor direct_descriptor_;
  bool rejects_direct_io_ = false;
  WriterDetector writer_detector_;
};

int get_open_flags(OpenMode mode) {
  constexpr int kCommonFlags = O_RDWR | O_CLOEXEC;
  if (mode == OpenMode::kReadOnly) return O_RDONLY | O_CLOEXEC;
  if (mode == OpenMode::kExisting) return kCommonFlags;
  if (mode == OpenMode::kCreateNew) return kCommonFlags | O_CREAT | O_EXCL;
  return kCommonFlags | O_CREAT | (mode == OpenMode::kTruncate ? O_TRUNC : 0);
}

}  // namespace

std::unexpected<Error> make_file_error(std::string_view operation, const std::string& path, int error_number) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG) code = ErrorCode::kNoSpace;
  return make_error(code, "{} failed for path={}: {}", operation, path, std::system_category().message(error_number));
}

Result<std::shared_ptr<File>> PosixFileSystem::open_file(const std::string& path, OpenMode mode) {
  FileDescriptor descriptor(open(path.c_str(), get_open_flags(mode), S_IRUSR | S_IWUSR));
  if (!descriptor.is_valid()) return make_file_error("open", path);
  struct stat status{};
  struct statfs file_system_status{};
  if (fstat(descriptor.get(), &status) != 0 || fstatfs(descriptor.get(), &file_system_status) != 0) {
    return make_file_error("fstat", path);
  }
  const bool is_block_device = S_ISBLK(status.st_mode);
  if (!is_block_device && !S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kIoError, "path={} is neither a regular file nor a block device", path);
  }
  return std::make_shared<PosixFile>(path, std::move(descriptor), is_block_device, file_system_status.f_type);
}

Result<std::unique_ptr<VolatileFile>> PosixFileSystem::open_volatile_file(const std::string& path,
                                                                          uint64_t size_bytes) {
  const FileDescriptor descriptor(open(path.c_str(), get_open_flags(OpenMode::kCreateIfMissing), S_IRUSR | S_IWUSR));
  if (!descriptor.is_valid()) return make_file_error("open", path);
  return map_volatile_file(path, descriptor, size_bytes);
}

Status PosixFileSystem::create_directories(const std::string& path) {
  if (path.empty()) return {};
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    // Its creator may be another thread that has not synced yet, or a process that was killed before it did. Only a
    // parent that is writable can hold such an entry.
    const std::string parent = path + "/..";
    return access(parent.c_str(), R_OK | W_OK) == 0 ? sync_directory(parent) : Status();
  }
  const std::string parent = std::filesystem::path(path).parent_path();
  RETURN_IF_ERROR(create_directories(parent));
  if (mkdir(path.c_str(), S_IRWXU) != 0) {
    const int error_number = errno;
    if (!std::filesystem::is_directory(path, error)) return make_file_error("mkdir", path, error_number);
  }
  return sync_directory(parent);
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_file_error("readdir", path, error.value());
  std::ranges::sort(names);
  return names;
}

Status PosixFileSystem::rename_path(const std::string& old_path, const std::string& new_path) {
  if (rename(old_path.c_str(), new_path.c_str()) != 0) return make_file_error("rename", old_path);
  return {};
}

Status PosixFileSystem::link_file(const std::string& existing_path, const std::string& new_path) {
  if (link(existing_path.c_str(), new_path.c_str()) != 0) return make_file_error("link", existing_path);
  return {};
}

Status PosixFileSystem::remove_path(const std::string& path) {
  const WorkerPool::BlockingRegion region;
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return make_file_error("remove", path, error.value());
  return {};
}

Status PosixFileSystem::sync_directory(const std::string& path) {
  const WorkerPool::BlockingRegion region;
  const FileDescriptor descriptor(open(path.empty() ? "." : path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() || fsync(descriptor.get()) != 0) return make_file_error("fsync", path);
  return {};
}

Result<DiskSpace> PosixFileSystem::get_disk_space(const std::string& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  if (error) return make_file_error("statvfs", path, error.value());
  return DiskSpace{.total_bytes = space.capacity, .available_bytes = space.available};
}

Result<std::string> PosixFileSystem::find_mount_point(const std::string& path) {
  std::error_code error;
  std::filesystem::path directory = std::filesystem::weakly_canonical(path, error);
  if (error) return make_file_error("realpath", path, error.value());
  std::optional<dev_t> device;
  std::filesystem::path mount_point = "/";
  while (directory.has_relative_path()) {
    directory = directory.parent_path();
    struct stat status{};
    if (stat(directory.empty() ? "." : directory.c_str(), &status) != 0) {
      if (errno == ENOENT) continue;
      return make_file_error("stat", directory);
    }
    if (device.value_or(status.st_dev) != status.st_dev) break;
    device = status.st_dev;
    mount_point = directory;
  }
  return mount_point.string();
}

}  // namespace tidemark
