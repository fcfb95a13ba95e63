// The open files of one copy: its journal and the overlays of its test images.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "journal/image_overlay.h"
#include "journal/stream_journal.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// The granularity of an ImageOverlay. A write that is aligned to it does not read the image under the overlay.
inline constexpr uint64_t kOverlayBlockBytes = 4096;

struct OverlayWrite {
  pb::OverlayId overlay_id;
  Extent extent;
  Buffer data;  // Empty for zeros.
};

// Thread-safe. Methods block unless noted.
class CopyFiles {
 public:
  static Result<std::shared_ptr<CopyFiles>> open(FileSystem& file_system, const std::string& copy_directory,
                                                 std::shared_ptr<JournalCache> cache);
  static std::string get_journal_directory(const std::string& copy_directory) { return copy_directory + "/journal"; }

  CopyFiles(FileSystem& file_system, std::string overlay_directory, std::shared_ptr<StreamJournal> journal);

  StreamJournal& get_journal() const { return *journal_; }

  // Reads the test image: the overlay, if it exists, over its salvage image, if it has one, over the journal's image.
  Status read_image(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination);
  // See ImageOverlay::list_written_extents.
  Result<std::vector<Extent>> list_overlay_extents(const pb::OverlayId& overlay_id, uint64_t offset);
  Status write_overlay(const OverlayWrite& write);
  Status flush_overlays();
  Status remove_overlay(const pb::OverlayId& overlay_id);

  // Returns kCorruption if a file of an overlay has been deleted or truncated.
  Status check_overlay_files();
  // Verifies about `maximum_bytes` more of the overlays. Returns true when a pass has ended. One call at a time.
  Result<bool> scrub_overlays(uint64_t maximum_bytes);

  // These two do no I/O.
  std::vector<pb::OverlayId> list_overlays();
  uint64_t get_overlay_bytes();

 private:
  struct OverlayEntry {
    pb::OverlayId id;
    std::shared_ptr<ImageOverlay> overlay;
    bool has_unflushed_writes = false;
  };

  Status read_under_overlay(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination);
  Status open_existing_overlays();
  Status delete_removed_overlay();
  Result<std::shared_ptr<ImageOverlay>> open_overlay(const pb::OverlayId& overlay_id);
  // Returns nullptr if the image's volume was never written.
  std::shared_ptr<ImageOverlay> find_overlay(const pb::OverlayId& overlay_id);

  FileSystem& file_system_;
  const std::string overlay_directory_;
  const std::shared_ptr<StreamJournal> journal_;
  std::string scrubbed_overlay_name_;
  uint64_t scrub_offset_ = 0;
  std::mutex directory_mutex_;                    // Serializes writes, flushes and removals.
  std::mutex mutex_;                              // Guards `overlays_`. Never held during I/O.
  std::map<std::string, OverlayEntry> overlays_;  // By directory name.
};

// Returns the overlay's directory name, "VOLUME_ID+GSN+IMAGE_ID".
std::string format_overlay_id(const pb::OverlayId& overlay_id);
// Returns the overlay of the salvage image under a test image.
std::optional<pb::OverlayId> find_underlying_overlay(pb::OverlayId overlay_id);

}  // namespace tidemark
