// Data that is corrupt and has no other copy. It is replaced by a marker that can be trimmed and copied like data, and
// that fails every read until it is overwritten. See journal/lost-data.md.
#pragma once

#include "journal/view.h"

namespace tidemark::journal {

// Whether a read has failed on a marker, or on corrupt data while the journal accepts losses. While the index is
// damaged, corruption is no loss: the read may succeed once the index has been rebuilt from the log.
bool is_loss(DamageLog& damage_log, const Status& status);

// Calls `read(extent)` and then `write(extent)` for the parts of `blocks` that can be read, and `mark_lost(block)` for
// the others. An error of `write` is never a loss.
template <typename Read, typename Write, typename MarkLost>
Status copy_readable_blocks(DamageLog& damage_log, Extent blocks, Read read, Write write, MarkLost mark_lost) {
  if (Status status = read(blocks); !is_loss(damage_log, status)) return status ? write(blocks) : status;
  for (const Extent block : split_extent(blocks, kBlockBytes)) {
    const Status status = read(block);
    if (!is_loss(damage_log, status)) RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(status ? write(block) : mark_lost(block));
  }
  return {};
}

bool has_lost_record(const Batch& batch);

// Returns `batch`, a frame of the log of `view`, with markers in place of the data records that are lost.
Result<Batch> mark_lost_records(const View& view, const Batch& batch);

// If the journal accepts losses, puts markers in place of the recorded damage of the replica and the pins.
Status mark_damaged_blocks(const View& view);

}  // namespace tidemark::journal
