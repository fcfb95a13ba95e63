#include "io/network/socket_reader.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

#include "base/units.h"
#include "io/execution/event_loop.h"
#include "io/execution/thread_priority.h"

namespace tidemark {
namespace {

constexpr size_t kChunkBytes = 256 * kKibibyte;
constexpr size_t kMaximumQueuedChunks = 16;

}  // namespace

std::unique_ptr<SocketReader> SocketReader::start(EventLoop& loop, int descriptor, Threshold threshold) {
  FileDescriptor wake_event(eventfd(0, EFD_CLOEXEC));
  if (!wake_event.is_valid()) return nullptr;
  try {
    return std::unique_ptr<SocketReader>(new SocketReader(loop, descriptor, threshold, std::move(wake_event)));
  } catch (const std::system_error&) {
    return nullptr;
  }
}

SocketReader::SocketReader(EventLoop& loop, int descriptor, Threshold threshold, FileDescriptor wake_event)
    : loop_(loop), descriptor_(descriptor), threshold_(threshold), wake_event_(std::move(wake_event)), thread_([this] {
        run_thread();
      }) {}

SocketReader::~SocketReader() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  queue_shrunk_.notify_one();
  eventfd_write(wake_event_.get(), 1);
  thread_.join();
}

Task<ReceivedBytes> SocketReader::take_bytes() {
  {
    const std::lock_guard lock(mutex_);
    is_consumer_waiting_ = true;
    if (!queue_.empty() || has_ended_) wake_consumer();
  }
  while (true) {
    co_await changed_->wait();
    const std::lock_guard lock(mutex_);
    if (!queue_.empty()) {
      ReceivedBytes bytes = std::move(queue_.front());
      queue_.pop_front();
      if (queue_.size() == kMaximumQueuedChunks / 2) queue_shrunk_.notify_one();
      co_return bytes;
    }
    if (has_ended_) co_return {};
    is_consumer_waiting_ = true;
  }
}

Task<size_t> SocketReader::try_send(Buffer bytes) {
  const Promise<size_t> sent_bytes;
  std::unique_lock lock(mutex_);
  if (has_ended_) {
    sent_bytes.set_value(0);
    return sent_bytes.wait_for_value();
  }
  pending_send_ = [this, bytes = std::move(bytes), promise = sent_bytes]() mutable {
    const ssize_t count = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    loop_.post([promise = std::move(promise), count] { promise.set_value(std::max<ssize_t>(count, 0)); });
  };
  has_pending_send_ = true;
  const bool was_sleeping = std::exchange(is_sleeping_, false);
  lock.unlock();
  if (was_sleeping) eventfd_write(wake_event_.get(), 1);
  queue_shrunk_.notify_one();
  return sent_bytes.wait_for_value();
}

void SocketReader::send_pending_bytes() {
  if (!has_pending_send_) return;
  std::unique_lock lock(mutex_);
  has_pending_send_ = false;
  Callback send_bytes = std::exchange(pending_send_, nullptr);
  lock.unlock();
  send_bytes();
}

// Requires the mutex.
void SocketReader::wake_consumer() {
  if (std::exchange(is_consumer_waiting_, false)) loop_.post([changed = changed_] { changed->notify_all(); });
}

void SocketReader::run_thread() {
  pthread_setname_np(pthread_self(), "reader");
  configure_foreground_thread();
  ReceivedBytes bytes;
  Clock::time_point period_end = Clock::now() + threshold_.period;
  uint64_t period_bytes = 0;
  while (true) {
    send_pending_bytes();
    if (bytes.end == bytes.chunk.size()) bytes = {.chunk = Buffer::allocate(kChunkBytes)};
    const std::optional<size_t> byte_count = receive_bytes(bytes.chunk.get_span().subspan(bytes.end), period_end);
    if (!byte_count) break;
    bytes.begin = bytes.end;
    bytes.end += *byte_count;
    if (!queue_bytes(bytes)) break;
    period_bytes += *byte_count;
    if (const Clock::time_point now = Clock::now(); now >= period_end) {
      if (std::exchange(period_bytes, 0) < threshold_.minimum_bytes) break;
      period_end = now + threshold_.period;
    }
  }
  {
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    wake_consumer();
  }
  send_pending_bytes();
}

std::optional<size_t> SocketReader::receive_bytes(MutableByteSpan destination, Clock::time_point deadline) {
  const ssize_t count = recv(descriptor_, destination.data(), destination.size(), 0);
  if (count > 0) return count;
  if (count == 0 || (errno != EAGAIN && errno != EINTR)) return std::nullopt;
  std::array<pollfd, 2> requests{{{.fd = descriptor_, .events = POLLIN}, {.fd = wake_event_.get(), .events = POLLIN}}};
  if (polling_budget_.poll_until(Clock::now(), [&] { return has_pending_send_ || poll(requests.data(), 1, 0) != 0; }))
    return 0;
  std::unique_lock lock(mutex_);
  if (has_pending_send_ || is_stopping_) return 0;
  is_sleeping_ = true;
  lock.unlock();
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  poll(requests.data(), requests.size(), static_cast<int>(std::max(timeout, 0ms).count()));
  if (eventfd_t value = 0; requests[1].revents != 0) eventfd_read(wake_event_.get(), &value);
  lock.lock();
  is_sleeping_ = false;
  return 0;
}

bool SocketReader::queue_bytes(const ReceivedBytes& bytes) {
  std::unique_lock lock(mutex_);
  if (bytes.is_empty()) return !is_stopping_;
  if (!queue_.empty() && queue_.back().chunk.data() == bytes.chunk.data()) {
    queue_.back().end = bytes.end;
  } else {
    queue_.push_back(bytes);
  }
  wake_consumer();
  while (queue_.size() >= kMaximumQueuedChunks && !is_stopping_) {
    if (!has_pending_send_) queue_shrunk_.wait(lock);
    // The consumer may be waiting for the memory of these replies.
    lock.unlock();
    send_pending_bytes();
    lock.lock();
  }
  return !is_stopping_;
}

}  // namespace tidemark
