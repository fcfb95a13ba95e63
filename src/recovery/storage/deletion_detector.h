// Detects that a copy's files were deleted while it is open. Appends and reads still succeed on the open descriptors,
// but the data ends with the process.
#pragma once

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Runs until it is cancelled. Marks such a copy as damaged, so that it is rebuilt as soon as another copy is intact.
Task<> detect_deleted_files(CopyContext& context, CopyStore& store);

}  // namespace tidemark
