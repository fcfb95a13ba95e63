#include "io/event_loop.h"

#include <boost/asio/post.hpp>

namespace tidemark {
namespace {

// Longer delays would overflow the nanosecond clock.
constexpr Duration kMaximumDelay = std::chrono::years(100);

}  // namespace

EventLoop::EventLoop() : work_guard_(context_.get_executor()), system_timer_(context_) {}

EventLoop::~EventLoop() = default;

void EventLoop::run_until(const bool& is_done) {
  ReadyQueue& ready_queue = ReadyQueue::get_current();
  ready_queue.run_ready_tasks();
  while (!is_done) {
    context_.run_one();
    ready_queue.run_ready_tasks();
  }
}

void EventLoop::post(Callback callback) { boost::asio::post(context_, std::move(callback)); }

std::unique_ptr<Timer> EventLoop::start_timer(Duration delay, Callback callback) {
  if (delay <= 0us) {
    auto timer = std::make_unique<ImmediateTimer>();
    timer->callback = std::move(callback);
    if (immediate_timers_.empty()) post([this] { run_immediate_timers(); });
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

void EventLoop::run_immediate_timers() {
  ImmediateTimerList timers;
  timers.swap(immediate_timers_);
  while (!timers.empty()) {
    Callback callback = std::move(timers.front().callback);
    timers.pop_front();
    callback();
  }
}

}  // namespace tidemark
