#include "journal/snapshot_reader.h"

#include "journal/lost_data.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kSnapshotChunkBytes = 4 * kMebibyte;
// Changes go first, while they are in the page cache. They leave this much of a chunk to an unfinished scan.
constexpr uint64_t kMinimumScanBytes = kMebibyte;
// Charged for each listing, so that a sparse store yields chunks at a steady pace.
constexpr uint64_t kListingCostBytes = 4 * kKibibyte;

// Copies one block store into chunks. Its methods that add blocks return the cost in bytes.
class StoreCopier {
 public:
  // The replica has no `pin`.
  StoreCopier(std::optional<Gsn> pin, std::shared_ptr<BlockStore> store, DamageLog& damage_log)
      : pin_(pin), store_(std::move(store)), damage_log_(damage_log), changes_(store_->track_changes()) {}

  bool is_scanning() const { return is_scanning_; }
  bool has_changes() const { return !changes_->is_empty(); }

  Result<uint64_t> add_scanned_blocks(pb::SnapshotChunk& chunk) {
    const std::optional<ChunkDescriptor> next = store_->find_next_chunk(volume_id_, offset_);
    is_scanning_ = next.has_value();
    if (!next) return 0;
    if (next->volume_id != volume_id_ || next->offset > offset_) offset_ = next->offset;
    volume_id_ = next->volume_id;
    const bool is_zero_chunk = next->chunk_number == ChunkDescriptor::kZeroChunk;
    const Extent range{offset_, is_zero_chunk ? kChunkBytes : ChangedBlocks::kRegionBytes};
    offset_ = range.get_end();
    // In the replica, absent blocks and zeros are equivalent.
    ASSIGN_OR_RETURN(const ExtentListing listing,
                     store_->list_extents(volume_id_, range, pin_ ? BlockFilter::kDataAndZeros : BlockFilter::kData));
    return add_blocks(volume_id_, range, listing.extents, chunk);
  }

  // The region leaves the set before it is read, so a concurrent write adds it again.
  Result<uint64_t> add_changed_blocks(pb::SnapshotChunk& chunk) {
    const std::optional<ChangedBlocks::Region> region = changes_->take_region();
    if (!region) return 0;
    if (is_scanning_ && std::pair(region->volume_id, region->range.offset) >= std::pair(volume_id_, offset_)) return 0;
    TIDEMARK_PROBE("journal_snapshot_blocks_resent");
    return add_blocks(region->volume_id, region->range, region->extents, chunk);
  }

 private:
  // `extents` lie within `range`. Their blocks without data are sent as zeros.
  Result<uint64_t> add_blocks(VolumeId volume_id, Extent range, const std::vector<Extent>& extents,
                              pb::SnapshotChunk& chunk) {
    const auto add_extent = [&](Extent extent) -> pb::SnapshotChunk::Blocks& {
      pb::SnapshotChunk::Blocks& blocks = *chunk.add_blocks();
      if (pin_) *blocks.mutable_pin() = to_proto(*pin_);
      blocks.set_volume_id(volume_id);
      *blocks.mutable_extent() = to_proto(extent);
      return blocks;
    };
    std::string bytes;
    const auto read_data = [&](Extent extent) {
      bytes.assign(extent.length, 0);
      return store_->read(volume_id, extent.offset, {reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()});
    };
    const auto add_data = [&](Extent extent) -> Status {
      add_extent(extent).set_data(std::move(bytes));
      return {};
    };
    const auto add_lost_block = [&](Extent block) -> Status {
      add_extent(block).set_is_lost(true);
      return {};
    };
    if (extents.empty()) return kListingCostBytes;
    ASSIGN_OR_RETURN(const ExtentListing listing, store_->list_extents(volume_id, range, BlockFilter::kData));
    ExtentSet zeros;
    for (const Extent extent : extents) zeros.add(extent);
    std::vector<Extent> data_extents;
    for (const Extent extent : listing.extents)
      zeros.remove(extent, [&](Extent part) { data_extents.push_back(part); });
    uint64_t cost_bytes = kListingCostBytes;
    for (const Extent extent : data_extents) {
      RETURN_IF_ERROR(copy_readable_blocks(damage_log_, extent, read_data, add_data, add_lost_block));
      cost_bytes += extent.length;
    }
    for (const Extent extent : zeros.list_extents()) add_extent(extent);
    return cost_bytes;
  }

  const std::optional<Gsn> pin_;
  const std::shared_ptr<BlockStore> store_;
  DamageLog& damage_log_;
  const std::shared_ptr<ChangedBlocks> changes_;
  // The scan continues here.
  bool is_scanning_ = true;
  VolumeId volume_id_ = 0;
  uint64_t offset_ = 0;
};

// The log is not part of a snapshot.
pb::JournalManifest encode_snapshot_manifest(const View& view) {
  Layout layout = *view.layout;
  layout.first_tail_segment_id = 1;
  layout.segments.clear();
  layout.runs.clear();
  layout.reverts.clear();
  std::ranges::copy(view.list_reverts(), std::back_inserter(layout.inherited_reverts));
  return layout.encode();
}

class JournalSnapshotReader final : public SnapshotReader {
 public:
  JournalSnapshotReader(const JournalState& state, CheckpointRunner run_at_checkpoint)
      : state_(state), run_at_checkpoint_(std::move(run_at_checkpoint)) {}

  Result<Chunk> read_chunk(bool may_finish) override {
    pb::SnapshotChunk chunk;
    chunk.set_chunk_index(next_chunk_index_++);
    RETURN_IF_ERROR(add_blocks(chunk));
    if (may_finish && get_progress() == Progress::kCurrent) {
      RETURN_IF_ERROR(run_at_checkpoint_([&](const pb::StreamSummary& summary) { finish_if_current(summary, chunk); }));
    }
    return Chunk{encode_message(chunk, get_manifest_version(chunk.header().manifest())),
                 chunk.is_last() ? Progress::kFinished : get_progress()};
  }

 private:
  Progress get_progress() const {
    Progress progress = Progress::kCurrent;
    for (const auto& [pin, copier] : copiers_) {
      if (copier.is_scanning()) return Progress::kScanning;
      if (copier.has_changes()) progress = Progress::kResending;
    }
    return progress;
  }

  // A pin never gets a second store, because its first one raises the floor above it.
  void follow_stores(const View& view, pb::SnapshotChunk& chunk) {
    const PinStores stores = view.layout->list_pin_stores();
    std::erase_if(copiers_, [&](const auto& entry) {
      const std::optional<Gsn>& pin = entry.first;
      if (!pin || stores.contains(*pin)) return false;
      *chunk.add_released_pins() = to_proto(*pin);
      return true;
    });
    copiers_.try_emplace(std::nullopt, std::nullopt, view.replica, *view.damage_log);
    for (const auto& [pin, store] : stores) copiers_.try_emplace(pin, pin, store, *view.damage_log);
  }

  Status add_blocks(pb::SnapshotChunk& chunk) {
    // The guard delays the deletion of a released pin's files.
    const JournalState::ReadGuard guard = state_.acquire_view();
    follow_stores(*guard.view, chunk);
    const uint64_t change_limit_bytes =
        kSnapshotChunkBytes - (get_progress() == Progress::kScanning ? kMinimumScanBytes : 0);
    uint64_t total_bytes = 0;
    for (auto& [pin, copier] : copiers_) {
      while (total_bytes < change_limit_bytes && copier.has_changes()) {
        ASSIGN_OR_RETURN(const uint64_t cost_bytes, copier.add_changed_blocks(chunk));
        total_bytes += cost_bytes;
      }
    }
    total_bytes = std::min(total_bytes, change_limit_bytes);
    for (auto& [pin, copier] : copiers_) {
      while (total_bytes < kSnapshotChunkBytes && copier.is_scanning()) {
        ASSIGN_OR_RETURN(const uint64_t cost_bytes, copier.add_scanned_blocks(chunk));
        total_bytes += cost_bytes;
      }
    }
    return {};
  }

  void finish_if_current(const pb::StreamSummary& summary, pb::SnapshotChunk& chunk) {
    const std::shared_ptr<const View> view = state_.get_view();
    follow_stores(*view, chunk);
    if (get_progress() != Progress::kCurrent) return;
    *chunk.mutable_header()->mutable_manifest() = encode_snapshot_manifest(*view);
    *chunk.mutable_header()->mutable_summary() = summary;
    chunk.set_is_last(true);
  }

  const JournalState& state_;
  const CheckpointRunner run_at_checkpoint_;
  std::map<std::optional<Gsn>, StoreCopier> copiers_;  // By pin.
  uint64_t next_chunk_index_ = 0;
};

}  // namespace

std::unique_ptr<SnapshotReader> make_snapshot_reader(const JournalState& state, CheckpointRunner run_at_checkpoint) {
  return std::make_unique<JournalSnapshotReader>(state, std::move(run_at_checkpoint));
}

}  // namespace tidemark::journal
