// Counts a journal's reads, writes and syncs by the kind of file.
#pragma once

#include <map>
#include <mutex>

#include "support/observed_file_system.h"

namespace tidemark::bench {

// Thread-safe.
class OperationCounter {
 public:
  void record_operation(FileOperation operation, const std::string& path, uint64_t bytes);
  // Prints the totals since the previous call, relative to `host_bytes`.
  void print_and_reset(uint64_t host_bytes);

 private:
  struct Totals {
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    std::map<FileOperation, uint64_t> counts;
  };

  std::mutex mutex_;
  std::map<std::string, Totals> totals_;  // By the letters that begin the file's name.
};

}  // namespace tidemark::bench
