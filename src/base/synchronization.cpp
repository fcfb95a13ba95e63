#include "base/synchronization.h"

#include <algorithm>

namespace tidemark {

// A position in the semaphore's queue. Leaving it, by success or cancellation, notifies the next waiter.
class Semaphore::QueueEntry {
 public:
  explicit QueueEntry(Semaphore& semaphore)
      : semaphore_(semaphore), position_(semaphore.queue_.emplace(semaphore.queue_.end())) {}
  QueueEntry(const QueueEntry&) = delete;
  ~QueueEntry() {
    semaphore_.queue_.erase(position_);
    semaphore_.notify_first_waiter();
  }

  bool is_first() const { return position_ == semaphore_.queue_.begin(); }
  Signal::Awaiter wait() { return position_->wait(); }

 private:
  Semaphore& semaphore_;
  std::list<Signal>::iterator position_;
};

Task<Semaphore::Reservation> Semaphore::acquire(uint64_t units) {
  if (auto reservation = try_acquire(units)) co_return std::move(*reservation);
  units = std::min(units, capacity_);
  QueueEntry entry(*this);
  while (!entry.is_first() || available_ < units) co_await entry.wait();
  available_ -= units;
  co_return Reservation(*this, units);
}

std::optional<Semaphore::Reservation> Semaphore::try_acquire(uint64_t units) {
  units = std::min(units, capacity_);
  if (!queue_.empty() || available_ < units) return std::nullopt;
  available_ -= units;
  return Reservation(*this, units);
}

void Semaphore::release(uint64_t units) {
  available_ += units;
  notify_first_waiter();
}

void Semaphore::notify_first_waiter() {
  if (!queue_.empty()) queue_.front().notify_all();
}

}  // namespace tidemark
