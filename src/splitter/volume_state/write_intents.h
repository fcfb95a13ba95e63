// A volume's marks: a durable superset of the blocks that may differ from the recovery site. It does no I/O.
//
// A write's blocks enter the extent log. If its chunk is hot or written sequentially, or the volume is small, the whole
// chunk does, so that later writes find their mark stored. The bitmap takes what the log cannot.
//
// A checkpoint ends an interval. Only the marks of the current interval admit writes, and the earlier ones are retired.
#pragma once

#include <list>
#include <memory>
#include <unordered_map>

#include "base/synchronization.h"
#include "base/time.h"
#include "splitter/resync/dirty_blocks.h"
#include "splitter/volume_state/extent_log.h"
#include "splitter/volume_state/intent_bitmap.h"

namespace tidemark::splitter {

// The marked bytes that are no backlog.
struct MarkUsage {
  uint64_t get_total_bytes() const { return chunk_bytes + transient_bytes + unsynced_bytes; }

  uint64_t chunk_bytes = 0;      // Chunks that can outlast a checkpoint.
  uint64_t transient_bytes = 0;  // The rest of the current interval.
  uint64_t unsynced_bytes = 0;   // Of the previous interval, until its volume is synced.
};

// Shared by the volumes of a host.
struct IntentPolicy {
  static constexpr uint64_t kMaximumMarkedBytes = 4 * kGibibyte;

  uint64_t maximum_chunk_bytes = 0;
  MarkUsage usage;
  Signal checkpoint_needed;  // Notified when WriteIntents::needs_early_checkpoint may have become true.
};

class WriteIntents {
 public:
  static constexpr uint64_t kChunkBytes = 4 * kMebibyte;

  struct PendingAppend {
    std::vector<IndexedSector> sectors;
    std::list<ExtentSet>::iterator extents;
  };

  explicit WriteIntents(std::shared_ptr<IntentPolicy> policy) : policy_(std::move(policy)) {}
  WriteIntents(const WriteIntents&) = delete;
  ~WriteIntents();

  void load(const pb::VolumeState& state, std::vector<IndexedSector> sectors);
  // Adopts the bitmap of `state`, and empties the extent log.
  void reset(const pb::VolumeState& state);
  // Returns the sectors that must be stored with `state`. Either confirm_save or cancel_save follows.
  std::vector<IndexedSector> save(pb::VolumeState& state);
  void confirm_save();
  void cancel_save();
  // Whether the unsaved marks need only sectors below `sector_count`, and no state.
  bool can_append_marks(uint64_t sector_count) const {
    return log_.get_index_count() <= sector_count && bitmap_.is_stored();
  }
  // Like `save`, but several appends may be in progress. After a failure, call fold_extent_log before finish_append.
  PendingAppend begin_append();
  void finish_append(const PendingAppend& append) { appending_extents_.erase(append.extents); }
  bool is_appending_marks() const { return !appending_extents_.empty(); }
  bool has_unsaved_marks() const { return !unsaved_extents_.is_empty(); }
  // No write may be waiting for them yet.
  bool has_unsaved_chunks() const { return has_unsaved_chunks_; }
  bool is_saving_marks() const { return !saving_extents_.is_empty(); }
  // Moves the logged extents to the bitmap, which needs no more disk space.
  void fold_extent_log();
  void resize(uint64_t size_bytes);

  // Marks `extent`, and returns whether that is durable, so that the write may start.
  bool mark_write(Extent extent);
  // Marks blocks that need a resync or a comparison.
  void mark_backlog(Extent extent);
  // Returns by how much the writes since the last call must be delayed, so that a slow sync of the volume does not take
  // the host beyond kMaximumMarkedBytes.
  Duration take_delay() { return std::exchange(delay_, {}); }

  bool needs_early_checkpoint() const;
  // For a periodic checkpoint: expires the chunks that were rarely written since the last call. Returns whether a
  // checkpoint would retire enough to justify marking `backlog_bytes` again.
  bool expire_chunks(uint64_t backlog_bytes);
  // The caller then marks the backlog again, and syncs the volume.
  void begin_checkpoint(bool retains_chunks = true);
  void finish_checkpoint_sync() { subtract_usage(&MarkUsage::unsynced_bytes, UINT64_MAX); }
  // The writes that had started at begin_checkpoint are synced locally, and committed or marked again. A state that was
  // saved afterwards is stored.
  void finish_checkpoint();
  void unmark_all();

  bool has_marks() const { return bitmap_.has_marks() || !log_.is_empty(); }
  ExtentSet get_marked_extents() const;

 private:
  struct Chunk {
    uint64_t write_count = 0;  // Since expire_chunks.
    uint64_t written_bytes = 0;
    uint64_t run_length = 0;  // The number of chunks before it in a sequential run.
    bool is_logged = false;
    bool is_transient = false;                             // It is logged for a sequential run, or has expired.
    std::bitset<kChunkBytes / kBlockBytes> logged_blocks;  // Last, so that the other fields share a cache line.
  };

  bool is_logged(Extent extent) const;
  bool is_durable(Extent extent) const;
  bool is_over_budget() const;
  void record_chunk_write(Extent extent);
  void log_chunk(uint64_t chunk_index, bool is_transient);
  void log_blocks(Extent blocks);
  void index_blocks(Extent blocks);
  std::vector<uint64_t> list_retained_chunks() const;
  void begin_interval();

  void add_usage(uint64_t MarkUsage::* field, uint64_t bytes);
  // Subtracts at most what the volume has added.
  void subtract_usage(uint64_t MarkUsage::* field, uint64_t bytes);

  std::shared_ptr<IntentPolicy> policy_;
  MarkUsage usage_;
  uint64_t size_bytes_ = 0;
  IntentBitmap bitmap_;
  ExtentLog log_;
  ExtentSet unsaved_extents_;
  ExtentSet saving_extents_;
  std::list<ExtentSet> appending_extents_;
  bool has_unsaved_chunks_ = false;
  Duration delay_{};

  // The log's entries of the current interval.
  uint64_t first_sequence_ = 0;
  uint64_t logged_bytes_ = 0;
  std::unordered_map<uint64_t, Chunk> chunks_;
  // The complement of the entries that exceed kChunkBytes, in which containment is one lookup.
  ExtentSet large_entry_gaps_{Extent{0, UINT64_MAX}};
};

}  // namespace tidemark::splitter
