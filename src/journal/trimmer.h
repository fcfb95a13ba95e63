// Moves the oldest segments into the replica, and keeps the images of pins.
//
// One trim from applied_gsn A to the segment boundary B:
//   1. Each pin below B receives the blocks that the trim would take from it.
//   2. The manifest raises floor_gsn to B and records the trim as unfinished.
//   3. The replica receives the image at B. After a crash, this step is repeated.
//   4. The manifest raises applied_gsn to B, and the segments are deleted.
#pragma once

#include <set>

#include "journal/indexer.h"
#include "journal/log_writer.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class Trimmer {
 public:
  Trimmer(JournalState& state, LogWriter& log_writer, Indexer& indexer)
      : state_(state), log_writer_(log_writer), indexer_(indexer) {}

  // Does one bounded trim, and returns whether it found work.
  Result<bool> trim(Gsn trim_point, const std::set<Gsn>& pins);
  // Completes a trim that a crash or an error interrupted, if there is one.
  Status finish_interrupted_trim();
  // Removes the pins that neither `pins` nor a revert needs from the manifest.
  Status release_pins(const std::set<Gsn>& pins);
  // Frees a bounded part of a released pin's storage, and returns whether it found work.
  Result<bool> delete_released_pin();

 private:
  Result<View> make_trim_view(size_t segment_count) const;
  Status apply_and_release(const View& trim_view);

  JournalState& state_;
  LogWriter& log_writer_;
  Indexer& indexer_;
  std::vector<Gsn> released_pins_;
};

// Returns `pins` and the targets of the reverts that trimming has not applied.
std::set<Gsn> add_revert_targets(const View& view, std::set<Gsn> pins);

}  // namespace tidemark::journal
