// A mutex for each key that is in use.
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

  // Waits until no other slot of `key` exists.
  Task<Slot> acquire_slot(std::string key) {
    std::erase_if(semaphores_, [](const auto& entry) { return entry.second.expired(); });
    Slot slot;
    slot.semaphore = semaphores_[key].lock();
    if (!slot.semaphore) semaphores_[key] = slot.semaphore = std::make_shared<Semaphore>();
    slot.reservation = co_await slot.semaphore->acquire();
    co_return slot;
  }

 private:
  std::map<std::string, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace tidemark
