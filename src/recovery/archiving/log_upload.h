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
  // Continues from the start of the journal's log if that is possible and `may_use_log` is set, or else from its end.
  Task<Result<bool>> restart_log(bool may_use_log);

  const ArchivedPrimary& primary_;
  archive::StreamWriter& writer_;
  Semaphore& upload_memory_;
  MonotonicTime due_time_ = primary_.copy.get_time();
};

}  // namespace tidemark
