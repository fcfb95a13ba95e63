#include "io/event_loop.h"

#include <boost/asio/post.hpp>
#include <thread>

namespace tidemark {
namespace {

// Longer delays would overflow the nanosecond clock.
constexpr Duration kMaximumDelay = std::chrono::years(100);
// Every host polls, so its credit is close to the cost of a wakeup on a virtual machine. One thread answers the grants
// of many hosts.
constexpr Duration kHostPollingPeriod = 300us;
constexpr Duration kHostPollingCredit = 100us;
constexpr Duration kSequencerPollingPeriod = 500us;
constexpr Duration kSequencerPollingCredit = 200us;

}  // namespace

EventLoop::EventLoop()
    : work_guard_(context_.get_executor()),
      system_timer_(context_),
      polling_budgets_{{{kHostPollingPeriod, kHostPollingCredit},
                        {kHostPollingPeriod, kHostPollingCredit},
                        {kSequencerPollingPeriod, kSequencerPollingCredit}}} {}

EventLoop::~EventLoop() = default;

void EventLoop::run_until(const bool& is_done) {
  ReadyQueue& ready_queue = ReadyQueue::get_current();
  ready_queue.run_ready_tasks();
  while (!is_done) {
    if (polling_budget_ == nullptr || !poll_for_handler()) context_.run_one();
    const auto start_time = Clock::now();
    ready_queue.run_ready_tasks();
    busy_time_.store(get_busy_time() + (Clock::now() - start_time), std::memory_order_relaxed);
    if (due_callback_) std::exchange(due_callback_, nullptr)();
  }
}

void EventLoop::run_between_handlers(Callback callback) {
  pending_callback_ = std::move(callback);
  schedule_immediate_timers();
}

bool EventLoop::poll_for_handler() {
  PollingBudget& budget = *polling_budget_;
  const Clock::time_point start_time = Clock::now();
  const Clock::time_point end_time = start_time + budget.get_allowed_period(start_time);
  Clock::time_point now = start_time;
  while (now < end_time && context_.poll_one() == 0) {
    // The thread that will send the event may be waiting for this CPU. Its time is charged too, so that a loop on a
    // contended CPU sleeps, and preempts the other thread when it wakes.
    std::this_thread::yield();
    now = Clock::now();
  }
  const bool has_run_handler = now < end_time;
  if (now != start_time) budget.record_polling(start_time, now, has_run_handler);
  if (!has_run_handler) polling_budget_ = nullptr;
  return has_run_handler;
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
