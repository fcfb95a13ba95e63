// The open files of one copy: its journal and the overlays of its test images.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "journal/stream_journal.h"
#include "recovery/storage/overlay_set.h"

namespace tidemark {

// Thread-safe. Methods block unless noted.
class CopyFiles {
 public:
  // `overlay_version` is that of the copy's state.
  static Result<std::shared_ptr<CopyFiles>> open(FileSystem& file_system, const std::string& copy_directory,
                                                 std::shared_ptr<JournalCache> cache, uint64_t overlay_version);
  static std::string get_journal_directory(const std::string& copy_directory) { return copy_directory + "/journal"; }

  CopyFiles(FileSystem& file_system, std::string copy_directory, std::shared_ptr<JournalCache> cache,
            std::shared_ptr<StreamJournal> journal);

  StreamJournal& get_journal() const { return *journal_; }
  OverlaySet& get_overlays() { return overlays_; }
  // Reads the test image: the overlay, if it exists, over its salvage image, if it has one, over the journal's image.
  Status read_image(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination);
  // See ImageOverlay::list_written_extents.
  Result<std::vector<Extent>> list_overlay_extents(const pb::OverlayId& overlay_id, uint64_t offset);
  // These do no I/O.
  uint64_t get_overlay_bytes();
  std::map<std::string, uint64_t> list_overlay_bytes() { return overlays_.list_allocated_bytes(); }

 private:
  Status read_under_overlay(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination);

  const std::shared_ptr<StreamJournal> journal_;
  OverlaySet overlays_;
};

// Returns the overlay of the salvage image under a test image.
std::optional<pb::OverlayId> find_underlying_overlay(pb::OverlayId overlay_id);

}  // namespace tidemark
