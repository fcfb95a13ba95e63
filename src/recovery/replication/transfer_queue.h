// Decides which of the transfers from and to one appliance run now. It does no I/O.
#pragma once

#include <map>
#include <optional>

#include "protocol/gsn.h"
#include "recovery/copy.pb.h"
#include "recovery/storage/io_scheduler.h"

namespace tidemark {

// A transfer gains only what it receives beyond its stream's writes, so many concurrent ones may never end, where a few
// at a time do. A transfer runs while the queues at both of its ends admit it. All queues use the same order, so the
// site's first transfer always runs. See journal/copy-scheduling.md.
class TransferQueue {
 public:
  static constexpr Duration kRequestLifetime = 2s;

  // `disk_scheduler` must outlive the queue.
  explicit TransferQueue(IoScheduler& disk_scheduler) : disk_scheduler_(disk_scheduler) {}

  // Adds or renews the transfer, or removes it if it has ended.
  pb::AdmitTransfer::Reply request_admission(MonotonicTime now, const pb::AdmitTransfer& request);
  // Of any stream with an in-sync copy here. Its network interface may be saturated, which no IoScheduler sees.
  void record_late_commit(MonotonicTime now);

 private:
  struct Entry {
    pb::AdmitTransfer request;
    MonotonicTime expiry_time;
    std::optional<IoScheduler::Flow> disk_flow;  // While it is admitted.
  };
  using Key = std::pair<StreamId, std::string>;  // The stream and its backup.

  bool is_admitted(const Key& key) const;

  IoScheduler& disk_scheduler_;
  std::map<Key, Entry> entries_;
  MonotonicTime yield_end_time_;
};

IoClass get_io_class(pb::AdmitTransfer::Priority priority);

}  // namespace tidemark
