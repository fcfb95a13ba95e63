// Repairs from and of a journal that damage in its unindexed segments keeps from opening. See damaged_tail.h and
// repair.h. The journal in `path` must not be open. All functions block.
#pragma once

#include <string>
#include <vector>

#include "journal/journal_cache.h"

namespace tidemark::journal {

// Answers `encoded_request` like an outdated copy, from the valid frames. It changes no segment. kCorruption if the
// journal lacks the data, and kUnavailable if that is unknown.
Result<Buffer> read_unopened_repair_data(FileSystem& file_system, const std::string& path,
                                         const std::string& encoded_request);

// Returns a request for each of the first runs of damaged or unreadable frames, in log order.
Result<std::vector<std::string>> list_unopened_repair_requests(FileSystem& file_system, const std::string& path);
// Returns whether the reply has replaced frames, which needs every invalid frame before them repaired.
Result<bool> apply_unopened_repair(FileSystem& file_system, const std::string& path, const std::string& encoded_request,
                                   const Buffer& encoded_reply);

}  // namespace tidemark::journal
