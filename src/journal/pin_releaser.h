// Ends the pins that are no longer needed, and frees their storage.
//
// An older pin reads through a released pin's store. That store is therefore retired first: it stays in the manifest
// until the older pin has received the blocks that it lacks.
#pragma once

#include <set>

#include "journal/journal_state.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class PinReleaser {
 public:
  explicit PinReleaser(JournalState& state) : state_(state) {}

  // Retires the pins that neither `pins` nor a revert needs. Their images are refused from then on.
  Status retire_pins(const std::set<Gsn>& pins);
  // These two do one bounded step, and return whether they found work.
  Result<bool> merge_retired_pin();
  Result<bool> delete_released_pin();

 private:
  struct MergeCursor {
    Gsn retired_pin;
    Gsn older_pin;
    VolumeId volume_id = 0;
    uint64_t offset = 0;
  };

  // Returns whether the merge is complete.
  Result<bool> merge_next_chunks(const View& view);

  JournalState& state_;
  MergeCursor cursor_;
  std::vector<Gsn> released_pins_;  // Their directories remain to be deleted.
};

// Returns `pins` and the targets of the reverts that trimming has not applied.
std::set<Gsn> add_revert_targets(const View& view, std::set<Gsn> pins);

}  // namespace tidemark::journal
