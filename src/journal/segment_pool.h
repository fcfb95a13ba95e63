// The files of trimmed segments that are kept for reuse, since overwriting a file is faster than extending one.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "journal/view.h"

namespace tidemark::journal {

inline constexpr std::string_view kSparePrefix = "spare-";

// The files are not in the manifest, and opening the journal removes them. Thread-safe; the caller serializes
// release_segments.
class SegmentPool {
 public:
  explicit SegmentPool(Directory directory) : directory_(std::move(directory)) {}

  // Keeps or removes the files of `segments`, which have left the log of `view`.
  Status release_segments(const View& view, const SegmentList& segments);
  std::optional<std::string> take_spare_path();

 private:
  struct Spare {
    std::string path;
    uint64_t size_bytes = 0;
  };

  // Returns nullopt if the spares take at most `kept_bytes`.
  std::optional<std::string> take_spare_above(uint64_t kept_bytes);

  const Directory directory_;
  std::mutex mutex_;
  std::vector<Spare> spares_;
  uint64_t spare_bytes_ = 0;
};

}  // namespace tidemark::journal
