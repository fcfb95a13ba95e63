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
  // Returns a position up to which no missing base needs the journal's log, or nullopt if none is known.
  std::optional<StreamPosition> find_releasable_position(const archive::StreamView& view) const;

 private:
  // Returns the oldest image that the journal can read.
  Gsn get_journal_floor_gsn() const;
  std::vector<archive::GsnInterval> list_intervals_without_base(const archive::StreamView& view) const;
  std::set<VolumeId> list_volume_ids() const;
  Task<Result<Buffer>> read_retained_volume(pb::QueryCopy query);
  // Fails with kFailedPrecondition instead of kLostData within a fetch, so that no base marks those sectors as lost.
  Task<Result<Buffer>> read_base_image(pb::QueryCopy query);
  // Stores the journal's oldest readable image from `lowest_gsn` on. It fails once trimming passes `last_gsn`.
  Task<Result<bool>> write_base(Gsn lowest_gsn, Gsn last_gsn = kMaximumGsn);
  // Makes the log before the newest base readable, as far as the journal still has it.
  Task<Result<bool>> write_earlier_base();
  // Stores an image that is readable in `view`. `superseded_after_gsn` is as in pb::ArchiveSpan.
  Task<Result<bool>> write_snapshot(std::shared_ptr<const archive::StreamView> view, Gsn at,
                                    std::optional<Gsn> superseded_after_gsn);
  Task<Result<bool>> supersede_standby_log();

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
  // The next snapshot of a passive direction, and when it is due.
  Gsn standby_snapshot_gsn_;
  MonotonicTime standby_snapshot_time_ = MonotonicTime::min();
};

}  // namespace tidemark
