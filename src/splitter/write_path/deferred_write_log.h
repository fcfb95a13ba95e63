// With `defer_writes`, versions up to 0.5.0 acknowledged writes from a ring in shared memory. A start after the crash
// of such a process applies them. docs/internals/splitter.md specifies the format.
#pragma once

#include "base/units.h"
#include "io/files/file_system.h"
#include "splitter/write_path/local_write.h"

namespace tidemark::splitter {

inline constexpr uint64_t kDeferredWriteLogBytes = 8 * kMebibyte;

// Returns the writes in their order, or nullopt unless `file` holds an intact log with `log_id`.
std::optional<std::vector<LocalWrite>> list_deferred_writes(VolatileFile& file, uint64_t log_id);
void discard_deferred_writes(VolatileFile& file);

}  // namespace tidemark::splitter
