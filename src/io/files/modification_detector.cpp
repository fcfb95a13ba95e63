#include "io/files/modification_detector.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/statfs.h>

#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <utility>

#include "base/log.h"

namespace tidemark {
namespace {

std::string format_file_id(const void* file_system_id, const file_handle& handle) {
  return std::string(static_cast<const char*>(file_system_id), sizeof(fsid_t))
      .append(reinterpret_cast<const char*>(&handle), sizeof(handle) + handle.handle_bytes);
}

// Returns the identifier by which events name the file, or an empty string with errno.
std::string read_file_id(int descriptor) {
  alignas(file_handle) std::array<uint8_t, sizeof(file_handle) + MAX_HANDLE_SZ> bytes{};
  auto* handle = reinterpret_cast<file_handle*>(bytes.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  struct statfs status{};
  int mount_id = 0;
  if (fstatfs(descriptor, &status) != 0 || name_to_handle_at(descriptor, "", handle, &mount_id, AT_EMPTY_PATH) != 0)
    return "";
  return format_file_id(&status.f_fsid, *handle);
}

// One for the process, because a user may have only 128 groups by default. The kernel merges the events of one process
// and file, so this process's writes do not fill it.
class EventQueue {
 public:
  static EventQueue& get_instance() {
    static auto* const queue = new EventQueue();
    return *queue;
  }

  // The calls that name a file can wait for its storage, so they run without the lock. Sets errno on failure.
  bool add_file(int descriptor) {
    if (!group_.is_valid()) errno = initialization_error_;
    std::string file_id = group_.is_valid() ? read_file_id(descriptor) : "";
    if (file_id.empty() || fanotify_mark(group_.get(), FAN_MARK_ADD, FAN_MODIFY, descriptor, nullptr) != 0)
      return false;
    const std::scoped_lock lock(mutex_);
    files_[descriptor] = {std::move(file_id)};
    return true;
  }

  void remove_file(int descriptor) {
    fanotify_mark(group_.get(), FAN_MARK_REMOVE, FAN_MODIFY, descriptor, nullptr);
    const std::scoped_lock lock(mutex_);
    files_.erase(descriptor);
  }

  bool take_modification(int descriptor) {
    const std::scoped_lock lock(mutex_);
    alignas(fanotify_event_metadata) std::array<uint8_t, 8192> bytes{};
    for (ssize_t size = 0; (size = read(group_.get(), bytes.data(), bytes.size())) > 0;) {
      // Events are aligned to only 4 bytes.
      fanotify_event_metadata event{};
      for (size_t offset = 0; std::cmp_less(offset, size); offset += event.event_len) {
        std::memcpy(&event, bytes.data() + offset, sizeof(event));
        apply_event(event, bytes.data() + offset + event.metadata_len);
      }
      // Under load, this process's next write has added an event by now.
      if (std::cmp_less(size, bytes.size() / 2)) break;
    }
    return std::exchange(files_.at(descriptor).is_modified, false);
  }

 private:
  struct MarkedFile {
    std::string id;
    bool is_modified = false;
  };

  void apply_event(const fanotify_event_metadata& event, const uint8_t* information) {
    const bool has_overflowed = (event.mask & FAN_Q_OVERFLOW) != 0;
    if (!has_overflowed && event.pid == getpid()) return;
    const auto* record = reinterpret_cast<const fanotify_event_info_fid*>(information);
    const std::string file_id =
        has_overflowed ? "" : format_file_id(&record->fsid, *reinterpret_cast<const file_handle*>(record->handle));
    for (auto& [descriptor, file] : files_) file.is_modified = file.is_modified || has_overflowed || file.id == file_id;
  }

  const FileDescriptor group_{fanotify_init(FAN_CLASS_NOTIF | FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY)};
  const int initialization_error_ = errno;
  std::mutex mutex_;
  std::map<int, MarkedFile> files_;  // By descriptor.
};

}  // namespace

ModificationDetector::~ModificationDetector() {
  if (is_marked_) EventQueue::get_instance().remove_file(descriptor_);
}

bool ModificationDetector::detect_modification(const FileDescriptor& descriptor) {
  if (std::exchange(descriptor_, descriptor.get()) < 0) {
    is_marked_ = EventQueue::get_instance().add_file(descriptor_);
    if (!is_marked_) spdlog::warn("fanotify_unavailable error={}", std::system_category().message(errno));
  }
  return is_marked_ && EventQueue::get_instance().take_modification(descriptor_);
}

}  // namespace tidemark
