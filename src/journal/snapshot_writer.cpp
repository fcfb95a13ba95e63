// Writes the chunks of a snapshot to the directory of a copy that is being rebuilt.
#include "base/units.h"
#include "journal/journal_state.h"
#include "journal/stream_journal.h"

namespace tidemark {
namespace journal {
namespace {

// Bounds the unwritten pages that the syncs of the appliance's other copies, and `finish`, have to wait for.
constexpr uint64_t kFlushIntervalBytes = 64 * kMebibyte;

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
    if (chunk.has_header()) header_ = chunk.header();
    for (const pb::SnapshotChunk::Blocks& blocks : chunk.blocks()) RETURN_IF_ERROR(write_blocks(blocks));
    for (const pb::Gsn& pin : chunk.released_pins()) RETURN_IF_ERROR(remove_store(format_pin_name(from_proto(pin))));
    ++next_chunk_index_;
    has_last_chunk_ = chunk.is_last();
    unflushed_bytes_ += bytes.size();
    return unflushed_bytes_ < kFlushIntervalBytes ? Status() : flush_stores();
  }

  Status finish() override {
    if (!has_last_chunk_ || !header_) {
      return make_error(ErrorCode::kFailedPrecondition, "the snapshot is incomplete after chunk_count={}",
                        next_chunk_index_);
    }
    const pb::JournalManifest& manifest = header_->manifest();
    RETURN_IF_ERROR(find_or_create_store(std::string(kReplicaName)));
    for (const Gsn pin : decode_array<Gsn>(manifest.pins() + manifest.retired_pins())) {
      RETURN_IF_ERROR(find_or_create_store(format_pin_name(pin)));
    }
    RETURN_IF_ERROR(flush_stores());
    return finish_initialization(directory_, manifest, header_->summary());
  }

 private:
  Result<BlockStore*> find_or_create_store(const std::string& name) {
    if (const auto entry = stores_.find(name); entry != stores_.end()) return entry->second.get();
    ASSIGN_OR_RETURN(auto store, BlockStore::create(directory_.get_subdirectory(name), [](VolumeId, Extent) {}));
    return stores_.emplace(name, std::move(store)).first->second.get();
  }

  Status remove_store(const std::string& name) {
    stores_.erase(name);
    return directory_.file_system.remove_path(directory_.get_path(name));
  }

  Status flush_stores() {
    for (const auto& [name, store] : stores_) RETURN_IF_ERROR(store->flush());
    unflushed_bytes_ = 0;
    return {};
  }

  Status write_blocks(const pb::SnapshotChunk::Blocks& blocks) {
    const Extent extent = from_proto(blocks.extent());
    if (round_outwards(extent, kBlockBytes) != extent ||
        (!blocks.data().empty() && blocks.data().size() != extent.length)) {
      return make_error(ErrorCode::kInvalidArgument, "invalid snapshot blocks at offset={} with length={}",
                        extent.offset, extent.length);
    }
    const std::string name = blocks.has_pin() ? format_pin_name(from_proto(blocks.pin())) : std::string(kReplicaName);
    ASSIGN_OR_RETURN(BlockStore* const store, find_or_create_store(name));
    if (blocks.is_lost()) return store->mark_lost(blocks.volume_id(), extent);
    if (blocks.data().empty()) return store->write_zeros(blocks.volume_id(), extent);
    return store->write(blocks.volume_id(), extent.offset, to_bytes(blocks.data()), WriteMode::kInPlace);
  }

  const Directory directory_;
  std::optional<pb::SnapshotChunk::Header> header_;
  std::map<std::string, std::shared_ptr<BlockStore>> stores_;  // By directory name.
  uint64_t next_chunk_index_ = 0;
  uint64_t unflushed_bytes_ = 0;
  bool has_last_chunk_ = false;
};

}  // namespace
}  // namespace journal

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create(FileSystem& file_system, const std::string& directory) {
  journal::Directory target{file_system, make_journal_cache(0), directory};
  RETURN_IF_ERROR(journal::begin_initialization(target));
  return std::make_unique<journal::StoreSnapshotWriter>(std::move(target));
}

}  // namespace tidemark
