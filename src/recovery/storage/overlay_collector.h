// Deletes a copy's overlays of the test images that have been closed or revoked.
#pragma once

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Never returns. The arguments must outlive the task.
Task<> remove_closed_overlays(CopyContext& context, CopyStore& store);

}  // namespace tidemark
