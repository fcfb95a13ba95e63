// Moves the oldest segments into the replica, and keeps the images of pins.
//
// One trim from applied_gsn A to the segment boundary B:
//   1. Each block that the trim would take from a pin goes to the newest pin before its change.
//   2. The manifest raises floor_gsn to B and records the trim as unfinished.
//   3. The replica receives the image at B. After a crash, this step is repeated.
//   4. The manifest raises applied_gsn to B, and the segments are deleted.
#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "journal/indexer.h"
#include "journal/segment_pool.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class Trimmer {
 public:
  Trimmer(JournalState& state, SegmentPool& segment_pool, Indexer& indexer)
      : state_(state), segment_pool_(segment_pool), indexer_(indexer) {}

  // Does one bounded trim, and returns whether it found work.
  Result<bool> trim(Gsn trim_point, const std::set<Gsn>& pins);
  // Completes a trim that a crash or an error interrupted, if there is one.
  Status finish_interrupted_trim();
  // See StreamJournal::set_held_position. Thread-safe.
  void set_held_position(std::optional<StreamPosition> position);

 private:
  std::optional<StreamPosition> get_held_position();
  Result<View> make_trim_view(size_t segment_count) const;
  Status apply_and_release(const View& trim_view);

  JournalState& state_;
  SegmentPool& segment_pool_;
  Indexer& indexer_;
  std::mutex hold_mutex_;
  std::optional<StreamPosition> held_position_;
};

}  // namespace tidemark::journal
