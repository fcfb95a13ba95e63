// Orders the backfills of one appliance, and gives them a minimum share of its bandwidth. It does no I/O.
#pragma once

#include <map>
#include <string>

#include "base/synchronization.h"

namespace tidemark {

// Descending. An update begins from a usable base, so it is usually far shorter than a whole snapshot.
enum class BackfillPriority : uint8_t { kSingleCopyUpdate, kSingleCopySnapshot, kRedundant };

// Transfers that share the bandwidth equally all end last, so only a few begin at once. One that has begun is never
// suspended. The scheduler must outlive its entries and shares.
class BackfillScheduler {
 public:
  static constexpr size_t kConcurrentTransferCount = 4;

  // Keeps a transfer's position in the queue, also while that runs.
  class QueueEntry {
   public:
    QueueEntry(BackfillScheduler& scheduler, BackfillPriority priority, std::string holder);
    QueueEntry(const QueueEntry&) = delete;
    ~QueueEntry();

    // The first transfer from each holder may begin too, so a slow or hung holder delays only its own.
    bool may_begin() const;

   private:
    BackfillScheduler& scheduler_;
    const std::multimap<BackfillPriority, std::string>::iterator position_;
  };

  // Exists while a transfer from or to this appliance is being read.
  class Share {
   public:
    explicit Share(BackfillScheduler& scheduler) : scheduler_(scheduler) { ++scheduler_.share_count_; }
    Share(const Share&) = delete;
    ~Share() { --scheduler_.share_count_; }

    // The rate that the transfer keeps under any load, while the appliance appends `appended_bytes_per_second`.
    uint64_t get_guaranteed_bytes_per_second(double appended_bytes_per_second) const;

   private:
    BackfillScheduler& scheduler_;
  };

  // Notified when an entry leaves the queue.
  Signal& get_advance_signal() { return advanced_; }

 private:
  std::multimap<BackfillPriority, std::string> queue_;  // The values are holders, in the order of arrival.
  size_t share_count_ = 0;
  Signal advanced_;
};

}  // namespace tidemark
