// Immutable descriptions of what a journal stores.
#pragma once

#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <vector>

#include "journal/index/index_run.h"
#include "journal/integrity/damage_log.h"
#include "journal/journal.pb.h"
#include "journal/layers/layer.h"
#include "journal/legacy/legacy_stores.h"
#include "journal/log/revert_history.h"
#include "journal/log/segment_sequence.h"

namespace tidemark::journal {

// The content of the manifest.
struct Layout {
  // Without the segments; see SegmentPages.
  pb::JournalManifest encode() const;
  void add_segment(Segment segment);

  Gsn applied_gsn;  // The layers hold the records up to this GSN, and the log counts from there on.
  Gsn floor_gsn;    // Below it, only pins are readable. A repair can raise it above applied_gsn until the next trim.
  uint32_t first_tail_segment_id = 1;
  SegmentSequence segments;     // The indexed segments. Their ids ascend, with a gap after each attached base.
  std::vector<IndexRun> runs;   // Oldest first.
  LayerList layers;             // Where the entries of two overlap, the later layer has the newer ones.
  std::set<Gsn> pins;           // Those below floor_gsn.
  std::vector<Revert> reverts;  // Of `segments`, ascending.
  std::vector<Revert> inherited_reverts;  // In the log of the snapshot's source; they only keep their targets pinned.
  std::vector<Revert> trimmed_reverts;    // Every one that a trim has passed without copying its changes, ascending.
  RevertEffects revert_effects;           // Derived from `trimmed_reverts` and `pins` by JournalState.
  // The data that replaces a damaged record until a trim or a full merge has stored it. Empty if it is lost.
  std::map<IndexKey, Buffer> repairs;
  std::set<VolumeId> volume_ids;  // Every retained volume that an indexed record has written.
  bool needs_full_merge = false;  // To measure the layers' history, or to drop a volume.
  uint64_t largest_reencoded_bytes =
      0;  // Of a segment before it was re-encoded. A trim expands its deltas to about that.
  std::optional<LegacyStores> legacy;
  std::shared_ptr<const pb::JournalManifest::Suffix> suffix;  // nullptr unless the journal is a suffix.
};

std::string encode_layers(const LayerList& layers);

struct View {
  size_t get_segment_count() const { return layout->segments.size() + tail.size(); }
  // `index` counts from the oldest segment.
  const Segment& get_segment(size_t index) const;
  uint32_t get_first_segment_id() const { return get_segment(0).descriptor.id; }
  // Returns the index of the first segment whose id is at least `id`, or the segment count.
  size_t find_segment_index(uint32_t id) const;
  // The segment must exist.
  const Segment& get_segment_by_id(uint32_t id) const { return get_segment(find_segment_index(id)); }
  // Returns the index of the first segment whose total span satisfies the monotonic `predicate`, or the segment count.
  template <typename Predicate>
  size_t find_segment(Predicate predicate) const;

  Gsn get_highest_gsn() const { return tail.back()->descriptor.total.last_gsn; }
  uint64_t get_log_bytes() const;
  // Returns those of the log.
  std::vector<Revert> list_reverts() const;
  // Includes those of the tail.
  std::set<VolumeId> list_volume_ids() const;
  // Returns kTrimmed if the image at `at` is neither pinned nor at or above the floor.
  Status check_retained(Gsn at) const;
  // Also fails for every image of a suffix.
  Status check_readable(Gsn at) const;

  std::shared_ptr<const Layout> layout;
  SegmentList tail;  // The segments that are not indexed yet. The last one is the active segment.
  std::shared_ptr<const LayerUsage> layer_usage;  // Of `layout`.
  std::shared_ptr<DamageLog> damage_log;
};

template <typename Predicate>
size_t View::find_segment(Predicate predicate) const {
  const auto indexes = std::views::iota(size_t{0}, get_segment_count());
  const auto precedes = [&](size_t index) { return !predicate(get_segment(index).descriptor.total); };
  return std::ranges::partition_point(indexes, precedes) - indexes.begin();
}

}  // namespace tidemark::journal
