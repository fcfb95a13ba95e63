// Makes a primary's appends wait: for the coordinator's limit on the log above the trim point, and for the rate limit
// of a copy whose trimming is behind.
#pragma once

#include <map>
#include <string>

#include "recovery/replication/backup_link.h"
#include "recovery/storage/copy_maintenance.h"

namespace tidemark {

using BackupLinks = std::map<std::string, BackupLink>;

// Lives for one view, and starts with a provisional log limit just above the log's size. A child stream has no log
// limit. The arguments must outlive it.
class LogLimiter {
 public:
  LogLimiter(LocalCopy& copy, CopyMaintenance& maintenance, ReplicationWindow& window, BackupLinks& links);

  // 0 removes the limit.
  void set_log_limit(uint64_t limit_bytes);
  pb::LogDemand measure_demand();

  // Returns when a batch of `batch_bytes` may be appended, or kUnavailable after kHandlerTimeout.
  Task<Status> wait_for_room(uint64_t batch_bytes);
  void record_append(uint64_t batch_bytes);

 private:
  void measure_occupied_bytes();
  bool has_log_room(uint64_t batch_bytes);
  // Returns how long the next append must wait at the lowest current rate limit of the copies.
  Duration update_pacing_delay();
  void log_delay(Duration delay);

  LocalCopy& copy_;
  CopyMaintenance& maintenance_;
  ReplicationWindow& window_;
  BackupLinks& links_;
  uint64_t limit_bytes_ = 0;
  MonotonicTime limit_time_;
  uint64_t occupied_bytes_ = 0;  // At the last measurement, plus the appends since.
  uint64_t waiting_bytes_ = 0;
  double unpaced_bytes_ = 0;  // Appended, and not yet covered by the rate limit at pacing_time_.
  MonotonicTime pacing_time_;
  Gsn reported_trim_cut_;               // At the last measure_demand.
  StreamPosition reported_position_;    // Committed at the last measure_demand.
  MonotonicTime commit_progress_time_;  // When that last found commits advancing, or none pending.
  Duration unlogged_delay_{};
};

}  // namespace tidemark
