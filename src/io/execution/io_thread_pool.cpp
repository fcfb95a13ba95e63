#include "io/execution/io_thread_pool.h"

#include <cmath>
#include <future>
#include <thread>

namespace tidemark {
namespace {

constexpr Duration kIoThreadPoolUpdateInterval = 100ms;
// A thread is released only if the others then stay this far below the maximum utilization.
constexpr double kShrinkMargin = 0.7;

}  // namespace

class IoThreadPool::IoThread {
 public:
  explicit IoThread(void (*configure_thread)())
      : thread_([this, configure_thread] {
          configure_thread();
          loop_.run_until(is_stopped_);
        }) {}
  ~IoThread() {
    loop_.post([this] { is_stopped_ = true; });
    thread_.join();
  }

  EventLoop& get_loop() { return loop_; }
  void wait_for_posted_callbacks() {
    std::promise<void> promise;
    const std::future<void> future = promise.get_future();
    loop_.post([promise = std::move(promise)]() mutable { promise.set_value(); });
    future.wait();
  }

 private:
  EventLoop loop_;
  bool is_stopped_ = false;
  std::thread thread_;
};

size_t compute_active_thread_count(size_t current_count, double busy_thread_count, double maximum_utilization) {
  const auto compute_count = [busy_thread_count](double utilization) {
    return static_cast<size_t>(std::max(std::ceil(busy_thread_count / utilization), 1.0));
  };
  return std::clamp(current_count, compute_count(maximum_utilization),
                    compute_count(maximum_utilization * kShrinkMargin));
}

IoThreadPool::IoThreadPool(size_t thread_limit, double maximum_utilization, void (*configure_thread)())
    : maximum_utilization_(maximum_utilization), configure_thread_(configure_thread), threads_(thread_limit) {}

// A callback can follow its user to another loop, once for a move that has begun and once for a due one.
IoThreadPool::~IoThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    update_time_ = Clock::time_point::max();
  }
  for (int round = 0; round < 3; ++round) {
    for (const auto& thread : threads_) {
      if (thread) thread->wait_for_posted_callbacks();
    }
  }
}

Status IoThreadPool::start_first_thread() {
  if (active_count_ > 0) return {};
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(start_thread(0));
  active_count_ = std::max<size_t>(active_count_, 1);
  return {};
}

Status IoThreadPool::start_thread(size_t index) {
  try {
    if (!threads_[index]) threads_[index] = std::make_unique<IoThread>(configure_thread_);
    return {};
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot start an I/O thread: {}", error.what());
  }
}

EventLoop& IoThreadPool::select_loop(size_t user_index) {
  if (const Clock::time_point now = Clock::now(); now - kIoThreadPoolUpdateInterval >= update_time_.load())
    update_active_count(now);
  return threads_[user_index % active_count_]->get_loop();
}

void IoThreadPool::update_active_count(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  const std::chrono::duration<double> elapsed_time = now - update_time_.load();
  if (elapsed_time < kIoThreadPoolUpdateInterval) return;
  Clock::duration total_busy_time{};
  for (const auto& thread : threads_) {
    if (thread) total_busy_time += thread->get_loop().get_busy_time();
  }
  const double busy_thread_count = (total_busy_time - std::exchange(total_busy_time_, total_busy_time)) / elapsed_time;
  const size_t target_count =
      std::min(compute_active_thread_count(active_count_, busy_thread_count, maximum_utilization_), threads_.size());
  size_t thread_count = 0;
  while (thread_count < target_count && start_thread(thread_count)) ++thread_count;
  active_count_ = thread_count;
  update_time_ = now;
}

}  // namespace tidemark
