// The extents that may differ from the recovery site after a power loss, as a ring of sectors in the state file. It
// does no I/O. docs/internals/splitter.md specifies the format.
#pragma once

#include <array>
#include <deque>

#include "base/extent_set.h"

namespace tidemark::splitter {

// A power loss leaves one version of a sector, so the last one can be rewritten as it fills.
struct ExtentSector {
  static constexpr size_t kEntryCount = 62;

  uint32_t checksum = 0;  // CRC32C of the rest; set by StateFile.
  uint32_t entry_count = 0;
  uint64_t sequence = 0;
  std::array<uint64_t, kEntryCount> entries{};
};
static_assert(sizeof(ExtentSector) == 512);

class ExtentLog {
 public:
  static constexpr uint64_t kSectorCount = 1024;

  // `sectors` are all that the state file has. Those below `first_sequence` are retired.
  void load(std::vector<ExtentSector> sectors, uint64_t first_sequence);
  // Returns the sectors that must be written. get_first_sequence must be stored with them.
  std::vector<ExtentSector> save();
  void confirm_save() { stored_first_sequence_ = saved_first_sequence_; }
  uint64_t get_first_sequence() const { return sectors_.empty() ? next_sequence_ : sectors_.front().sequence; }

  // `extent` consists of whole blocks. Returns false if the log cannot hold it.
  bool append_extent(Extent extent);
  // Returns a sequence that is above the sectors of all earlier extents, and at or below those of all later ones.
  uint64_t seal_sector();
  void retire_sectors(uint64_t end_sequence);

  bool is_empty() const { return sectors_.empty(); }
  ExtentSet get_extents() const;

 private:
  std::deque<ExtentSector> sectors_;
  bool is_sealed_ = true;
  uint64_t next_sequence_ = 0;
  uint64_t first_unsaved_sequence_ = UINT64_MAX;
  uint64_t saved_first_sequence_ = 0;
  uint64_t stored_first_sequence_ = 0;
};

}  // namespace tidemark::splitter
