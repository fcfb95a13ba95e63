// The overlays of one copy, and the list in its state file by which a missing or old one is recognized.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/extent_set.h"
#include "journal/image_overlay.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// The granularity of an ImageOverlay. A write that is aligned to it does not read the image under the overlay.
inline constexpr uint64_t kOverlayBlockBytes = 4096;

struct OverlayWrite {
  pb::OverlayId overlay_id;
  Extent extent;
  Buffer data;  // Empty for zeros and for lost blocks.
  bool is_lost = false;
};

struct OverlayDamage {
  pb::OverlayState state;
  std::string cause;
  // Blocks and table sectors. Without these, the overlay's files are missing or old, and it needs a replacement.
  std::vector<Extent> corrupt_extents;
  bool has_no_source = false;  // At the last attempt, no copy had a replacement.
};

// Damage affects only its overlay. Thread-safe. Methods block unless noted.
class OverlaySet {
 public:
  using BaseReader = std::function<Status(const pb::OverlayId&, uint64_t offset, MutableByteSpan destination)>;

  OverlaySet(FileSystem& file_system, std::string copy_directory, std::shared_ptr<JournalCache> cache,
             BaseReader read_base);

  // An overlay that is not listed gets `stored_version`, the overlay version of the copy's state.
  Status load(uint64_t stored_version);

  // Returns nullptr if the image's volume was never written, and an error if the overlay is incomplete. Does no I/O.
  Result<std::shared_ptr<ImageOverlay>> find_overlay(const pb::OverlayId& overlay_id);
  // Returns the written blocks that `request` asks for, ascending.
  Result<std::vector<OverlayWrite>> read_blocks(const pb::ReadOverlay& request);

  // Applies aligned writes. `version` is theirs, or 0 if they are part of a transfer.
  Status apply_writes(const std::vector<OverlayWrite>& writes, uint64_t version);
  // See OverlayUpdate.states.
  void apply_state(const pb::OverlayState& state);
  // Makes each undamaged overlay that is not exact the definition of `version`.
  void define_version(uint64_t version);
  // Flushes the overlays, and writes their states. Those are durable after the next sync of the state file.
  Status flush();
  Status remove_overlay(const pb::OverlayId& overlay_id);

  // These two record the damage that they find. `scrub` verifies about `maximum_bytes` more, and returns true when a
  // pass has ended; one call at a time.
  Status check_files();
  Result<bool> scrub(uint64_t maximum_bytes);

  // See ImageOverlay::repair_block. An empty `source` gives the block up.
  Result<bool> repair_block(const pb::OverlayId& overlay_id, uint64_t offset, ByteSpan source);
  // kCorruption if the table is corrupt within the aligned `extent`, which records that damage.
  Status check_table(const pb::OverlayId& overlay_id, Extent extent);
  // See ImageOverlay::replace_sector.
  Status replace_sector(const pb::OverlayId& overlay_id, uint64_t offset, const std::vector<ImageOverlay::Run>& runs);
  // A replacement begins empty, and receives new writes while `fill_replacement` adds the other blocks from a copy that
  // has at least the returned version. It ends with an empty `writes`. kConflict if it must begin again.
  Result<uint64_t> begin_replacement(const pb::OverlayId& overlay_id);
  Status fill_replacement(const pb::OverlayId& overlay_id, const std::vector<OverlayWrite>& writes);

  // These do no I/O.
  void set_has_no_source(const pb::OverlayId& overlay_id, bool has_no_source);
  // Fails while the overlay awaits a replacement.
  Status check_writable(const pb::OverlayId& overlay_id);
  std::vector<OverlayDamage> list_damages();
  // An overlay that awaits a replacement is listed as incomplete.
  std::vector<pb::OverlayState> list_states();
  // By image identifier.
  std::map<std::string, uint64_t> list_allocated_bytes();

 private:
  struct Entry {
    Error make_damage_error() const;
    void mark_incomplete(std::string cause);
    void collect_corrupt_extents();

    pb::OverlayState state;
    size_t list_index = 0;
    // While the state is incomplete, this is the replacement, or nullptr before that has begun.
    std::shared_ptr<ImageOverlay> overlay;
    std::optional<std::string> damage;  // Why it needs a replacement.
    ExtentSet corrupt_extents;
    bool has_no_source = false;
    bool is_modified = true;
  };

  // The following require `directory_mutex_`, and not `mutex_`.
  Entry& find_or_add_entry(const pb::OverlayId& overlay_id);
  Result<std::shared_ptr<ImageOverlay>> open_files(const pb::OverlayId& overlay_id);
  Status load_overlay(Entry& entry, bool has_directory);
  Status apply_write(const OverlayWrite& write);
  Status flush_entry(Entry& entry);
  Status write_list_slot(size_t index, const std::optional<pb::OverlayState>& state);
  Status commit_entry(Entry& entry);
  Status remove_files(const std::string& name);

  FileSystem& file_system_;
  const std::shared_ptr<JournalCache> cache_;
  const std::string copy_directory_;
  const std::string directory_;
  const BaseReader read_base_;
  std::string scrubbed_name_;
  uint64_t scrub_offset_ = 0;
  std::mutex directory_mutex_;  // Serializes the methods that change files or entries. It guards `state_file_`.
  std::shared_ptr<File> state_file_;
  // Never held during I/O. Only it guards an entry's `corrupt_extents` and `has_no_source`; other changes take both.
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // By directory name.
};

// Returns the overlay's directory name, "VOLUME_ID+GSN+IMAGE_ID".
std::string format_overlay_id(const pb::OverlayId& overlay_id);

// These two convert between writes and their messages, whose data is in a separate payload.
using OverlayWriteMessages = google::protobuf::RepeatedPtrField<pb::OverlayUpdate::Write>;
BufferChain encode_overlay_writes(const std::vector<OverlayWrite>& writes, OverlayWriteMessages& messages);
Result<std::vector<OverlayWrite>> decode_overlay_writes(const OverlayWriteMessages& messages, Buffer payload);

}  // namespace tidemark
