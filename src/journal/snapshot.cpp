#include "journal/snapshot.h"

#include "base/units.h"
#include "journal/journal_state.h"
#include "journal/lost_data.h"

namespace tidemark {
namespace journal {
namespace {

constexpr uint64_t kSnapshotChunkBytes = 4 * kMebibyte;
constexpr uint64_t kListingBytes = kMebibyte;
// Charged for each listing, so that a sparse store yields chunks at a steady pace.
constexpr uint64_t kListingCostBytes = 4 * kKibibyte;

class StoreSnapshotReader final : public SnapshotReader {
 public:
  StoreSnapshotReader(const View& view, pb::StreamSummary summary, std::shared_ptr<const void> trim_suspension)
      : trim_suspension_(std::move(trim_suspension)), damage_log_(view.damage_log) {
    Layout layout = *view.layout;
    layout.first_tail_segment_id = 1;
    layout.segments.clear();
    layout.runs.clear();
    layout.reverts.clear();
    std::ranges::copy(view.list_reverts(), std::back_inserter(layout.inherited_reverts));
    *header_.mutable_manifest() = layout.encode();
    *header_.mutable_summary() = std::move(summary);
    std::ranges::copy(layout.list_pin_stores(), std::back_inserter(stores_));
    stores_.emplace_back(std::nullopt, view.replica);
  }

  Result<Buffer> read_chunk() override {
    if (stores_.empty()) return Buffer();
    pb::SnapshotChunk chunk;
    chunk.set_chunk_index(next_chunk_index_++);
    if (chunk.chunk_index() == 0) *chunk.mutable_header() = header_;
    for (uint64_t bytes = 0; bytes < kSnapshotChunkBytes && !stores_.empty();) {
      ASSIGN_OR_RETURN(const uint64_t added_bytes, add_blocks(chunk));
      bytes += added_bytes + kListingCostBytes;
    }
    chunk.set_is_last(stores_.empty());
    return encode_message(chunk, get_manifest_version(chunk.header().manifest()));
  }

 private:
  // Adds the next blocks of the last store, and returns their data bytes.
  Result<uint64_t> add_blocks(pb::SnapshotChunk& chunk) {
    const auto [pin, store] = stores_.back();
    const std::optional<ChunkDescriptor> next = store->find_next_chunk(volume_id_, offset_);
    if (!next) {
      stores_.pop_back();
      volume_id_ = 0;
      offset_ = 0;
      return 0;
    }
    if (next->volume_id != volume_id_ || next->offset > offset_) offset_ = next->offset;
    volume_id_ = next->volume_id;
    const Extent range{offset_, next->chunk_number == ChunkDescriptor::kZeroChunk ? kChunkBytes : kListingBytes};
    offset_ = range.get_end();

    const auto add_extent = [&](Extent extent) -> pb::SnapshotChunk::Blocks& {
      pb::SnapshotChunk::Blocks& blocks = *chunk.add_blocks();
      if (pin) *blocks.mutable_pin() = to_proto(*pin);
      blocks.set_volume_id(volume_id_);
      *blocks.mutable_extent() = to_proto(extent);
      return blocks;
    };
    ASSIGN_OR_RETURN(const ExtentListing data, store->list_extents(volume_id_, range, BlockFilter::kData));
    ExtentSet zeros;
    if (pin) {
      ASSIGN_OR_RETURN(const ExtentListing present, store->list_extents(volume_id_, range, BlockFilter::kDataAndZeros));
      for (const Extent extent : present.extents) zeros.add(extent);
    }
    uint64_t data_bytes = 0;
    std::string bytes;
    const auto read = [&](Extent extent) {
      bytes.assign(extent.length, 0);
      return store->read(volume_id_, extent.offset, {reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()});
    };
    const auto add_data = [&](Extent extent) -> Status {
      add_extent(extent).set_data(std::move(bytes));
      return {};
    };
    const auto add_lost_block = [&](Extent block) -> Status {
      add_extent(block).set_is_lost(true);
      return {};
    };
    for (const Extent extent : data.extents) {
      zeros.remove(extent);
      RETURN_IF_ERROR(copy_readable_blocks(*damage_log_, extent, read, add_data, add_lost_block));
      data_bytes += extent.length;
    }
    for (const Extent extent : zeros.list_extents()) add_extent(extent);
    return data_bytes;
  }

  const std::shared_ptr<const void> trim_suspension_;
  const std::shared_ptr<DamageLog> damage_log_;
  pb::SnapshotChunk::Header header_;
  // The stores that remain to be read, by pin; the replica has none.
  std::vector<std::pair<std::optional<Gsn>, std::shared_ptr<BlockStore>>> stores_;
  VolumeId volume_id_ = 0;
  uint64_t offset_ = 0;
  uint64_t next_chunk_index_ = 0;
};

class StoreSnapshotWriter final : public SnapshotWriter {
 public:
  explicit StoreSnapshotWriter(Directory directory) : directory_(std::move(directory)) {}

  Status write_chunk(const Buffer& bytes) override {
    pb::SnapshotChunk chunk;
    RETURN_IF_ERROR(decode_message(bytes.get_span(), "a snapshot chunk", chunk));
    if (chunk.chunk_index() != next_chunk_index_ || has_last_chunk_) {
      return make_error(ErrorCode::kInvalidArgument, "received snapshot chunk_index={}, expected {}",
                        chunk.chunk_index(), has_last_chunk_ ? "none" : std::to_string(next_chunk_index_));
    }
    if (next_chunk_index_ == 0) RETURN_IF_ERROR(create_stores(chunk.header()));
    for (const pb::SnapshotChunk::Blocks& blocks : chunk.blocks()) RETURN_IF_ERROR(write_blocks(blocks));
    ++next_chunk_index_;
    has_last_chunk_ = chunk.is_last();
    return {};
  }

  Status finish() override {
    if (!has_last_chunk_) {
      return make_error(ErrorCode::kFailedPrecondition, "the snapshot is incomplete after chunk_count={}",
                        next_chunk_index_);
    }
    for (const auto& [name, store] : stores_) RETURN_IF_ERROR(store->flush());
    return finish_initialization(directory_, header_.manifest(), header_.summary());
  }

 private:
  Status create_stores(const pb::SnapshotChunk::Header& header) {
    header_ = header;
    stores_[std::string(kReplicaName)];
    for (const Gsn pin : decode_array<Gsn>(header.manifest().pins() + header.manifest().retired_pins()))
      stores_[format_pin_name(pin)];
    for (auto& [name, store] : stores_) {
      ASSIGN_OR_RETURN(store, BlockStore::create(directory_.get_subdirectory(name), [](VolumeId, Extent) {}));
    }
    return {};
  }

  Status write_blocks(const pb::SnapshotChunk::Blocks& blocks) {
    const auto store =
        stores_.find(blocks.has_pin() ? format_pin_name(from_proto(blocks.pin())) : std::string(kReplicaName));
    const Extent extent = from_proto(blocks.extent());
    if (store == stores_.end() || round_outwards(extent, kBlockBytes) != extent ||
        (!blocks.data().empty() && blocks.data().size() != extent.length)) {
      return make_error(ErrorCode::kInvalidArgument, "invalid snapshot blocks at offset={} with length={}",
                        extent.offset, extent.length);
    }
    if (blocks.is_lost()) return store->second->mark_lost(blocks.volume_id(), extent);
    if (blocks.data().empty()) return store->second->write_zeros(blocks.volume_id(), extent);
    return store->second->write(blocks.volume_id(), extent.offset, to_bytes(blocks.data()), WriteMode::kInPlace);
  }

  const Directory directory_;
  pb::SnapshotChunk::Header header_;
  std::map<std::string, std::shared_ptr<BlockStore>> stores_;
  uint64_t next_chunk_index_ = 0;
  bool has_last_chunk_ = false;
};

}  // namespace

std::unique_ptr<SnapshotReader> make_snapshot_reader(const View& view, pb::StreamSummary summary,
                                                     std::shared_ptr<const void> trim_suspension) {
  return std::make_unique<StoreSnapshotReader>(view, std::move(summary), std::move(trim_suspension));
}

}  // namespace journal

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create(FileSystem& file_system, const std::string& directory) {
  journal::Directory target{file_system, make_journal_cache(0), directory};
  RETURN_IF_ERROR(journal::begin_initialization(target));
  return std::make_unique<journal::StoreSnapshotWriter>(std::move(target));
}

}  // namespace tidemark
