#include "io/event_loop.h"

#include <boost/asio/post.hpp>
#include <thread>

namespace tidemark {
namespace {

// Longer delays would overflow the nanosecond clock.
constexpr Duration kMaximumDelay = std::chrono::years(100);
// A yield that lasts longer gave the CPU to a thread that needs it. A sleeping loop would preempt that thread on its
// wakeup, so polling pauses for a multiple of the lost time.
constexpr Duration kContendedYieldTime = 500us;
constexpr int kPollingPauseFactor = 20;
constexpr Duration kMaximumPollingPause = 1s;

}  // namespace

EventLoop::EventLoop() : work_guard_(context_.get_executor()), system_timer_(context_) {}

EventLoop::~EventLoop() = default;

void EventLoop::run_until(const bool& is_done) {
  ReadyQueue& ready_queue = ReadyQueue::get_current();
  ready_queue.run_ready_tasks();
  while (!is_done) {
    if (!is_polling() || !poll_for_handler()) context_.run_one();
    ready_queue.run_ready_tasks();
    if (due_callback_) std::exchange(due_callback_, nullptr)();
  }
}

void EventLoop::run_between_handlers(Callback callback) {
  pending_callback_ = std::move(callback);
  schedule_immediate_timers();
}

void EventLoop::start_polling() {
  if (const Clock::time_point now = Clock::now(); now >= next_polling_time_) polling_end_time_ = now + kPollingPeriod;
}

bool EventLoop::poll_for_handler() {
  for (Clock::time_point now = Clock::now(); now < polling_end_time_;) {
    if (context_.poll_one() != 0) return true;
    // The thread that will send the event may be waiting for this CPU.
    std::this_thread::yield();
    const Clock::time_point previous_time = std::exchange(now, Clock::now());
    if (const Clock::duration elapsed = now - previous_time; elapsed > kContendedYieldTime) {
      next_polling_time_ = now + std::min<Clock::duration>(kPollingPauseFactor * elapsed, kMaximumPollingPause);
    }
  }
  polling_end_time_ = {};
  return false;
}

void EventLoop::post(Callback callback) { boost::asio::post(context_, std::move(callback)); }

std::unique_ptr<Timer> EventLoop::start_timer(Duration delay, Callback callback) {
  if (delay <= 0us) {
    auto timer = std::make_unique<ImmediateTimer>();
    timer->callback = std::move(callback);
    schedule_immediate_timers();
    immediate_timers_.push_back(*timer);
    return timer;
  }
  auto timer = std::make_unique<DelayedTimer>();
  timer->deadline = Clock::now() + std::min(delay, kMaximumDelay);
  timer->callback = std::move(callback);
  delayed_timers_.insert(*timer);
  arm_system_timer(timer->deadline);
  return timer;
}

void EventLoop::arm_system_timer(Clock::time_point deadline) {
  if (deadline >= armed_deadline_) return;
  armed_deadline_ = deadline;
  system_timer_.expires_at(deadline);
  system_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) run_expired_timers();
  });
}

void EventLoop::run_expired_timers() {
  const Clock::time_point now = Clock::now();
  while (!delayed_timers_.empty() && delayed_timers_.begin()->deadline <= now) {
    Callback callback = std::move(delayed_timers_.begin()->callback);
    delayed_timers_.erase(delayed_timers_.begin());
    callback();
  }
  armed_deadline_ = Clock::time_point::max();
  if (!delayed_timers_.empty()) arm_system_timer(delayed_timers_.begin()->deadline);
}

void EventLoop::schedule_immediate_timers() {
  if (!std::exchange(are_immediate_timers_scheduled_, true)) post([this] { run_immediate_timers(); });
}

void EventLoop::run_immediate_timers() {
  ImmediateTimerList timers;
  timers.swap(immediate_timers_);
  while (!timers.empty()) {
    Callback callback = std::move(timers.front().callback);
    timers.pop_front();
    callback();
  }
  ReadyQueue::get_current().run_ready_tasks();
  due_callback_ = std::exchange(pending_callback_, nullptr);
  are_immediate_timers_scheduled_ = false;
  if (!immediate_timers_.empty()) schedule_immediate_timers();
}

}  // namespace tidemark
