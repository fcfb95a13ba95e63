// Sends a block request to the primary of its stream, on this appliance or on another.
#pragma once

#include "recovery/copy_manager.h"

namespace tidemark {

// Makes one attempt in the mirror's view of the stream. It fails with a retryable error if that view ends.
Task<Result<Buffer>> access_primary(CopyManager& copies, uint64_t group_id, pb::AccessVolume request,
                                    BufferChain data = {});

}  // namespace tidemark
