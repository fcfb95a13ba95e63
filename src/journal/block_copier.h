// The copying of blocks that a trim does, from the log of one volume to the replica and to the pins.
#pragma once

#include "journal/staged_writer.h"

namespace tidemark::journal {

// Gives `store` the blocks of the image at `pin` that it lacks and that a trim to `last_gsn` changes. The caller
// flushes it. Calls for different stores may run concurrently.
Status preserve_pin(const View& view, VolumeId volume_id, Gsn pin, BlockStore& store, Gsn last_gsn);

// Changes the replica from the image at the view's applied_gsn to the image at `last_gsn`. The caller flushes
// `staged_writer`.
Status apply_to_replica(const View& view, VolumeId volume_id, Gsn last_gsn, StagedWriter& staged_writer);

}  // namespace tidemark::journal
