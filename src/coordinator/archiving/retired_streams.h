// The archived streams that have left the specification, and so have no primary.
#pragma once

#include "archive/stream_upkeep.h"
#include "coordinator/archiving/archive_progress.h"
#include "coordinator/group/stored_group.h"

namespace tidemark::coordinator {

// kStaleEpoch if the coordinator may be deposed. It may then lack a volume that its successor has added.
Task<Status> confirm_archive_leadership(StoredGroup& group);

// Calls must not overlap.
class RetiredStreams {
 public:
  RetiredStreams(StoredGroup& group, ArchiveProgress& progress, archive::Archive archive, uint64_t directory_id)
      : group_(group), progress_(progress), archive_(std::move(archive)), directory_id_(directory_id) {}

  // Runs the upkeep of those of `defined_ids`, and reports it in ArchiveProgress::retired_streams. Returns whether more
  // work is pending.
  Task<bool> maintain_streams(std::set<StreamId> defined_ids, std::optional<archive::RetainedPoints> points);
  // Deletes the streams that neither the specification nor `defined_ids` had at this call and the previous one. Those
  // have expired, or have never joined. Returns the bytes that stay.
  Task<Result<uint64_t>> delete_unused_streams(std::set<StreamId> defined_ids, WallTime lock_start_time);

 private:
  struct OpenStream {
    OpenStream(const archive::Archive& archive, std::unique_ptr<archive::StreamWriter> stream_writer)
        : writer(std::move(stream_writer)), upkeep(archive, *writer) {}

    std::unique_ptr<archive::StreamWriter> writer;
    archive::StreamUpkeep upkeep;
  };

  Task<Result<bool>> maintain_stream(StreamId stream_id, std::optional<archive::RetainedPoints> points);

  StoredGroup& group_;
  ArchiveProgress& progress_;
  const archive::Archive archive_;
  const uint64_t directory_id_;
  std::map<StreamId, OpenStream> open_streams_;
  std::set<std::string> unused_directories_;
};

}  // namespace tidemark::coordinator
