#include "io/files/mapped_volatile_file.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <mutex>

#include "base/check.h"
#include "base/object_bytes.h"
#include "io/files/mount_instance.h"
#include "io/system/process_status.h"

namespace tidemark {
namespace {

constexpr size_t kBootIdBytes = 56;                               // Padded with zeros.
constexpr size_t kHeaderBytes = kBootIdBytes + sizeof(uint64_t);  // It ends with read_mount_instance.

// The kernel evicts the idle pages of a larger file, so its user needs a small one as proof that it is current.
constexpr size_t kMaximumCheckedBytes = 8192;

// The mapping that this thread is accessing, for the signal handler.
thread_local std::atomic<void*> accessed_mapping = nullptr;
thread_local std::atomic<size_t> accessed_mapping_bytes = 0;
thread_local std::atomic<sigjmp_buf*> abort_target = nullptr;  // During try_write.
struct sigaction previous_bus_action;

// The faulting instruction runs again after the return, on anonymous memory or with the previous handler.
void handle_bus_error(int signal_number) {
  // NOLINTNEXTLINE(cert-err52-cpp,modernize-avoid-setjmp-longjmp): it only leaves memcpy.
  if (sigjmp_buf* target = abort_target.exchange(nullptr)) siglongjmp(*target, 1);
  void* mapping = accessed_mapping.load(std::memory_order_relaxed);
  if (mapping == nullptr ||
      mmap(mapping, accessed_mapping_bytes.load(std::memory_order_relaxed), PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    sigaction(signal_number, &previous_bus_action, nullptr);
  }
}

void install_bus_error_handler() {
  struct sigaction action{};
  action.sa_handler = handle_bus_error;
  sigaction(SIGBUS, &action, &previous_bus_action);
}

class MappedVolatileFile final : public VolatileFile {
 public:
  MappedVolatileFile(void* mapping, size_t file_bytes)
      : mapping_(static_cast<uint8_t*>(mapping)), file_bytes_(file_bytes) {}
  MappedVolatileFile(const MappedVolatileFile&) = delete;
  ~MappedVolatileFile() override { munmap(mapping_, file_bytes_); }

  void read(uint64_t offset, MutableByteSpan destination) override {
    copy_bytes(destination.data(), get_address(offset, destination.size()), destination.size());
  }

  void write(uint64_t offset, ByteSpan source) override {
    copy_bytes(get_address(offset, source.size()), source.data(), source.size());
  }

  bool try_write(uint64_t offset, ByteSpan source) override {
    sigjmp_buf target;
    // NOLINTNEXTLINE(cert-err52-cpp,modernize-avoid-setjmp-longjmp): see handle_bus_error.
    if (sigsetjmp(target, /*savemask=*/1) != 0) return false;
    abort_target = &target;
    std::memcpy(get_address(offset, source.size()), source.data(), source.size());
    abort_target = nullptr;
    return true;
  }

  void write_header(const std::string& content) { copy_bytes(mapping_, content.data(), kHeaderBytes); }

  bool is_header_cached() const {
    unsigned char residency = 0;
    return mincore(mapping_, kHeaderBytes, &residency) == 0 && (residency & 1) != 0;
  }

 private:
  uint8_t* get_address(uint64_t offset, size_t length) const {
    TIDEMARK_CHECK(kHeaderBytes + offset + length <= file_bytes_, "offset={} length={} exceeds a volatile file", offset,
                   length);
    return mapping_ + kHeaderBytes + offset;
  }

  void copy_bytes(void* destination, const void* source, size_t length) const {
    accessed_mapping_bytes.store(file_bytes_, std::memory_order_relaxed);
    accessed_mapping.store(mapping_, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    std::memcpy(destination, source, length);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    accessed_mapping.store(nullptr, std::memory_order_relaxed);
  }

  uint8_t* mapping_;
  size_t file_bytes_;
};

Result<std::string> build_empty_content(size_t file_bytes, uint64_t mount_instance) {
  std::string content = read_boot_id();
  if (content.empty() || content.size() > kBootIdBytes)
    return make_error(ErrorCode::kIoError, "/proc provides no boot identifier");
  content.resize(kBootIdBytes);
  content += to_text(get_object_bytes(mount_instance));
  content.resize(file_bytes);
  return content;
}

bool is_on_tmpfs(const FileDescriptor& descriptor) {
  struct statfs status{};
  return fstatfs(descriptor.get(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

// Returns an empty string unless the file has `file_bytes`.
std::string read_header(const FileDescriptor& descriptor, size_t file_bytes) {
  std::string content(file_bytes, '\0');
  const bool is_complete = pread(descriptor.get(), content.data(), content.size(), 0) == std::ssize(content);
  return content.substr(0, is_complete ? kHeaderBytes : 0);
}

}  // namespace

Result<std::unique_ptr<VolatileFile>> map_volatile_file(const std::string& path, const FileDescriptor& descriptor,
                                                        uint64_t size_bytes) {
  const size_t file_bytes = kHeaderBytes + size_bytes;
  static std::once_flag handler_flag;
  std::call_once(handler_flag, install_bus_error_handler);
  const auto make_mapping_error = [&path](std::string_view operation, int error_number) {
    return make_error(ErrorCode::kIoError, "{} failed for path={}: {}", operation, path,
                      std::system_category().message(error_number));
  };
  const uint64_t mount_instance = read_mount_instance(descriptor);
  ASSIGN_OR_RETURN(const std::string empty_content, build_empty_content(file_bytes, mount_instance));
  void* mapping = mmap(nullptr, file_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (mapping == MAP_FAILED) return make_mapping_error("mmap", errno);
  auto file = std::make_unique<MappedVolatileFile>(mapping, file_bytes);
  // A file on a disk is outdated if its file system was mounted again after losing its cache. No page is cached then.
  const bool is_cached = size_bytes > kMaximumCheckedBytes || is_on_tmpfs(descriptor) || file->is_header_cached();
  const std::string header = read_header(descriptor, file_bytes);
  const bool has_same_header = header == empty_content.substr(0, kHeaderBytes);
  // Otherwise the kernel has only evicted the page, after writing it. syncfs reports the file system's failed
  // writebacks, also those of evicted inodes.
  if (has_same_header && (is_cached || (mount_instance != 0 && syncfs(descriptor.get()) == 0))) return file;
  // Version 0.4.0 stored no mount instance, and a copied file has another one.
  if (is_cached && header.starts_with(empty_content.substr(0, kBootIdBytes))) {
    file->write_header(empty_content);
    return file;
  }
  const ssize_t written_bytes = pwrite(descriptor.get(), empty_content.data(), file_bytes, 0);
  if (written_bytes != std::ssize(empty_content))
    return make_mapping_error("write", written_bytes < 0 ? errno : ENOSPC);
  return file;
}

}  // namespace tidemark
