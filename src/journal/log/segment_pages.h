// Keeps the descriptors of older segments in immutable files, so that the manifest stays small however long the log is.
#pragma once

#include "journal/view.h"

namespace tidemark::journal {

inline constexpr std::string_view kSegmentPagePrefix = "segments-";

// Page N describes the segments whose id divided by 1024 is N. Not thread-safe.
class SegmentPages {
 public:
  explicit SegmentPages(Directory directory) : directory_(std::move(directory)) {}

  // Returns the descriptors in the pages of `manifest`, followed by those in `manifest` itself.
  Result<std::vector<SegmentDescriptor>> load_descriptors(const pb::JournalManifest& manifest);
  // Writes the pages that are due, and sets the fields of `manifest` that describe the segments of `layout`.
  Status store_descriptors(const Layout& layout, pb::JournalManifest& manifest);
  // Call it when the last manifest of store_descriptors is durable.
  Status remove_obsolete_pages();
  // Calls restore_duplicated_file for each page.
  Status restore_pages() const;
  // Makes the next store_descriptors write every page again.
  void invalidate_pages() { needs_rewrite_ = true; }
  bool has_page(uint64_t page_number) const { return page_numbers_.contains(page_number); }

 private:
  std::string get_path(uint64_t page_number) const;

  const Directory directory_;
  uint64_t first_segment_id_ = 0;  // The pages describe the segments in [first_segment_id_, end_segment_id_).
  uint64_t end_segment_id_ = 0;
  std::set<uint64_t> page_numbers_;  // Of the existing files.
  bool needs_rewrite_ = false;
};

}  // namespace tidemark::journal
