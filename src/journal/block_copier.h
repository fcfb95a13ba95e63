// The copying of blocks of one volume to the replica and to the pins.
#pragma once

#include "journal/staged_writer.h"

namespace tidemark::journal {

// Gives `store` the blocks of the image at `pin` that it lacks, and that change after both `pin` and the view's
// applied_gsn, up to `end_gsn`. The caller flushes it.
Status preserve_pin(const View& view, VolumeId volume_id, Gsn pin, BlockStore& store, Gsn end_gsn);

// Gives `store` the blocks of the image at `pin` that it lacks and that `chunk` of `source` has. The caller flushes it.
Status inherit_blocks(const View& view, const ChunkDescriptor& chunk, BlockStore& source, Gsn pin, BlockStore& store);

// Changes the replica from the image at the view's applied_gsn to the image at `last_gsn`. The caller flushes
// `staged_writer`.
Status apply_to_replica(const View& view, VolumeId volume_id, Gsn last_gsn, StagedWriter& staged_writer);

}  // namespace tidemark::journal
