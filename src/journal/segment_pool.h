// Disposes of the files that have left the manifest. Some segments are kept for reuse, since overwriting a file is
// faster than extending one.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "journal/view.h"

namespace tidemark::journal {

inline constexpr std::string_view kSparePrefix = "spare-";

// Opening the journal removes all of these files. take_spare_path is thread-safe; the caller serializes the others.
class SegmentPool {
 public:
  explicit SegmentPool(Directory directory) : directory_(std::move(directory)) {}

  // No reader may be using the file.
  void add_obsolete_file(std::string path) { obsolete_paths_.push_back(std::move(path)); }
  void add_trimmed_bytes(uint64_t bytes) { trimmed_bytes_ += bytes; }
  // Keeps or removes a bounded amount of the obsolete files, and returns whether more are left.
  Result<bool> release_obsolete_files(const View& view, uint64_t available_bytes);
  std::optional<std::string> take_spare_path();

 private:
  struct Spare {
    std::string path;
    uint64_t size_bytes = 0;
  };

  Result<bool> try_keep_as_spare(const std::string& path, uint64_t size_bytes, uint64_t limit_bytes);
  // Returns nullopt if the spares take at most `kept_bytes`.
  std::optional<std::string> take_spare_above(uint64_t kept_bytes);

  const Directory directory_;
  std::deque<std::string> obsolete_paths_;
  uint64_t trimmed_bytes_ = 0;  // Since the last release_obsolete_files.
  uint64_t last_spare_id_ = 0;
  std::mutex mutex_;
  std::vector<Spare> spares_;
  uint64_t spare_bytes_ = 0;
};

}  // namespace tidemark::journal
