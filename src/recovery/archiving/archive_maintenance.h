// The work on an archived stream that keeps its reads short: snapshots and merges.
#pragma once

#include "archive/scrubber.h"
#include "recovery/archiving/stream_archiver.h"

namespace tidemark {

// Its two steps may overlap. Each returns whether more work may be pending.
class ArchiveMaintenance {
 public:
  ArchiveMaintenance(const ArchivedPrimary& primary, archive::Archive archive, archive::StreamWriter& writer,
                     archive::Scrubber& scrubber, Semaphore& snapshot_slots)
      : primary_(primary),
        copy_(primary.copy),
        archive_(std::move(archive)),
        writer_(writer),
        scrubber_(scrubber),
        snapshot_slots_(snapshot_slots) {}

  Task<Result<bool>> write_next_snapshot();
  Task<Result<bool>> merge_next_logs();
  // Includes the archived images that the journal's images need.
  std::optional<archive::RetainedPoints> find_retention() const;

 private:
  std::set<VolumeId> list_volume_ids() const;
  Task<Result<Buffer>> read_retained_volume(pb::QueryCopy query);
  Task<Result<bool>> write_base(Gsn lowest_gsn);

  const ArchivedPrimary& primary_;
  const LocalCopy& copy_;
  const archive::Archive archive_;
  archive::StreamWriter& writer_;
  archive::Scrubber& scrubber_;
  Semaphore& snapshot_slots_;
  bool must_write_full_base_ = false;
};

}  // namespace tidemark
