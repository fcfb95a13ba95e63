#include "support/scheduler.h"

namespace tidemark {

class Scheduler::EventTimer final : public Timer {
 public:
  explicit EventTimer(Scheduler& scheduler) : scheduler_(scheduler) {}
  ~EventTimer() override {
    // The callback is destroyed after the queue is consistent again, because it may own other timers.
    if (position) scheduler_.events_.extract(*position);
  }

  std::optional<EventQueue::iterator> position;

 private:
  Scheduler& scheduler_;
};

Scheduler::~Scheduler() {
  while (!events_.empty()) {
    const auto entry = events_.extract(events_.begin());
    if (entry.mapped().timer != nullptr) entry.mapped().timer->position.reset();
  }
}

void Scheduler::schedule(Duration delay, ProcessPointer process, Callback callback) {
  insert_event(time_ + delay, {std::move(process), std::move(callback)});
}

std::unique_ptr<Timer> Scheduler::start_timer(Duration delay, ProcessPointer process, Callback callback) {
  constexpr Duration kMaximumDelay = Duration::max() / 2;
  auto timer = std::make_unique<EventTimer>(*this);
  insert_event(time_ + std::clamp(delay, 0us, kMaximumDelay), {std::move(process), std::move(callback), timer.get()});
  return timer;
}

void Scheduler::resume_process(const ProcessPointer& process) {
  if (process->state == SimulatedProcess::State::kSuspended) process->state = SimulatedProcess::State::kRunning;
  for (auto next = events_.lower_bound({Duration::max(), 0}); next != events_.end();) {
    const auto entry = next++;
    if (entry->second.process == process) insert_event(time_, std::move(events_.extract(entry).mapped()));
  }
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = time_ + timeout;
  ReadyQueue::get_current().run_ready_tasks();
  while (!predicate()) {
    if (events_.empty() || events_.begin()->first.first > deadline) {
      time_ = deadline;
      return false;
    }
    run_next_event();
  }
  return true;
}

Scheduler::EventQueue::iterator Scheduler::insert_event(Duration due_time, Event event) {
  const auto position = events_.try_emplace({due_time, next_sequence_number_++}, std::move(event)).first;
  if (position->second.timer != nullptr) position->second.timer->position = position;
  return position;
}

void Scheduler::run_next_event() {
  time_ = events_.begin()->first.first;
  trace_hash_ = (trace_hash_ ^ time_.count() ^ (events_.begin()->first.second << 32)) * 0x100000001b3;
  Event event = std::move(events_.extract(events_.begin()).mapped());
  if (event.process && event.process->state == SimulatedProcess::State::kSuspended) {
    insert_event(Duration::max(), std::move(event));
    return;
  }
  if (SimulatedProcess* process = event.process.get();
      process != nullptr && !std::exchange(event.has_cpu_reservation, true)) {
    process->cpu_idle_time = std::max(process->cpu_idle_time, time_) + process->event_duration;
    if (process->cpu_idle_time > time_) {
      insert_event(process->cpu_idle_time, std::move(event));
      return;
    }
  }
  if (event.timer != nullptr) event.timer->position.reset();
  ++event_count_;
  current_process_ = event.process;
  if (!event.process || !event.process->is_dead()) event.callback();
  event.callback = nullptr;
  ReadyQueue::get_current().run_ready_tasks();
  current_process_.reset();
  if (event.process && event.process->on_event && !event.process->is_dead()) {
    event.process->on_event();
    ReadyQueue::get_current().run_ready_tasks();
  }
}

void Scheduler::run_until_empty(const TaskScope& scope, Duration timeout) {
  TIDEMARK_CHECK(run_until([&scope] { return scope.is_empty(); }, timeout),
                 "the task did not finish within simulated timeout_ms={}", timeout / 1ms);
}

}  // namespace tidemark
