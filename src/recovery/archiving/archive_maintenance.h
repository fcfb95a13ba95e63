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
  // Fails with kFailedPrecondition instead of kLostData within a fetch, so that no base marks those sectors as lost.
  Task<Result<Buffer>> read_base_image(pb::QueryCopy query);
  // Stores the journal's oldest readable image from `lowest_gsn` on. It fails once trimming passes `last_gsn`.
  Task<Result<bool>> write_base(Gsn lowest_gsn, Gsn last_gsn = kMaximumGsn);
  // Makes the log before the newest base readable, as far as the journal still has it.
  Task<Result<bool>> write_earlier_base();

  const ArchivedPrimary& primary_;
  const LocalCopy& copy_;
  const archive::Archive archive_;
  archive::StreamWriter& writer_;
  archive::Scrubber& scrubber_;
  Semaphore& snapshot_slots_;
  bool must_write_full_base_ = false;
  std::set<Gsn> unreadable_fetch_gsns_;  // The first_gsn of each fetch in which a read has found lost data.
  std::shared_ptr<const archive::StreamView> complete_view_;  // It needs no earlier base.
  std::set<Gsn> abandoned_interval_ends_;  // Of the unreadable intervals whose base has failed permanently.
};

}  // namespace tidemark
