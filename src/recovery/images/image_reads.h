// Reads an image: its child stream, over that of its salvage image, over the parent stream at the image's cut.
#pragma once

#include "recovery/copy_manager.h"

namespace tidemark {

// Whether `request` reads an image or lists its data extents.
bool is_image_query(const pb::AccessVolume& request);

// Makes one attempt at such a request, whose stream_id is the parent's. A child that does not exist is skipped.
Task<Result<Buffer>> query_image(CopyManager& copies, uint64_t group_id, pb::AccessVolume request);

}  // namespace tidemark
