// Notices that the resync after a loss of the page cache, or a change of a stopped volume's file, replaces committed
// blocks. The disk then lacks committed writes, or has uncommitted ones; an old disk looks the same. The next range has
// GAP_REASON_REPLACED_BLOCKS.
#pragma once

#include "splitter/resync/volume_comparer.h"

namespace tidemark::splitter {

// Call it before `differences`, which a comparison of `slice` has found, are marked dirty. It sets has_replaced_blocks
// durably if the state has has_lost_cache, and no client of this process has written one of them.
Task<Status> record_replaced_blocks(VolumeComparer& comparer, ComparisonSlice slice, const ExtentSet& differences);

// The marked regions were copied from the recovery site, so no later resync replaces a committed write.
void note_repaired_cache_loss(pb::VolumeState& state);

// A range with that gap reason is committed, or the volume's content was replaced.
void clear_cache_loss(pb::VolumeState& state);

}  // namespace tidemark::splitter
