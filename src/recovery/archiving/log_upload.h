// Appends a primary's committed batches to its archived stream.
#pragma once

#include "archive/stream_writer.h"
#include "recovery/archiving/stream_archiver.h"

namespace tidemark {

// Whether the archived log is a prefix of the primary's. It is not after every copy has lost archived batches.
bool continues_archived_log(Replicator& replicator, const pb::ArchivedStream& stream);

class LogUpload {
 public:
  LogUpload(const ArchivedPrimary& primary, archive::StreamWriter& writer, Semaphore& upload_memory)
      : primary_(primary), writer_(writer), upload_memory_(upload_memory) {}

  // Does nothing until an upload is due. Returns whether the next one is.
  Task<Result<bool>> upload_next_batches();

 private:
  // Records a lost history if the journal has reused archived GSNs.
  Task<Status> record_lost_history();
  // Restarts the log once the journal has a range in a term above `history`, and fails until then.
  Task<Result<bool>> restart_after_lost_history(pb::LostHistory history);
  // Continues from the start of the journal's log if that is possible and `may_use_log` is set, or else from its end.
  Task<Result<bool>> restart_log(bool may_use_log);

  const ArchivedPrimary& primary_;
  archive::StreamWriter& writer_;
  Semaphore& upload_memory_;
  MonotonicTime due_time_ = primary_.copy.get_time();
};

}  // namespace tidemark
