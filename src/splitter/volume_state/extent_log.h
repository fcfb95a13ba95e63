// The extents that may differ from the recovery site after a power loss, as a sequence of sectors in the state file. It
// does no I/O. docs/internals/splitter.md specifies the format.
#pragma once

#include <array>
#include <deque>
#include <set>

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

struct IndexedSector {
  uint64_t index = 0;  // In the state file.
  ExtentSector content;
};

// A new sector takes the lowest free index, so the file grows only with the live sectors.
class ExtentLog {
 public:
  static constexpr uint64_t kMaximumSectorCount = 32768;

  // `sectors` are all that the state file has. Those below `first_sequence` are retired.
  void load(std::vector<IndexedSector> sectors, uint64_t first_sequence);
  // Returns the sectors that must be written. get_first_sequence must be stored with them.
  std::vector<IndexedSector> save();
  // The same for a write without the state, which frees no index.
  std::vector<IndexedSector> take_unsaved_sectors();
  // Every sector has a lower index.
  uint64_t get_index_count() const { return index_count_; }
  void confirm_save() { free_indexes_.merge(saved_retired_indexes_); }
  uint64_t get_first_sequence() const { return sectors_.empty() ? next_sequence_ : sectors_.front().content.sequence; }

  // `extent` consists of whole blocks. Returns false if the log cannot hold all of it.
  bool append_extent(Extent extent);
  // Returns a sequence that is above the sectors of all earlier extents, and at or below those of all later ones.
  uint64_t seal_sector();
  void retire_sectors(uint64_t end_sequence);

  bool is_empty() const { return sectors_.empty(); }
  ExtentSet get_extents() const;

 private:
  bool append_sector();

  std::deque<IndexedSector> sectors_;
  bool is_sealed_ = true;
  uint64_t next_sequence_ = 0;
  uint64_t first_unsaved_sequence_ = UINT64_MAX;
  uint64_t index_count_ = 0;
  // An index becomes free when a stored state has retired its sector.
  std::set<uint64_t> retired_indexes_;
  std::set<uint64_t> saved_retired_indexes_;
  std::set<uint64_t> free_indexes_;
};

}  // namespace tidemark::splitter
