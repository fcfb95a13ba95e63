#include "io/execution/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <system_error>

#include "base/scope_exit.h"

namespace tidemark {
namespace {

// Longer delays would overflow the nanosecond clock.
constexpr Duration kMaximumDelay = std::chrono::years(100);
constexpr Duration kTimerPostponementInterval = 5ms;
// Every host polls, so its credit is close to the cost of a wakeup on a virtual machine. One thread answers the grants
// of many hosts.
constexpr Duration kHostPollingPeriod = 300us;
constexpr Duration kHostPollingCredit = 100us;
constexpr Duration kSequencerPollingPeriod = 500us;
constexpr Duration kSequencerPollingCredit = 200us;

void control_epoll(const FileDescriptor& epoll, int operation, int descriptor, epoll_event event) {
  TIDEMARK_CHECK(epoll_ctl(epoll.get(), operation, descriptor, &event) == 0,
                 "epoll_ctl operation={} failed for descriptor={} with errno={}", operation, descriptor, errno);
}

FileDescriptor require_descriptor(int descriptor, const char* operation) {
  if (descriptor < 0) throw std::system_error(errno, std::system_category(), operation);
  return FileDescriptor(descriptor);
}

thread_local EventLoop* current_loop = nullptr;

}  // namespace

void expect_event_on_current_thread(ExpectedEvent event) {
  if (current_loop != nullptr) current_loop->expect_event(event);
}

Signal::Awaiter EventLoop::Watch::start_wait(uint32_t event, Signal& signal) {
  awaited_events_ |= event;
  set_events(registered_events_ | event);
  return signal.wait();
}

void EventLoop::Watch::unregister_events(uint32_t events) {
  const uint32_t pending_events = (readable_.has_waiters() ? EPOLLIN : 0U) | (writable_.has_waiters() ? EPOLLOUT : 0U);
  TIDEMARK_CHECK((events & pending_events) == 0, "descriptor={} unregisters events={} with pending_events={}",
                 descriptor_, events, pending_events);
  set_events(registered_events_ & ~events);
}

void EventLoop::Watch::handle_events(uint32_t events) {
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) events = EPOLLIN | EPOLLOUT;
  set_events(registered_events_ & (awaited_events_ | ~events));
  awaited_events_ &= ~events;
  if ((events & EPOLLIN) != 0) readable_.notify_all();
  if ((events & EPOLLOUT) != 0) writable_.notify_all();
}

void EventLoop::Watch::set_events(uint32_t events) {
  if (events == registered_events_) return;
  int operation = std::exchange(registered_events_, events) == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) {
    operation = EPOLL_CTL_DEL;
    for (epoll_event& event : loop_.unhandled_events_) {
      if (event.data.ptr == this) event.data.ptr = nullptr;
    }
  }
  control_epoll(loop_.epoll_, operation, descriptor_, {.events = events, .data = {.ptr = this}});
}

EventLoop::EventLoop()
    : epoll_(require_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_event_(require_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      system_timer_(require_descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      polling_budgets_{{{kHostPollingPeriod, kHostPollingCredit},
                        {kHostPollingPeriod, kHostPollingCredit},
                        {kSequencerPollingPeriod, kSequencerPollingCredit}}} {
  // They are edge-triggered, and so need no read.
  control_epoll(epoll_, EPOLL_CTL_ADD, wake_event_.get(), {.events = EPOLLIN | EPOLLET});
  control_epoll(epoll_, EPOLL_CTL_ADD, system_timer_.get(),
                {.events = EPOLLIN | EPOLLET, .data = {.ptr = &system_timer_}});
}

EventLoop::~EventLoop() = default;

void EventLoop::run_until(const bool& is_done) {
  current_loop = this;
  const ScopeExit reset_current_loop([] { current_loop = nullptr; });
  ReadyQueue::get_current().run_ready_tasks();
  while (!is_done) {
    wait_for_work();
    const Clock::time_point start_time = Clock::now();
    while (!is_done && !unhandled_events_.empty()) handle_next_event();
    run_posted_callbacks(is_done);
    if (is_done) break;
    if (std::exchange(has_system_timer_expired_, false)) run_expired_timers();
    run_immediate_timers();
    if (pending_callback_) std::exchange(pending_callback_, nullptr)();
    busy_time_.store(get_busy_time() + (Clock::now() - start_time), std::memory_order_relaxed);
  }
}

void EventLoop::wait_for_work() {
  if (has_callbacks()) {
    fetch_events(0);
    return;
  }
  if (polling_budget_ != nullptr && poll_for_work()) return;
  postpone_system_timer();
  // Either this thread sees the callback of a concurrent post, or that call sees the flag.
  is_sleeping_ = true;
  fetch_events(has_posted_callbacks_ ? 0 : -1);
  is_sleeping_ = false;
}

bool EventLoop::has_callbacks() const {
  return has_system_timer_expired_ || has_posted_callbacks_ || !taken_callbacks_.empty() ||
         !immediate_timers_.empty() || pending_callback_;
}

// Watches are level-triggered, so the events that are still unhandled are reported again.
bool EventLoop::fetch_events(int timeout_ms) {
  const int event_count =
      epoll_wait(epoll_.get(), event_storage_.data(), static_cast<int>(event_storage_.size()), timeout_ms);
  TIDEMARK_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait failed with errno={}", errno);
  unhandled_events_ = std::span(event_storage_).first(std::max(event_count, 0));
  for (epoll_event& event : unhandled_events_) {
    if (event.data.ptr != &system_timer_) continue;
    has_system_timer_expired_ = true;
    event.data.ptr = nullptr;
  }
  // After SIGCONT, the input that has arrived meanwhile must precede the timeouts.
  return event_count < 0 ? fetch_events(0) : event_count > 0;
}

void EventLoop::expect_event(ExpectedEvent event) {
  polling_budget_ = &polling_budgets_.at(std::to_underlying(event));
  expectation_time_ = Clock::now();
}

bool EventLoop::poll_for_work() {
  const bool has_work =
      polling_budget_->poll_until(expectation_time_, [this] { return fetch_events(0) || has_posted_callbacks_; });
  if (!has_work) polling_budget_ = nullptr;
  return has_work;
}

void EventLoop::handle_next_event() {
  const epoll_event event = unhandled_events_.front();
  unhandled_events_ = unhandled_events_.subspan(1);
  if (event.data.ptr != nullptr) static_cast<Watch*>(event.data.ptr)->handle_events(event.events);
  ReadyQueue::get_current().run_ready_tasks();
}

void EventLoop::post(Callback callback) {
  {
    const std::lock_guard lock(mutex_);
    posted_callbacks_.push_back(std::move(callback));
    has_posted_callbacks_ = true;
  }
  if (is_sleeping_ && is_sleeping_.exchange(false)) eventfd_write(wake_event_.get(), 1);
}

// The callbacks that these post wait for the next turn.
void EventLoop::run_posted_callbacks(const bool& is_done) {
  if (taken_callbacks_.empty() && has_posted_callbacks_) {
    const std::lock_guard lock(mutex_);
    taken_callbacks_.swap(posted_callbacks_);
    has_posted_callbacks_ = false;
  }
  while (!is_done && !taken_callbacks_.empty()) {
    std::exchange(taken_callbacks_.front(), nullptr)();
    taken_callbacks_.pop_front();
    ReadyQueue::get_current().run_ready_tasks();
  }
}

std::unique_ptr<Timer> EventLoop::start_timer(Duration delay, Callback callback) {
  if (delay <= 0us) {
    auto timer = std::make_unique<ImmediateTimer>();
    timer->callback = std::move(callback);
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
  const int64_t deadline_ns = deadline.time_since_epoch() / std::chrono::nanoseconds(1);
  const itimerspec setting{.it_value = {deadline_ns / std::nano::den, deadline_ns % std::nano::den}};
  timerfd_settime(system_timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

// A cancelled timer would wake an idle thread for nothing, which costs far more than the system call. A busy thread
// sleeps too often for that call.
void EventLoop::postpone_system_timer() {
  if (delayed_timers_.empty() || delayed_timers_.begin()->deadline <= armed_deadline_) return;
  const Clock::time_point now = Clock::now();
  if (now < next_postponement_time_) return;
  next_postponement_time_ = now + kTimerPostponementInterval;
  armed_deadline_ = Clock::time_point::max();
  arm_system_timer(delayed_timers_.begin()->deadline);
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
  ReadyQueue::get_current().run_ready_tasks();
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
}

}  // namespace tidemark
