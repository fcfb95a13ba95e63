// A client's write from its admission to its acknowledgement.
#pragma once

#include "splitter/local_volume.h"

namespace tidemark::splitter {

// Writes locally, records the write in the volume's stream, and returns when it may be acknowledged. Await it in the
// turn of the admission. If the caller is cancelled, the write still finishes and is recorded.
Task<Status> execute_client_write(Runtime& runtime, LocalVolume& volume, LocalWrite write, bool force_unit_access);

}  // namespace tidemark::splitter
