#include "splitter/volume_state/write_intents.h"

#include <utility>

#include "base/check.h"
#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

// This much of the budget is left to the chunks that are written sequentially, or kHotWriteCount times per checkpoint.
constexpr uint64_t kReservedChunkBytes = 1024 * kMebibyte;
constexpr uint64_t kHotWriteCount = 3;
// The extent log limits the write rate if it is stored this often, or for this long, within one window.
constexpr Duration kWaitWindow = 1s;
constexpr int64_t kMaximumSaveCount = 500;
constexpr Duration kMaximumWaitTime = 600ms;
// One stall of the disk says nothing about the load.
constexpr Duration kMaximumCountedSaveTime = 20ms;
// Marking ahead ends when it marks more than this many regions per written one.
constexpr size_t kMaximumMarkingRatio = 8;

}  // namespace

void WriteIntents::load(const pb::VolumeState& state, std::vector<ExtentSector> sectors) {
  reset(state);
  log_.load(std::move(sectors), state.first_extent_sequence());
  for (const Extent extent : log_.get_extents().list_extents()) logged_.add(extent);
  durable_ = logged_;
}

void WriteIntents::reset(const pb::VolumeState& state) {
  unmark_all();
  size_bytes_ = state.size_bytes();
  bitmap_.load(state);
}

std::vector<ExtentSector> WriteIntents::save(pb::VolumeState& state) {
  bitmap_.save(state);
  state.set_first_extent_sequence(log_.get_first_sequence());
  saved_extents_ = std::exchange(unsaved_extents_, {});
  return log_.save();
}

void WriteIntents::confirm_save(MonotonicTime start_time, MonotonicTime end_time) {
  bitmap_.confirm_save();
  log_.confirm_save();
  if (saved_extents_.empty()) return;
  for (const Extent extent : std::exchange(saved_extents_, {})) durable_.add(extent);
  if (start_time >= window_start_time_ + kWaitWindow) {
    window_start_time_ = start_time;
    window_wait_time_ = {};
    window_save_count_ = 0;
  }
  window_wait_time_ += std::min(end_time - start_time, kMaximumCountedSaveTime);
  mean_save_time_ = window_wait_time_ / ++window_save_count_;
  if (is_log_saturated(window_save_count_)) is_marking_ahead_ = true;
}

bool WriteIntents::is_log_saturated(int64_t saves_per_window) const {
  return saves_per_window > kMaximumSaveCount || saves_per_window * mean_save_time_ > kMaximumWaitTime;
}

void WriteIntents::fold_extent_log() {
  for (const Extent extent : get_marked_extents().list_extents()) bitmap_.mark(extent);
  log_.retire_sectors(begin_log_interval());
  is_marking_ahead_ = true;
}

void WriteIntents::resize(uint64_t size_bytes) {
  size_bytes_ = size_bytes;
  bitmap_.resize(size_bytes);
}

bool WriteIntents::mark_write(Extent extent) {
  bool is_durable = bitmap_.is_marked(extent) && bitmap_.mark(extent);
  if (!is_durable) {
    Chunk& chunk = chunks_[extent.offset / kChunkBytes];
    is_durable = durable_.contains(extent);
    if (is_durable) {
      ++chunk.write_count;
    } else if (!bitmap_.is_marked(extent) && !logged_.contains(extent) && !log_write(extent, chunk)) {
      TIDEMARK_PROBE("splitter_regions_marked_ahead");
      is_marking_ahead_ = true;
      bitmap_.mark_ahead(extent);
    }
  }
  if (is_durable) ++write_count_;
  return is_durable;
}

bool WriteIntents::log_write(Extent extent, Chunk& chunk) {
  if (is_marking_ahead_ || policy_->always_marks_ahead) return false;
  const bool is_sequential = extent.offset != 0 && logged_.contains({extent.offset - 1, 1});
  const uint64_t reserved_bytes = is_sequential || chunk.write_count + 1 >= kHotWriteCount ? 0 : kReservedChunkBytes;
  if (!chunk.is_logged && policy_->available_chunk_bytes >= reserved_bytes + kChunkBytes) {
    log_chunk(extent.offset / kChunkBytes);
  }
  return logged_.contains(extent) || log_extent(expand_to_blocks(extent));
}

bool WriteIntents::log_chunk(uint64_t chunk_index) {
  if (!log_extent({chunk_index * kChunkBytes, kChunkBytes})) return false;
  chunks_[chunk_index].is_logged = true;
  policy_->available_chunk_bytes -= kChunkBytes;
  return true;
}

bool WriteIntents::log_extent(Extent extent) {
  if (!log_.append_extent(extent)) return false;
  logged_.add(extent);
  unsaved_extents_.push_back(extent);
  return true;
}

void WriteIntents::mark(Extent extent) {
  if (!logged_.contains(extent)) bitmap_.mark(extent);
}

void WriteIntents::release_chunks() {
  for (const auto& [chunk_index, chunk] : std::exchange(chunks_, {})) {
    if (chunk.is_logged) policy_->available_chunk_bytes += kChunkBytes;
  }
}

uint64_t WriteIntents::begin_log_interval() {
  release_chunks();
  logged_ = durable_ = CoveredExtents();
  unsaved_extents_.clear();
  saved_extents_.clear();
  return log_.seal_sector();
}

std::optional<WriteIntents::Checkpoint> WriteIntents::begin_checkpoint(MonotonicTime now) {
  const int64_t write_count = std::exchange(write_count_, 0);
  const Duration elapsed = now - std::exchange(checkpoint_time_, now);
  const size_t marked_count = bitmap_.count_marked_regions();
  Checkpoint checkpoint{.idle_regions = bitmap_.take_idle_regions()};
  const bool is_scattered = (marked_count - checkpoint.idle_regions.count()) * kMaximumMarkingRatio >= marked_count;
  is_marking_ahead_ =
      is_marking_ahead_ && is_scattered && is_log_saturated(write_count * kWaitWindow / std::max(elapsed, kWaitWindow));
  if (is_scattered && (is_marking_ahead_ || policy_->always_marks_ahead)) checkpoint.idle_regions.reset();
  if (checkpoint.idle_regions.none() && log_.is_empty()) return std::nullopt;

  std::vector<uint64_t> hot_chunk_indexes;
  for (const auto& [chunk_index, chunk] : chunks_) {
    if (chunk.is_logged && chunk.write_count >= kHotWriteCount &&
        durable_.contains({chunk_index * kChunkBytes, kChunkBytes}))
      hot_chunk_indexes.push_back(chunk_index);
  }
  checkpoint.end_sequence = begin_log_interval();
  for (const uint64_t chunk_index : hot_chunk_indexes) {
    // Its previous entry is retired only after this one is stored.
    if (log_chunk(chunk_index)) durable_.add({chunk_index * kChunkBytes, kChunkBytes});
  }
  return checkpoint;
}

void WriteIntents::finish_checkpoint(const Checkpoint& checkpoint) {
  bitmap_.unmark(checkpoint.idle_regions);
  log_.retire_sectors(checkpoint.end_sequence);
}

void WriteIntents::unmark_all() {
  bitmap_.unmark_all();
  log_.retire_sectors(begin_log_interval());
}

ExtentSet WriteIntents::get_marked_extents() const {
  ExtentSet extents = log_.get_extents();
  extents.add(bitmap_.get_marked_extents());
  extents.clip({0, size_bytes_});
  return extents;
}

}  // namespace tidemark::splitter
