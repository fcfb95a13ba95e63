#include "splitter/volume_state/write_intents.h"

#include <utility>

#include "base/check.h"

namespace tidemark::splitter {
namespace {

// A volume up to this size logs a chunk at its first write, from half of the host's chunk budget.
constexpr uint64_t kSmallVolumeBytes = kGibibyte;
// Per periodic checkpoint, a chunk needs the first count to be logged, and the second to stay so.
constexpr uint64_t kPromotionWriteCount = 32;
constexpr uint64_t kRetentionWriteCount = 4;
constexpr uint64_t kMaximumAheadChunkCount = 16;
// The first write of a sequential run to a chunk begins this close to its start.
constexpr uint64_t kReorderingBytes = 256 * kKibibyte;

constexpr uint64_t kEarlyCheckpointBytes = IntentPolicy::kMaximumMarkedBytes / 8;
// A volume with fewer marks is neither synced early nor delayed for the sake of the others.
constexpr uint64_t kExemptBytes = 16 * kMebibyte;
// From the first total on, a write that would use up the bytes that remain below the second takes kThrottleTime.
constexpr uint64_t kThrottleBeginBytes = IntentPolicy::kMaximumMarkedBytes / 4 * 3;
constexpr uint64_t kThrottleEndBytes = IntentPolicy::kMaximumMarkedBytes / 16 * 15;
constexpr Duration kThrottleTime = 2s;
// About 50 MB. While a checkpoint waits for the link, the interval has no other limit.
constexpr size_t kMaximumIndexedChunkCount = 262'144;
// A larger write is a trim, which leaves no dirty pages to wait for.
constexpr uint64_t kMaximumChargedBytes = 32 * kMebibyte;

}  // namespace

WriteIntents::~WriteIntents() {
  for (const auto field : {&MarkUsage::chunk_bytes, &MarkUsage::transient_bytes, &MarkUsage::unsynced_bytes}) {
    subtract_usage(field, UINT64_MAX);
  }
}

void WriteIntents::load(const pb::VolumeState& state, std::vector<IndexedSector> sectors) {
  reset(state);
  log_.load(std::move(sectors), state.first_extent_sequence());
  first_sequence_ = log_.get_first_sequence();
  for (const Extent extent : log_.get_extents().list_extents()) index_blocks(extent);
  add_usage(&MarkUsage::transient_bytes, logged_bytes_);
}

void WriteIntents::reset(const pb::VolumeState& state) {
  unmark_all();
  size_bytes_ = state.size_bytes();
  bitmap_.load(state);
}

std::vector<IndexedSector> WriteIntents::save(pb::VolumeState& state) {
  bitmap_.save(state);
  state.set_first_extent_sequence(log_.get_first_sequence());
  saving_extents_ = std::exchange(unsaved_extents_, {});
  has_unsaved_chunks_ = false;
  return log_.save();
}

void WriteIntents::confirm_save() {
  bitmap_.confirm_save();
  log_.confirm_save();
  saving_extents_ = {};
}

void WriteIntents::cancel_save() { unsaved_extents_.add(std::exchange(saving_extents_, {})); }

WriteIntents::PendingAppend WriteIntents::begin_append() {
  has_unsaved_chunks_ = false;
  return {log_.take_unsaved_sectors(),
          appending_extents_.insert(appending_extents_.end(), std::exchange(unsaved_extents_, {}))};
}

void WriteIntents::fold_extent_log() {
  for (const Extent extent : get_marked_extents().list_extents()) bitmap_.mark(extent);
  begin_interval();
  log_.retire_sectors(first_sequence_);
}

void WriteIntents::resize(uint64_t size_bytes) {
  size_bytes_ = size_bytes;
  bitmap_.resize(size_bytes);
}

bool WriteIntents::mark_write(Extent extent) {
  if (!bitmap_.is_marked(extent)) {
    const bool was_logged = is_logged(extent);
    // A write that waits for its mark calls again.
    if (was_logged && !is_durable(extent)) return false;
    record_chunk_write(extent);
    if (was_logged) return true;
    if (is_logged(extent)) return false;
    log_blocks(expand_to_blocks(extent));
    add_usage(&MarkUsage::transient_bytes, std::min(expand_to_blocks(extent).length, kMaximumChargedBytes));
    return false;
  }
  if (bitmap_.is_durable(extent)) return true;
  unsaved_extents_.add(extent);
  return false;
}

void WriteIntents::mark_backlog(Extent extent) {
  if (bitmap_.is_marked(extent)) return;
  if (is_logged(extent)) return subtract_usage(&MarkUsage::transient_bytes, extent.length);
  log_blocks(expand_to_blocks(extent));
}

bool WriteIntents::is_logged(Extent extent) const {
  if (!large_entry_gaps_.overlaps(extent)) return true;
  for (uint64_t offset = round_down(extent.offset, kBlockBytes); offset < extent.get_end();) {
    const auto chunk = chunks_.find(offset / kChunkBytes);
    if (chunk == chunks_.end()) return false;
    const uint64_t end_offset = std::min(extent.get_end(), (chunk->first + 1) * kChunkBytes);
    if (chunk->second.is_logged) offset = end_offset;
    for (; offset < end_offset; offset += kBlockBytes) {
      if (!chunk->second.logged_blocks[offset % kChunkBytes / kBlockBytes]) return false;
    }
  }
  return true;
}

bool WriteIntents::is_durable(Extent extent) const {
  return !unsaved_extents_.overlaps(extent) && !saving_extents_.overlaps(extent) &&
         std::ranges::none_of(appending_extents_,
                              [extent](const ExtentSet& extents) { return extents.overlaps(extent); });
}

bool WriteIntents::is_over_budget() const { return policy_->usage.get_total_bytes() > kThrottleBeginBytes; }

void WriteIntents::record_chunk_write(Extent extent) {
  const uint64_t chunk_index = (extent.get_end() - 1) / kChunkBytes;
  Chunk& chunk = chunks_[chunk_index];
  ++chunk.write_count;
  const bool enters_chunk = chunk.written_bytes == 0 && extent.offset < (chunk_index * kChunkBytes) + kReorderingBytes;
  if (enters_chunk && policy_->maximum_chunk_bytes != 0) {
    const auto previous = chunks_.find((std::min(extent.offset, chunk_index * kChunkBytes) - 1) / kChunkBytes);
    if (previous != chunks_.end() && previous->second.written_bytes >= kChunkBytes / 2) {
      chunk.run_length = previous->second.run_length + 1;
      const uint64_t last_index = chunk_index + std::min(2 * chunk.run_length, kMaximumAheadChunkCount);
      for (uint64_t index = chunk_index; index <= last_index; ++index) log_chunk(index, /*is_transient=*/true);
    }
  }
  chunk.written_bytes += extent.length;
  if (chunk.is_logged) return;
  uint64_t budget_bytes = policy_->maximum_chunk_bytes;
  if (chunk.write_count < kPromotionWriteCount) {
    budget_bytes = size_bytes_ <= kSmallVolumeBytes ? budget_bytes / 2 : 0;
  }
  if (policy_->usage.chunk_bytes + kChunkBytes <= budget_bytes) log_chunk(chunk_index, /*is_transient=*/false);
}

void WriteIntents::log_chunk(uint64_t chunk_index, bool is_transient) {
  const Extent extent{chunk_index * kChunkBytes, kChunkBytes};
  if (extent.offset >= size_bytes_ || is_over_budget()) return;
  Chunk& chunk = chunks_[chunk_index];
  if (chunk.is_logged || !log_.append_extent(extent)) return;
  if (large_entry_gaps_.overlaps(extent)) unsaved_extents_.add(extent);
  chunk.is_logged = has_unsaved_chunks_ = true;
  chunk.is_transient = is_transient;
  logged_bytes_ += kChunkBytes;
  add_usage(is_transient ? &MarkUsage::transient_bytes : &MarkUsage::chunk_bytes, kChunkBytes);
}

void WriteIntents::log_blocks(Extent blocks) {
  // The log keeps their entries, and a later write logs its blocks again.
  if (chunks_.size() > kMaximumIndexedChunkCount)
    std::erase_if(chunks_, [](const auto& entry) { return !entry.second.is_logged; });
  unsaved_extents_.add(blocks);
  if (log_.append_extent(blocks)) return index_blocks(blocks);
  bitmap_.mark({blocks.offset, std::min(blocks.length, size_bytes_ - blocks.offset)});
}

void WriteIntents::index_blocks(Extent blocks) {
  logged_bytes_ += blocks.length;
  if (blocks.length > kChunkBytes) return large_entry_gaps_.remove(blocks);
  for (uint64_t offset = blocks.offset; offset < blocks.get_end(); offset += kBlockBytes) {
    chunks_[offset / kChunkBytes].logged_blocks.set(offset % kChunkBytes / kBlockBytes);
  }
}

bool WriteIntents::needs_early_checkpoint() const {
  return policy_->usage.transient_bytes >= kEarlyCheckpointBytes && usage_.transient_bytes >= kExemptBytes;
}

bool WriteIntents::expire_chunks(uint64_t backlog_bytes) {
  for (auto& [chunk_index, chunk] : chunks_) {
    const uint64_t write_count = std::exchange(chunk.write_count, 0);
    if (write_count == 0) chunk.run_length = 0;
    if (write_count < kRetentionWriteCount) chunk.is_transient = true;
  }
  const uint64_t retained_bytes = (list_retained_chunks().size() * kChunkBytes) + round_up(backlog_bytes, kBlockBytes);
  const uint64_t minimum_gain_bytes = std::min(backlog_bytes / 8, kEarlyCheckpointBytes / 4);
  return log_.get_first_sequence() < first_sequence_ ||
         logged_bytes_ + bitmap_.get_marked_extents().get_total_bytes() > retained_bytes + minimum_gain_bytes;
}

// Returns the hot chunks, and for each sequential run its last written chunk and those ahead of it.
std::vector<uint64_t> WriteIntents::list_retained_chunks() const {
  const auto find_logged_chunk = [this](uint64_t chunk_index) {
    const auto entry = chunks_.find(chunk_index);
    return entry != chunks_.end() && entry->second.is_logged ? &entry->second : nullptr;
  };
  std::vector<uint64_t> chunk_indexes;
  for (const auto& [chunk_index, chunk] : chunks_) {
    if (!chunk.is_logged || (chunk.is_transient && chunk.run_length == 0)) continue;
    const Chunk* next = chunk.is_transient ? find_logged_chunk(chunk_index + 1) : nullptr;
    if (next != nullptr && next->written_bytes != 0) continue;
    chunk_indexes.push_back(chunk_index);
    for (; next != nullptr && next->written_bytes == 0; next = find_logged_chunk(chunk_indexes.back() + 1)) {
      chunk_indexes.push_back(chunk_indexes.back() + 1);
    }
  }
  return chunk_indexes;
}

void WriteIntents::begin_interval() {
  subtract_usage(&MarkUsage::chunk_bytes, UINT64_MAX);
  subtract_usage(&MarkUsage::transient_bytes, UINT64_MAX);
  first_sequence_ = log_.seal_sector();
  logged_bytes_ = 0;
  chunks_.clear();
  large_entry_gaps_ = ExtentSet({0, UINT64_MAX});
}

void WriteIntents::begin_checkpoint(bool retains_chunks) {
  if (!retains_chunks) chunks_.clear();
  std::vector<std::pair<uint64_t, Chunk>> retained_chunks;
  for (const uint64_t index : list_retained_chunks()) retained_chunks.emplace_back(index, chunks_.at(index));
  const uint64_t previous_bytes = usage_.chunk_bytes + usage_.transient_bytes;
  begin_interval();
  bitmap_.begin_interval();
  for (const auto& [chunk_index, chunk] : retained_chunks) {
    // Writes need not wait for this entry, because the previous one is retired only after it is stored.
    if (!log_.append_extent({chunk_index * kChunkBytes, kChunkBytes})) break;
    chunks_[chunk_index] = chunk;
    logged_bytes_ += kChunkBytes;
  }
  add_usage(&MarkUsage::chunk_bytes, logged_bytes_);
  add_usage(&MarkUsage::unsynced_bytes, previous_bytes - std::min(previous_bytes, logged_bytes_));
}

void WriteIntents::finish_checkpoint() {
  bitmap_.retire_previous_intervals();
  log_.retire_sectors(first_sequence_);
}

void WriteIntents::unmark_all() {
  begin_interval();
  bitmap_.begin_interval();
  finish_checkpoint();
}

void WriteIntents::add_usage(uint64_t MarkUsage::* field, uint64_t bytes) {
  usage_.*field += bytes;
  policy_->usage.*field += bytes;
  if (field != &MarkUsage::transient_bytes) return;
  if (needs_early_checkpoint()) policy_->checkpoint_needed.notify_all();
  // Only the local disk may slow writes down. While a checkpoint waits for the link, the new marks are backlog.
  if (usage_.unsynced_bytes == 0 || usage_.get_total_bytes() < kExemptBytes || !is_over_budget()) return;
  const uint64_t remaining_bytes = kThrottleEndBytes - std::min(kThrottleEndBytes, policy_->usage.get_total_bytes());
  delay_ += kThrottleTime * bytes / std::max({remaining_bytes, bytes, kMebibyte});
}

void WriteIntents::subtract_usage(uint64_t MarkUsage::* field, uint64_t bytes) {
  bytes = std::min(bytes, usage_.*field);
  usage_.*field -= bytes;
  policy_->usage.*field -= bytes;
}

ExtentSet WriteIntents::get_marked_extents() const {
  ExtentSet extents = log_.get_extents();
  extents.add(bitmap_.get_marked_extents());
  extents.clip({0, size_bytes_});
  return extents;
}

}  // namespace tidemark::splitter
