// Reads the entries of several layers in key order, a bounded range of a volume at a time.
#pragma once

#include "journal/integrity/damage_log.h"
#include "journal/layers/layer.h"

namespace tidemark::journal {

// A window has about this much, and at least one block.
struct WindowLimits {
  uint64_t entry_count = 0;
  uint64_t stored_bytes = 0;
};

struct VersionWindow {
  Extent range;
  std::vector<IndexEntry> entries;  // Every one that overlaps `range`, in key order.
};

// Lets one step process several small windows.
class WindowBudget {
 public:
  explicit WindowBudget(WindowLimits limits) : limits_(limits) {}

  void add_window(const VersionWindow& window);
  bool is_exhausted() const {
    return used_.entry_count >= limits_.entry_count / 2 || used_.stored_bytes >= limits_.stored_bytes / 2;
  }

 private:
  WindowLimits limits_;
  WindowLimits used_;
};

// Returns the window that starts at `position`, with the entries in (after, at] that are not skipped.
Result<VersionWindow> read_version_window(std::span<const std::shared_ptr<const Layer>> layers,
                                          std::span<const GsnInterval> skipped_intervals, VolumePosition position,
                                          Gsn after, Gsn at, WindowLimits limits, DamageLog& damage_log,
                                          uint64_t maximum_end_offset = kWholeVolume.get_end());

// Scans the layer's index. Damage that its parity cannot restore is recorded as unrepairable.
Status scan_layer(const Layer& layer, IndexScan& scan, DamageLog& damage_log);

}  // namespace tidemark::journal
