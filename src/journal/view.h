// Immutable descriptions of what a journal stores.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "journal/block_store.h"
#include "journal/damage_log.h"
#include "journal/index_run.h"
#include "journal/journal.pb.h"
#include "journal/segment.h"

namespace tidemark::journal {

using SegmentList = std::vector<std::shared_ptr<const Segment>>;

using PinStores = std::map<Gsn, std::shared_ptr<BlockStore>>;

// Blocks that a repair took from a copy that had trimmed further: there the replica holds the image at `gsn`.
struct Patch {
  Extent extent;
  Gsn gsn;
  VolumeId volume_id = 0;
  uint32_t reserved = 0;
};

// The content of the manifest.
struct Layout {
  pb::JournalManifest encode() const;
  // Includes the retired ones.
  PinStores list_pin_stores() const;

  Gsn applied_gsn;  // The replica holds the image at this GSN, except where an unfinished trim has written.
  Gsn floor_gsn;    // Below it, only pins are readable. At least the last GSN of an unfinished trim.
  uint32_t first_tail_segment_id = 1;
  size_t applying_segment_count = 0;  // The segments of an unfinished trim.
  SegmentList segments;               // The indexed segments. Their ids are consecutive.
  std::vector<IndexRun> runs;         // Oldest first.
  // The image at a pin is read from its own store, then from the newer ones in ascending order, including the retired
  // ones, and then from the log below it and the replica.
  PinStores pins;
  PinStores retired_pins;                 // Not readable themselves, and no longer written.
  std::vector<Revert> reverts;            // Of `segments`, ascending.
  std::vector<Revert> inherited_reverts;  // In the log of the snapshot's source; they only keep their targets pinned.
  std::vector<Patch> patches;             // Ascending by GSN.
  std::set<VolumeId> volume_ids;          // Every volume that an indexed record has written.
};

// The version of a file or message that holds `manifest`. Version 1 readers take a pin's own store for complete.
uint16_t get_manifest_version(const pb::JournalManifest& manifest);

struct View {
  size_t get_segment_count() const { return layout->segments.size() + tail.size(); }
  // `index` counts from the oldest segment.
  const Segment& get_segment(size_t index) const;
  uint32_t get_first_segment_id() const { return get_segment(0).descriptor.id; }
  // The segment must exist.
  const Segment& get_segment_by_id(uint32_t id) const { return get_segment(id - get_first_segment_id()); }
  // Returns the index of the first segment whose total span satisfies the monotonic `predicate`, or the segment count.
  template <typename Predicate>
  size_t find_segment(Predicate predicate) const;

  Gsn get_highest_gsn() const { return tail.back()->descriptor.total.last_gsn; }
  std::vector<Revert> list_reverts() const;
  // Returns kTrimmed if the image at `at` is neither pinned nor at or above the floor.
  Status check_readable(Gsn at) const;

  std::shared_ptr<const Layout> layout;
  SegmentList tail;  // The segments that are not indexed yet. The last one is the active segment.
  std::shared_ptr<BlockStore> replica;
  std::shared_ptr<DamageLog> damage_log;
};

template <typename Predicate>
size_t View::find_segment(Predicate predicate) const {
  const auto precedes = [&](const auto& segment) { return !predicate(segment->descriptor.total); };
  const size_t index = std::ranges::partition_point(layout->segments, precedes) - layout->segments.begin();
  if (index < layout->segments.size()) return index;
  return index + (std::ranges::partition_point(tail, precedes) - tail.begin());
}

}  // namespace tidemark::journal
