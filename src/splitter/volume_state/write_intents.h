// A volume's marks: a durable superset of the blocks that may differ from the recovery site. It does no I/O.
//
// A write is marked in one of three ways, which trade its wait against the comparison after a power loss:
//  - Its blocks enter the extent log.
//  - Its whole chunk enters the extent log, while the host's budget lasts, so that later writes to it do not wait.
//  - Its regions and their neighbours are marked in the bitmap, while the extent log would limit the write rate.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>

#include "base/time.h"
#include "splitter/volume_state/extent_log.h"
#include "splitter/volume_state/intent_bitmap.h"

namespace tidemark::splitter {

// Shared by the volumes of a host.
struct IntentPolicy {
  uint64_t available_chunk_bytes = 0;
  bool always_marks_ahead = false;
};

class WriteIntents {
 public:
  static constexpr uint64_t kChunkBytes = 4 * kMebibyte;

  // The marks that only the writes before begin_checkpoint need.
  struct Checkpoint {
    IntentBitmap::Regions idle_regions;
    uint64_t end_sequence = 0;
  };

  explicit WriteIntents(std::shared_ptr<IntentPolicy> policy) : policy_(std::move(policy)) {}
  WriteIntents(const WriteIntents&) = delete;
  ~WriteIntents() { release_chunks(); }

  void load(const pb::VolumeState& state, std::vector<ExtentSector> sectors);
  // Adopts the bitmap of `state`, and empties the extent log.
  void reset(const pb::VolumeState& state);
  // Returns the sectors that must be stored with `state`.
  std::vector<ExtentSector> save(pb::VolumeState& state);
  void confirm_save(MonotonicTime start_time, MonotonicTime end_time);
  // Moves the logged extents to the bitmap, which needs no more disk space.
  void fold_extent_log();
  void resize(uint64_t size_bytes);

  // Marks `extent`, and returns whether that is durable, so that the write may start.
  bool mark_write(Extent extent);
  // Marks blocks that need a resync or a comparison.
  void mark(Extent extent);

  // Returns nullopt if there is nothing to unmark. No block may need a resync.
  std::optional<Checkpoint> begin_checkpoint(MonotonicTime now);
  // The writes that had started at begin_checkpoint are synced locally and committed remotely, and a state that was
  // saved afterwards is stored.
  void finish_checkpoint(const Checkpoint& checkpoint);
  void unmark_all();

  bool has_marks() const { return bitmap_.has_marks() || !log_.is_empty(); }
  ExtentSet get_marked_extents() const;

 private:
  // Stores its complement, in which containment is one lookup.
  class CoveredExtents {
   public:
    void add(Extent extent) { gaps_.remove(extent); }
    bool contains(Extent extent) const { return !gaps_.overlaps(extent); }

   private:
    ExtentSet gaps_{Extent{0, UINT64_MAX}};
  };

  struct Chunk {
    uint64_t write_count = 0;  // Since begin_checkpoint.
    bool is_logged = false;
  };

  bool is_log_saturated(int64_t saves_per_window) const;
  bool log_write(Extent extent, Chunk& chunk);
  bool log_chunk(uint64_t chunk_index);
  bool log_extent(Extent extent);
  void release_chunks();
  uint64_t begin_log_interval();

  std::shared_ptr<IntentPolicy> policy_;
  uint64_t size_bytes_ = 0;
  IntentBitmap bitmap_;
  ExtentLog log_;

  // These five refer to the extents that were logged since begin_checkpoint.
  std::unordered_map<uint64_t, Chunk> chunks_;
  CoveredExtents logged_;
  CoveredExtents durable_;
  std::vector<Extent> unsaved_extents_;
  std::vector<Extent> saved_extents_;

  bool is_marking_ahead_ = false;
  int64_t write_count_ = 0;  // Since checkpoint_time_.
  MonotonicTime checkpoint_time_;
  MonotonicTime window_start_time_;
  Duration window_wait_time_{};
  int64_t window_save_count_ = 0;
  Duration mean_save_time_{};
};

}  // namespace tidemark::splitter
