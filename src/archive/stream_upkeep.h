// The work that an archived stream needs even when nothing is appended to it: locks, the scrub, expiry and deletion.
#pragma once

#include "archive/retained_points.h"
#include "archive/scrubber.h"
#include "control/archive_state.pb.h"
#include "protocol/group.pb.h"

namespace tidemark::archive {

// The part of a group's lock that its store enforces. A directory enforces none.
struct ObjectLock {
  WallTime start_time = WallTime::max();  // See get_lock_start_time.
  WallTime end_time;
};

bool has_lockable_archive(const pb::GroupSettings& settings);
ObjectLock get_object_lock(const pb::GroupSettings& settings, WallTime now);

// Its steps may overlap. Each returns whether more work is pending.
class StreamUpkeep {
 public:
  StreamUpkeep(const Archive& archive, StreamWriter& writer)
      : runtime_(archive.runtime), writer_(writer), scrubber_(archive, writer) {}

  Task<Result<bool>> extend_lock(pb::GroupSettings settings);
  Task<Result<bool>> expire_objects(pb::GroupSettings settings, std::optional<RetainedPoints> points);
  Scrubber& get_scrubber() { return scrubber_; }
  // Sets the fields about sizes, locks and damage.
  void fill_report(pb::StreamArchiveReport& report) const;

 private:
  void update_unreadable_kept_gsns();

  Runtime& runtime_;
  StreamWriter& writer_;
  Scrubber scrubber_;
  std::optional<RetainedPoints> applied_points_;
  std::shared_ptr<const StreamView> checked_view_;
  std::vector<Gsn> unreadable_kept_gsns_;  // In `checked_view_`.
  size_t applied_snapshot_count_ = 0;
  MonotonicTime deletion_time_ = runtime_.get_monotonic_time();
  uint64_t undeletable_bytes_ = 0;
};

}  // namespace tidemark::archive
