// Detects deleted and truncated files from their attributes, long before a scrub pass would read them.
//
// Appends and reads still succeed on the open descriptor of a deleted file, but its data ends with the process.
#pragma once

#include "journal/journal_state.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class FileChecker {
 public:
  explicit FileChecker(JournalState& state) : state_(state) {}

  // Checks the manifest, the unindexed segments and a bounded number of the other files, and records their damage.
  Status check_next_files();

 private:
  JournalState& state_;
  size_t next_file_index_ = 0;  // Among the indexed segments, followed by the data files of each layer.
};

// Returns kCorruption if the file at `path` is missing or shorter than `minimum_bytes`.
Status check_file_size(FileSystem& file_system, const std::string& path, uint64_t minimum_bytes);

}  // namespace tidemark::journal
