// Data that is corrupt and has no other copy. It is replaced by a marker that can be trimmed and copied like data, and
// that fails every read until it is overwritten. See journal/lost-data.md.
#pragma once

#include "journal/view.h"

namespace tidemark::journal {

// Whether a read has failed on a marker, or on corrupt data while the journal accepts losses.
bool is_loss(DamageLog& damage_log, const Status& status);

// Calls `copy(extent)`, which reads and writes the blocks. Those that it cannot read go to `mark_lost(block)`.
template <typename Copy, typename MarkLost>
Status copy_readable_blocks(DamageLog& damage_log, Extent blocks, Copy copy, MarkLost mark_lost) {
  if (Status status = copy(blocks); !is_loss(damage_log, status)) return status;
  for (const Extent block : split_extent(blocks, kBlockBytes)) {
    const Status status = copy(block);
    RETURN_IF_ERROR(is_loss(damage_log, status) ? mark_lost(block) : status);
  }
  return {};
}

bool has_lost_record(const Batch& batch);

// Returns `batch`, a frame of the log of `view`, with markers in place of the data records that are lost.
Result<Batch> mark_lost_records(const View& view, const Batch& batch);

// If the journal accepts losses, puts markers in place of the recorded damage of the replica and the pins.
Status mark_damaged_blocks(const View& view);

}  // namespace tidemark::journal
