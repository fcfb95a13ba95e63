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

// Opening the journal removes all of these files. take_spare_path and get_total_bytes are thread-safe; the caller
// serializes the others.
class SegmentPool {
 public:
  explicit SegmentPool(Directory directory) : directory_(std::move(directory)) {}

  // No reader may be using the file.
  void add_obsolete_file(std::string path, uint64_t size_bytes);
  bool has_obsolete_files() const { return !obsolete_files_.empty(); }
  uint64_t get_total_bytes() const { return obsolete_bytes_ + spare_bytes_; }
  void add_trimmed_bytes(uint64_t bytes) { trimmed_bytes_ += bytes; }
  // Keeps or removes a bounded amount of the obsolete files, and returns whether more are left.
  Result<bool> release_obsolete_files(const View& view, uint64_t spare_bytes);
  std::optional<std::string> take_spare_path();

 private:
  struct UnusedFile {
    std::string path;
    uint64_t size_bytes = 0;
  };

  void pop_obsolete_file();
  Result<bool> try_keep_as_spare(const std::string& path, uint64_t size_bytes, uint64_t limit_bytes);
  // Returns nullopt if the spares take at most `kept_bytes`.
  std::optional<UnusedFile> take_spare_above(uint64_t kept_bytes);

  const Directory directory_;
  std::deque<UnusedFile> obsolete_files_;
  std::atomic<uint64_t> obsolete_bytes_ = 0;
  uint64_t trimmed_bytes_ = 0;  // Since the last release_obsolete_files.
  uint64_t last_spare_id_ = 0;
  std::mutex mutex_;
  std::vector<UnusedFile> spares_;
  std::atomic<uint64_t> spare_bytes_ = 0;
};

}  // namespace tidemark::journal
