// A semaphore for each key that is in use.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/synchronization.h"

namespace tidemark {

class SlotTable {
 public:
  // The members are in this order so that the semaphore outlives its reservation.
  struct Slot {
    Slot() = default;
    Slot(Slot&&) = default;
    Slot& operator=(Slot other) noexcept {
      std::swap(semaphore, other.semaphore);
      std::swap(reservation, other.reservation);
      return *this;
    }

    std::shared_ptr<Semaphore> semaphore;
    Semaphore::Reservation reservation;
  };

  // Returns the semaphore of `key`, which is created with `capacity` unless it has an owner.
  std::shared_ptr<Semaphore> share_semaphore(const std::string& key, uint64_t capacity) {
    std::erase_if(semaphores_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<Semaphore> semaphore = semaphores_[key].lock();
    if (!semaphore) semaphores_[key] = semaphore = std::make_shared<Semaphore>(capacity);
    return semaphore;
  }

  // Waits until no other slot of `key` exists.
  Task<Slot> acquire_slot(std::string key) {
    Slot slot;
    slot.semaphore = share_semaphore(key, 1);
    slot.reservation = co_await slot.semaphore->acquire();
    co_return slot;
  }

 private:
  std::map<std::string, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace tidemark
