// Validates a host's write to a salvage image.
#pragma once

#include "recovery/copy_context.h"
#include "recovery/storage/copy_files.h"

namespace tidemark {

// Returns the overlay writes of `request`. It reads etcd, so it refuses every request that was sent after the image was
// completed.
Task<Result<std::vector<OverlayWrite>>> prepare_salvage_writes(CopyContext& context, pb::WriteSalvage request,
                                                               Buffer payload);

}  // namespace tidemark
