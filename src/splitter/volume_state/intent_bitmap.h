// The coarse regions of a volume that may differ from the recovery site after a crash. It does no I/O.
#pragma once

#include <bitset>

#include "base/extent_set.h"
#include "base/units.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

// A region is marked in memory, and durable once a state that was saved afterwards has been stored. A write may start
// only when its regions are durable.
class IntentBitmap {
 public:
  static constexpr size_t kMaximumRegionCount = 8192;
  static constexpr uint64_t kMinimumRegionBytes = 16 * kMebibyte;
  using Regions = std::bitset<kMaximumRegionCount>;

  // Adopts the bitmap of a stored state. An invalid one marks the whole volume.
  void load(const pb::VolumeState& state);
  void save(pb::VolumeState& state);
  // The last saved state has been stored.
  void confirm_save() { durable_ = saved_ & marked_; }

  // The stored state has the present size and every mark.
  bool is_stored() const { return is_encoded_ && durable_ == marked_; }
  // Doubles the region size until the bitmap spans `size_bytes`.
  void resize(uint64_t size_bytes);

  void mark(Extent extent);
  // Whether the regions of `extent` were marked in the current interval.
  bool is_marked(Extent extent) const { return contains_extent(current_, extent); }
  bool is_durable(Extent extent) const { return contains_extent(durable_, extent); }

  void begin_interval() { current_.reset(); }
  void retire_previous_intervals();

  bool has_marks() const { return marked_.any(); }
  ExtentSet get_marked_extents() const;

 private:
  bool contains_extent(const Regions& regions, Extent extent) const;

  uint64_t size_bytes_ = 0;
  uint64_t region_bytes_ = kMinimumRegionBytes;
  Regions marked_;
  Regions saved_;
  bool is_encoded_ = false;  // The state holds `saved_`.
  Regions durable_;          // A subset of `marked_`.
  Regions current_;          // Likewise.
};

}  // namespace tidemark::splitter
