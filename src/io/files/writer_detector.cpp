#include "io/files/writer_detector.h"

#include <sys/inotify.h>

#include <array>
#include <map>
#include <utility>

#include "base/log.h"
#include "io/files/exclusive_access.h"

namespace tidemark {
namespace {

// losetup opens the file before it attaches the device.
constexpr int kLoopCheckCount = 3;

struct WatchState {
  bool has_descriptor() const { return has_older_descriptor || new_open_count != 0; }

  uint32_t mask = 0;
  uint32_t new_open_count = 0;  // Of the descriptors that were opened since take_events, and not closed.
  bool has_older_descriptor = false;
};

// One for the process, because a user may have only 128 instances by default.
class EventQueue {
 public:
  static EventQueue& get_instance() {
    static auto* const queue = new EventQueue();
    return *queue;
  }

  int add_watch(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    if (!descriptor_.is_valid()) descriptor_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const int watch = descriptor_.is_valid() ? inotify_add_watch(descriptor_.get(), path.c_str(), kEventMask) : -1;
    if (watch >= 0) watches_[watch] = {};
    return watch;
  }

  void remove_watch(int watch) {
    const std::scoped_lock lock(mutex_);
    inotify_rm_watch(descriptor_.get(), watch);
    watches_.erase(watch);
  }

  WatchState take_events(int watch) {
    const std::scoped_lock lock(mutex_);
    // The events of a watched file have no name, and so a fixed size.
    alignas(inotify_event) std::array<uint8_t, 256 * sizeof(inotify_event)> bytes{};
    for (ssize_t size = 0; (size = read(descriptor_.get(), bytes.data(), bytes.size())) > 0;) {
      for (size_t offset = 0; std::cmp_less(offset, size); offset += sizeof(inotify_event)) {
        const auto* event = reinterpret_cast<const inotify_event*>(bytes.data() + offset);
        if (const auto entry = watches_.find(event->wd); entry != watches_.end())
          apply_event(entry->second, event->mask);
        if ((event->mask & IN_Q_OVERFLOW) == 0) continue;
        for (auto& [other_watch, state] : watches_) state.mask = kEventMask;
      }
    }
    WatchState& state = watches_[watch];
    return std::exchange(state, {.has_older_descriptor = state.has_descriptor()});
  }

 private:
  static constexpr uint32_t kEventMask = IN_OPEN | IN_CLOSE;

  static void apply_event(WatchState& state, uint32_t mask) {
    state.mask |= mask;
    if ((mask & IN_OPEN) != 0) ++state.new_open_count;
    if ((mask & IN_CLOSE) == 0) return;
    // inotify merges equal events, so one can stand for all closes of a process that exits.
    if (state.new_open_count == 0) state.has_older_descriptor = false;
    if (state.new_open_count > 0) --state.new_open_count;
  }

  std::mutex mutex_;
  FileDescriptor descriptor_;
  std::map<int, WatchState> watches_;
};

}  // namespace

WriterDetector::~WriterDetector() {
  if (watch_ && *watch_ >= 0) EventQueue::get_instance().remove_watch(*watch_);
}

// A brief reader, such as udev, does not count.
bool WriterDetector::is_open_elsewhere() {
  const std::scoped_lock lock(mutex_);
  return open_check_count_ > 1;
}

bool WriterDetector::detect_writer(const FileDescriptor& descriptor) {
  const std::scoped_lock lock(mutex_);
  if (!watch_) {
    watch_ = EventQueue::get_instance().add_watch(get_descriptor_path(descriptor));
    if (*watch_ < 0) spdlog::warn("inotify_unavailable error={}", std::system_category().message(errno));
  }
  const bool is_modified = modifications_.detect_modification(descriptor);
  if (*watch_ < 0) return is_modified;
  const WatchState state = EventQueue::get_instance().take_events(*watch_);
  const uint32_t events = state.mask;
  open_check_count_ = state.has_descriptor() ? open_check_count_ + 1 : 0;
  if ((events & IN_OPEN) != 0) remaining_loop_check_count_ = kLoopCheckCount;
  const bool has_loop_device = remaining_loop_check_count_ > 0 && find_loop_device(descriptor);
  if (remaining_loop_check_count_ > 0 && !has_loop_device) --remaining_loop_check_count_;
  return is_modified || has_loop_device || (events & IN_CLOSE_WRITE) != 0;
}

}  // namespace tidemark
