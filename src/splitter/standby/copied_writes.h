// Writes the blocks that a standby volume has read from the other direction's journal.
#pragma once

#include "splitter/local_volume.h"

namespace tidemark::splitter {

// Each of `writes` starts in a turn in which `check_writable` has succeeded, and its blocks become dirty in the turn in
// which it finishes, even if the caller is cancelled.
Task<Status> execute_copied_writes(LocalVolume& volume, std::vector<LocalWrite> writes,
                                   std::function<Status()> check_writable);

}  // namespace tidemark::splitter
