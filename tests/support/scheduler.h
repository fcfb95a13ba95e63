// The event queue and the clock that all simulated processes share. Single-threaded.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/execution/runtime.h"
#include "support/seeded_random.h"

namespace tidemark {

// The owner of events. Those of a suspended process are deferred, and those of a dead one are dropped.
struct SimulatedProcess {
  enum class State : uint8_t { kRunning, kSuspended, kDead };

  bool is_dead() const { return state == State::kDead; }

  std::string name;
  State state = State::kRunning;
  std::function<void()> on_event;  // Optional. Called after each event of the live process.
  Duration event_duration{};       // The CPU time of each event. Later events queue behind it.
  Duration cpu_idle_time{};        // When the queued events will have run.
};

using ProcessPointer = std::shared_ptr<SimulatedProcess>;

// Must outlive its timers. At most one may run per thread, because it drains the thread's ReadyQueue.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  ~Scheduler();

  // The simulated time since construction.
  Duration get_time() const { return time_; }
  SeededRandom& get_random() { return random_; }
  uint64_t get_event_count() const { return event_count_; }
  // A hash of the times and order of all events so far. Two runs of one seed must agree on it.
  uint64_t get_trace_hash() const { return trace_hash_; }
  // Returns nullptr outside the event of a process.
  const SimulatedProcess* get_current_process() const { return current_process_.get(); }

  // `process` may be null for an event that belongs to none.
  void schedule(Duration delay, ProcessPointer process, Callback callback);
  [[nodiscard]] std::unique_ptr<Timer> start_timer(Duration delay, ProcessPointer process, Callback callback);
  // Makes a suspended process run again, starting with its deferred events.
  void resume_process(const ProcessPointer& process);

  void run_for(Duration duration);
  // Runs events until `predicate` holds. Returns false if `timeout` elapses first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 10min);

  // Runs events until `task` returns. Aborts if `timeout` elapses first.
  template <typename T>
  T run_until_complete(Task<T> task, Duration timeout = 10min) {
    TaskScope scope;
    if constexpr (std::is_void_v<T>) {
      scope.spawn(std::move(task));
      run_until_empty(scope, timeout);
    } else {
      std::optional<T> result;
      scope.spawn(detail::store_result(std::move(task), result));
      run_until_empty(scope, timeout);
      return std::move(*result);
    }
  }

 private:
  class EventTimer;

  struct Event {
    ProcessPointer process;
    Callback callback;
    EventTimer* timer = nullptr;
    bool has_cpu_reservation = false;
  };
  // The due time and a sequence number. Deferred events have the time Duration::max().
  using EventQueue = std::map<std::pair<Duration, uint64_t>, Event>;

  EventQueue::iterator insert_event(Duration due_time, Event event);
  void run_next_event();
  void run_until_empty(const TaskScope& scope, Duration timeout);

  SeededRandom random_;
  EventQueue events_;
  Duration time_{};
  uint64_t next_sequence_number_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  ProcessPointer current_process_;
};

}  // namespace tidemark
