// Synchronization between the coroutines of one thread. Nothing here is thread-safe.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "base/ready_queue.h"
#include "base/task.h"

namespace tidemark {

// A condition variable: `while (!condition) co_await signal.wait();`. Waiters of a destroyed Signal never resume.
class Signal {
 public:
  struct [[nodiscard]] Awaiter {
    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle) noexcept {
      waiter.handle = handle;
      signal.waiters_.push_back(waiter);
    }
    void await_resume() const noexcept {}

    Signal& signal;
    Waiter waiter;
  };

  Awaiter wait() { return Awaiter{*this}; }
  void notify_all() { ReadyQueue::get_current().append(waiters_); }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  WaiterList waiters_;
};

// A value that is set once and taken by one coroutine. Copies refer to the same value.
template <typename T>
class Promise {
 public:
  // Calls after the first are ignored.
  void set_value(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->signal.notify_all();
  }
  bool has_value() const { return state_->value.has_value(); }
  Task<T> wait_for_value() const { return take_value(state_); }

 private:
  struct State {
    std::optional<T> value;
    Signal signal;
  };

  static Task<T> take_value(std::shared_ptr<State> state) {
    while (!state->value) co_await state->signal.wait();
    co_return std::move(*state->value);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// A first-in, first-out counting semaphore. It must outlive its reservations and waiters.
class Semaphore {
 public:
  // Returns its units on destruction.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Semaphore& semaphore, uint64_t units) : semaphore_(&semaphore), units_(units) {}
    Reservation(Reservation&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), units_(other.units_) {}
    Reservation& operator=(Reservation other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(units_, other.units_);
      return *this;
    }
    ~Reservation() {
      if (semaphore_ != nullptr) semaphore_->release(units_);
    }

   private:
    Semaphore* semaphore_ = nullptr;
    uint64_t units_ = 0;
  };

  // The default capacity makes it a mutex.
  explicit Semaphore(uint64_t capacity = 1) : capacity_(capacity), available_(capacity) {}
  Semaphore(const Semaphore&) = delete;

  // A request above the capacity takes the whole capacity.
  Task<Reservation> acquire(uint64_t units = 1);
  std::optional<Reservation> try_acquire(uint64_t units = 1);

 private:
  class QueueEntry;

  void release(uint64_t units);
  void notify_first_waiter();

  uint64_t capacity_;
  uint64_t available_;
  std::list<Signal> queue_;
};

}  // namespace tidemark
