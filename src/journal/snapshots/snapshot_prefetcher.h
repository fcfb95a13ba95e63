// Turns the random reads of a snapshot, which is in key order, into sequential reads of whole files.
#pragma once

#include <map>
#include <span>

#include "journal/index/version_selector.h"
#include "journal/layers/layer.h"

namespace tidemark::journal {

// Serves one round of a snapshot. The files must stay in the page cache until that ends, so it prefetches a bounded
// amount, and a larger round reads the rest randomly.
class SnapshotPrefetcher {
 public:
  // Call this before reading `versions`.
  void prefetch_files(const LayerList& layers, std::span<const Version> versions);

 private:
  struct FileState {
    uint64_t requested_bytes = 0;
    bool is_prefetched = false;
  };

  std::map<FileKey, FileState> files_;
  uint64_t requested_bytes_ = 0;
  uint64_t prefetched_bytes_ = 0;
};

}  // namespace tidemark::journal
