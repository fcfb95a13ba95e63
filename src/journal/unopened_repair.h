// A journal that cannot be opened as a source of repairs. See damaged_tail.h and repair.h.
#pragma once

#include <string>

#include "journal/journal_cache.h"

namespace tidemark::journal {

// Answers `encoded_request` like an outdated copy, from the valid frames of the journal in `path`, which must not be
// open. It blocks, and changes no segment.
Result<Buffer> read_unopened_repair_data(FileSystem& file_system, const std::string& path,
                                         const std::string& encoded_request);

}  // namespace tidemark::journal
