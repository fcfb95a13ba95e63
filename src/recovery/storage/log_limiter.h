// Keeps a primary's log within the coordinator's limit, by making appends wait for a trim.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "recovery/replication/backup_link.h"
#include "recovery/storage/copy_maintenance.h"

namespace tidemark {

using BackupLinks = std::map<std::string, BackupLink>;

// Lives for one view, and starts with a provisional limit just above the log's size. A child stream has no limit. The
// arguments must outlive it.
class LogLimiter {
 public:
  // `poll_backups` makes the backups report their state.
  LogLimiter(const LocalCopy& copy, CopyMaintenance& maintenance, ReplicationWindow& window, BackupLinks& links,
             std::function<void()> poll_backups);

  // 0 removes the limit.
  void set_log_limit(uint64_t limit_bytes);
  pb::LogDemand measure_demand();

  // Returns when a batch of `batch_bytes` may be appended, or kUnavailable after kHandlerTimeout.
  Task<Status> wait_for_room(uint64_t batch_bytes);
  void record_append(uint64_t batch_bytes) { occupied_bytes_ += batch_bytes; }

 private:
  // Updates occupied_bytes_, and returns the largest backlog of trimming among the copies.
  uint64_t measure_logs();
  bool has_log_room(uint64_t batch_bytes);
  void log_delay(Duration delay);

  const LocalCopy& copy_;
  CopyMaintenance& maintenance_;
  ReplicationWindow& window_;
  BackupLinks& links_;
  const std::function<void()> poll_backups_;
  uint64_t limit_bytes_ = 0;
  MonotonicTime limit_time_;
  uint64_t occupied_bytes_ = 0;  // At the last measurement, plus the appends since.
  uint64_t waiting_bytes_ = 0;
  StreamPosition reported_position_;    // Committed at the last measure_demand.
  MonotonicTime commit_progress_time_;  // When that last found commits advancing, or none pending.
  Duration unlogged_delay_{};
};

}  // namespace tidemark
