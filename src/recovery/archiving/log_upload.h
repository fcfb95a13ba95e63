// Appends a primary's committed batches to its archived stream.
#pragma once

#include "archive/archive_pool.h"
#include "archive/stream_writer.h"
#include "recovery/archiving/stream_archiver.h"

namespace tidemark {

class LogUpload {
 public:
  LogUpload(const ArchivedPrimary& primary, ObjectStore& object_store, archive::StreamWriter& writer,
            archive::DeviceLimits& limits)
      : primary_(primary), object_store_(object_store), writer_(writer), limits_(limits) {}

  // Makes the writer's log a prefix of the journal's. `continuity` is the result for the view that the writer has
  // opened, and must be one that permits writes. It precedes every other use of the writer.
  Task<Status> join_log(pb::LogContinuity continuity);
  // Does nothing until an upload is due. Returns whether the next one is. kNoSpace if the store is full.
  Task<Result<bool>> upload_next_batches();
  // Whether the store's space has limited the size of the last upload.
  bool is_store_nearly_full() const { return is_store_nearly_full_; }
  // Tells this appliance's other streams the space that they must leave, and returns it.
  uint64_t update_reserve(uint64_t uploading_bytes = 0);

 private:
  uint64_t estimate_snapshot_bytes(uint64_t added_log_bytes) const;
  // Returns the size of the next upload that leaves room for the groups' next snapshots.
  Task<Result<uint64_t>> compute_upload_limit();
  // Continues from the start of the journal's log if that is possible and `may_use_log` is set, or else from its end.
  // Returns false if the journal has not passed the archived GSNs. `is_unverified` is as in StreamWriter::restart_log.
  Task<Result<bool>> restart_log(bool may_use_log, bool is_unverified = false);

  const ArchivedPrimary& primary_;
  ObjectStore& object_store_;
  archive::StreamWriter& writer_;
  archive::DeviceLimits& limits_;
  MonotonicTime due_time_ = primary_.copy.get_time();
  bool is_store_nearly_full_ = false;
  uint64_t pending_bytes_ = 0;  // Of the next upload, or 0 if the last one has reached the end of the log.
};

}  // namespace tidemark
