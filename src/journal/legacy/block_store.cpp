#include "journal/legacy/block_store.h"

#include "base/checksum.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kDataFileBytes = uint64_t{1} << 40;
constexpr size_t kMaximumModifiedSectors = 16384;
// Punching a hole can cost a device request, so shorter extents stay allocated for the next write to them.
constexpr uint64_t kMinimumDeallocatedBytes = 16 * kBlockBytes;
constexpr uint64_t kMaximumRunBytes = uint64_t{1} << 30;
constexpr std::array kSlots{BlockState::kFirstSlot, BlockState::kSecondSlot};

size_t get_entry_index(uint64_t offset) { return offset % kSectorCoverageBytes / kBlockBytes; }

uint64_t get_address(uint32_t chunk_number, uint64_t offset) {
  return chunk_number * kChunkBytes + offset % kChunkBytes;
}

// Returns the end of the run of blocks that starts at `offset` and has one state, or `limit` if that comes first.
uint64_t find_run_end(const TableSector& sector, uint64_t offset, uint64_t limit) {
  const BlockState state = sector.states[get_entry_index(offset)];
  uint64_t end = round_down(offset, kBlockBytes) + kBlockBytes;
  while (end < limit && sector.states[get_entry_index(end)] == state) end += kBlockBytes;
  return std::min(end, limit);
}

BlockState choose_slot(BlockState committed_state, WriteMode mode) {
  if (!has_data(committed_state)) return BlockState::kFirstSlot;
  if (mode == WriteMode::kInPlace) return committed_state;
  return committed_state == BlockState::kFirstSlot ? BlockState::kSecondSlot : BlockState::kFirstSlot;
}

// Returns the addresses of `slot` that the committed entries select and the new entries do not.
std::vector<Extent> list_released_addresses(const std::map<uint64_t, BlockTable::ModifiedSector>& sectors,
                                            BlockState slot) {
  std::vector<Extent> addresses;
  for (const auto& [sector_number, sector] : sectors) {
    for (size_t index = 0; index < kBlocksPerSector; ++index) {
      if (sector.committed_states[index] == slot && sector.current.states[index] != slot) {
        append_extent(addresses, {sector_number * kSectorCoverageBytes + index * kBlockBytes, kBlockBytes});
      }
    }
  }
  return addresses;
}

}  // namespace

Result<std::shared_ptr<BlockStore>> BlockStore::create(const Directory& directory, DamageHandler handle_damage) {
  auto store = std::make_shared<BlockStore>(directory, std::move(handle_damage));
  RETURN_IF_ERROR(store->table_.create());
  return store;
}

Result<std::shared_ptr<BlockStore>> BlockStore::open(const Directory& directory, DamageHandler handle_damage) {
  auto store = std::make_shared<BlockStore>(directory, std::move(handle_damage));
  RETURN_IF_ERROR(store->table_.load());
  RETURN_IF_ERROR(store->measure_allocated_bytes());
  return store;
}

BlockStore::BlockStore(const Directory& directory, DamageHandler handle_damage)
    : directory_(directory), handle_damage_(std::move(handle_damage)), table_(directory) {}

template <typename Attempt>
Status BlockStore::run_optimistic_read(VolumeId volume_id, Attempt attempt) {
  Extent damaged_extent;
  Status status = attempt(damaged_extent);
  if (!has_error_code(status, ErrorCode::kCorruption)) return status;
  const std::scoped_lock lock(write_mutex_);
  status = attempt(damaged_extent);
  if (has_error_code(status, ErrorCode::kCorruption)) handle_damage_(volume_id, damaged_extent);
  return status;
}

Status BlockStore::read(VolumeId volume_id, std::span<const Extent> extents, uint64_t destination_offset,
                        MutableByteSpan destination) {
  return run_optimistic_read(volume_id, [&](Extent& damaged_extent) -> Status {
    LocatedSector sector;
    for (const Extent extent : extents) {
      for (const Extent part : split_extent(extent, kSectorCoverageBytes)) {
        RETURN_IF_ERROR(load_sector(volume_id, part.offset, sector, damaged_extent));
        const MutableByteSpan bytes = destination.subspan(part.offset - destination_offset, part.length);
        RETURN_IF_ERROR(read_in_sector(sector, part.offset, bytes, damaged_extent));
      }
    }
    return {};
  });
}

Status BlockStore::read(VolumeId volume_id, uint64_t offset, MutableByteSpan destination) {
  return read(volume_id, std::array{Extent{offset, destination.size()}}, offset, destination);
}

Result<uint32_t> BlockStore::read_block_checksum(VolumeId volume_id, uint64_t offset) const {
  LocatedSector sector;
  Extent damaged_extent;
  RETURN_IF_ERROR(load_sector(volume_id, offset, sector, damaged_extent));
  const size_t index = get_entry_index(offset);
  if (has_data(sector.entries.states[index])) return sector.entries.block_checksums[index];
  return make_error(ErrorCode::kNotFound, "the block at offset={} of path={} has no data", offset, directory_.path);
}

Status BlockStore::load_sector(VolumeId volume_id, uint64_t offset, LocatedSector& sector,
                               Extent& damaged_extent) const {
  const uint64_t sector_offset = round_down(offset, kSectorCoverageBytes);
  if (sector.offset == sector_offset) return {};
  sector.offset = sector_offset;
  const std::optional<uint32_t> chunk_number = table_.find_chunk_number(volume_id, offset);
  sector.is_zero_chunk = chunk_number == ChunkDescriptor::kZeroChunk;
  if (!chunk_number || sector.is_zero_chunk) {
    sector.entries.states.fill(chunk_number ? BlockState::kZeros : BlockState::kAbsent);
    return {};
  }
  sector.address = get_address(*chunk_number, sector_offset);
  damaged_extent = {sector_offset, kSectorCoverageBytes};
  ASSIGN_OR_RETURN(sector.entries, table_.read_sector(sector.address / kSectorCoverageBytes, sector.page));
  return {};
}

Status BlockStore::read_in_sector(const LocatedSector& sector, uint64_t offset, MutableByteSpan destination,
                                  Extent& damaged_extent) {
  const uint64_t end = offset + destination.size();
  for (uint64_t cursor = offset; cursor < end;) {
    const Extent run = make_extent(cursor, find_run_end(sector.entries, cursor, end));
    const MutableByteSpan bytes = destination.subspan(cursor - offset, run.length);
    const Extent blocks = round_outwards(run, kBlockBytes);
    if (sector.entries.states[get_entry_index(cursor)] == BlockState::kLost) {
      return make_error(ErrorCode::kLostData, "the block at offset={} was lost to corruption", blocks.offset);
    }
    if (!has_data(sector.entries.states[get_entry_index(cursor)])) {
      std::ranges::fill(bytes, 0);
    } else if (blocks == run) {
      RETURN_IF_ERROR(read_blocks(sector, blocks, bytes, damaged_extent));
    } else {
      const Buffer aligned = Buffer::allocate(blocks.length);
      RETURN_IF_ERROR(read_blocks(sector, blocks, aligned.get_span(), damaged_extent));
      std::copy_n(aligned.data() + (run.offset - blocks.offset), run.length, bytes.data());
    }
    cursor = run.get_end();
  }
  return {};
}

Status BlockStore::read_blocks(const LocatedSector& sector, Extent blocks, MutableByteSpan destination,
                               Extent& damaged_extent) {
  const size_t first_index = get_entry_index(blocks.offset);
  const uint64_t address = sector.address + first_index * kBlockBytes;
  const CachedFile& file = get_data_file(sector.entries.states[first_index], address);
  damaged_extent = blocks;
  RETURN_IF_ERROR(file.read(address % kDataFileBytes, destination));
  ExtentSet damaged_blocks;
  for (size_t index = 0; index < blocks.length / kBlockBytes; ++index) {
    const uint32_t checksum = compute_crc32c(destination.subspan(index * kBlockBytes, kBlockBytes));
    if (checksum != sector.entries.block_checksums[first_index + index]) {
      damaged_blocks.add({blocks.offset + index * kBlockBytes, kBlockBytes});
    }
  }
  if (damaged_blocks.is_empty()) return {};
  damaged_extent = damaged_blocks.get_bounds();
  return make_error(ErrorCode::kCorruption, "checksum mismatch in the block at volume_offset={} in path={}",
                    damaged_extent.offset, file.get_path());
}

template <typename Predicate>
Status BlockStore::filter_extents(VolumeId volume_id, std::span<const Extent> extents, Predicate predicate,
                                  std::vector<Extent>& matches) {
  uint64_t cursor = 0;  // A second attempt continues here.
  return run_optimistic_read(volume_id, [&](Extent& damaged_extent) -> Status {
    LocatedSector sector;
    for (const Extent extent : extents) {
      for (cursor = std::max(cursor, extent.offset); cursor < extent.get_end();) {
        RETURN_IF_ERROR(load_sector(volume_id, cursor, sector, damaged_extent));
        const uint64_t limit = std::min(extent.get_end(), sector.offset + kSectorCoverageBytes);
        const uint64_t chunk_limit = std::min(extent.get_end(), round_down(cursor, kChunkBytes) + kChunkBytes);
        const Extent run =
            make_extent(cursor, sector.is_zero_chunk ? chunk_limit : find_run_end(sector.entries, cursor, limit));
        if (predicate(sector.entries.states[get_entry_index(cursor)])) append_extent(matches, run);
        cursor = run.get_end();
      }
    }
    return {};
  });
}

Result<ExtentListing> BlockStore::list_extents(VolumeId volume_id, Extent range, BlockFilter filter,
                                               size_t maximum_count) {
  const auto matches_filter = [filter](BlockState state) {
    return filter == BlockFilter::kData ? has_data(state) || state == BlockState::kLost : state != BlockState::kAbsent;
  };
  ExtentListing listing{.next_offset = range.offset};
  while (listing.next_offset < range.get_end() && listing.extents.size() < maximum_count) {
    const std::optional<ChunkDescriptor> chunk = table_.find_next_chunk(volume_id, listing.next_offset);
    if (!chunk || chunk->volume_id != volume_id || chunk->offset >= range.get_end()) {
      listing.next_offset = range.get_end();
      break;
    }
    const Extent part = intersect_extents(range, {chunk->offset, kChunkBytes});
    if (chunk->chunk_number != ChunkDescriptor::kZeroChunk) {
      RETURN_IF_ERROR(filter_extents(volume_id, {&part, 1}, matches_filter, listing.extents));
    } else if (filter == BlockFilter::kDataAndZeros) {
      append_extent(listing.extents, part);
    }
    listing.next_offset = part.get_end();
  }
  return listing;
}

Result<BlockRun> BlockStore::find_next_run(VolumeId volume_id, uint64_t offset, uint64_t maximum_data_bytes) {
  BlockRun run;
  RETURN_IF_ERROR(run_optimistic_read(volume_id, [&](Extent& damaged_extent) -> Status {
    run = {};
    LocatedSector sector;
    for (uint64_t cursor = offset, end = 0;; cursor = end) {
      const std::optional<ChunkDescriptor> chunk = table_.find_next_chunk(volume_id, cursor);
      if (!chunk || chunk->volume_id != volume_id) return {};
      cursor = std::max(cursor, chunk->offset);
      RETURN_IF_ERROR(load_sector(volume_id, cursor, sector, damaged_extent));
      const BlockState state = sector.entries.states[get_entry_index(cursor)];
      end = sector.is_zero_chunk ? chunk->offset + kChunkBytes
                                 : find_run_end(sector.entries, cursor, sector.offset + kSectorCoverageBytes);
      if (run.state == BlockState::kAbsent) run = {{cursor, 0}, state};
      if (cursor != run.extent.get_end() || (state != run.state && !(has_data(state) && has_data(run.state))))
        return {};
      if (state == BlockState::kAbsent) continue;
      run.extent.length = std::min(end - run.extent.offset, has_data(state) ? maximum_data_bytes : kMaximumRunBytes);
      if (run.extent.get_end() < end) return {};
    }
  }));
  return run;
}

Result<bool> BlockStore::load_revision(VolumeId volume_id) {
  uint64_t commit_count_total = 0;
  bool is_known = true;
  LocatedSector sector;
  for (auto chunk = table_.find_next_chunk(volume_id, 0); chunk && chunk->volume_id == volume_id;
       chunk = table_.find_next_chunk(volume_id, chunk->offset + kChunkBytes)) {
    if (chunk->chunk_number == ChunkDescriptor::kZeroChunk) continue;
    for (const Extent part : split_extent({chunk->offset, kChunkBytes}, kSectorCoverageBytes)) {
      Extent damaged_extent;
      const Status status = load_sector(volume_id, part.offset, sector, damaged_extent);
      if (has_error_code(status, ErrorCode::kCorruption)) {
        handle_damage_(volume_id, damaged_extent);
        is_known = false;
        continue;
      }
      RETURN_IF_ERROR(status);
      commit_count_total += sector.entries.commit_count;
    }
  }
  table_.set_commit_count_total(commit_count_total);
  return is_known;
}

uint64_t BlockStore::get_revision() {
  const std::scoped_lock lock(write_mutex_);
  return table_.get_revision();
}

Status BlockStore::write(VolumeId volume_id, uint64_t offset, ByteSpan source, WriteMode mode) {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(write_status_);
  for (const Extent part : split_extent({offset, source.size()}, kSectorCoverageBytes)) {
    RETURN_IF_ERROR(write_in_sector(volume_id, part, source.subspan(part.offset - offset, part.length), mode));
  }
  return {};
}

Status BlockStore::write_zeros(VolumeId volume_id, Extent extent) {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(write_status_);
  for (const Extent chunk_part : split_extent(extent, kChunkBytes)) {
    const std::optional<uint32_t> chunk_number = table_.find_chunk_number(volume_id, chunk_part.offset);
    if (chunk_number == ChunkDescriptor::kZeroChunk) continue;
    if (!chunk_number && chunk_part.length == kChunkBytes) {
      table_.add_zero_chunk(volume_id, chunk_part.offset);
      continue;
    }
    for (const Extent part : split_extent(chunk_part, kSectorCoverageBytes)) {
      RETURN_IF_ERROR(write_in_sector(volume_id, part, {}, WriteMode::kAtomic));
    }
  }
  return {};
}

Status BlockStore::mark_lost(VolumeId volume_id, Extent extent) {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(write_status_);
  for (const Extent part : split_extent(extent, kSectorCoverageBytes)) {
    RETURN_IF_ERROR(write_in_sector(volume_id, part, {}, WriteMode::kAtomic, BlockState::kLost));
  }
  return {};
}

Status BlockStore::write_in_sector(VolumeId volume_id, Extent extent, ByteSpan source, WriteMode mode,
                                   BlockState empty_state) {
  TIDEMARK_CHECK(round_outwards(extent, kBlockBytes) == extent, "offset={} length={}", extent.offset, extent.length);
  const uint64_t address = get_address(table_.allocate_chunk(volume_id, extent.offset), extent.offset);
  Result<BlockTable::ModifiedSector> sector = table_.read_for_update(address / kSectorCoverageBytes);
  if (has_error_code(sector, ErrorCode::kCorruption)) {
    if (extent.length == kSectorCoverageBytes) {
      sector = table_.make_replacement_sector();
    } else {
      handle_damage_(volume_id, round_outwards(extent, kSectorCoverageBytes));
    }
  }
  RETURN_IF_ERROR(sector);

  for (uint64_t done_bytes = 0; done_bytes < extent.length; done_bytes += kBlockBytes) {
    const size_t index = get_entry_index(extent.offset + done_bytes);
    const ByteSpan block = source.empty() ? source : source.subspan(done_bytes, kBlockBytes);
    const bool is_zero = is_all_zeros(block);
    const BlockState state = is_zero ? empty_state : choose_slot(sector->committed_states[index], mode);
    if (!is_zero && state != sector->current.states[index]) allocated_bytes_ += kBlockBytes;
    sector->current.states[index] = state;
    sector->current.block_checksums[index] = is_zero ? 0 : compute_crc32c(block);
  }
  for (uint64_t cursor = extent.offset; cursor < extent.get_end();) {
    const BlockState state = sector->current.states[get_entry_index(cursor)];
    const uint64_t end = find_run_end(sector->current, cursor, extent.get_end());
    if (has_data(state)) {
      const uint64_t done_bytes = cursor - extent.offset;
      RETURN_IF_ERROR(
          record_failure(write_data(state, address + done_bytes, source.subspan(done_bytes, end - cursor))));
    }
    cursor = end;
  }
  table_.update_sector(address / kSectorCoverageBytes, *sector);
  if (table_.get_modified_sectors().size() < kMaximumModifiedSectors) return {};
  return record_failure(commit_changes());
}

Status BlockStore::write_data(BlockState slot, uint64_t address, ByteSpan source) {
  const CachedFile& file = get_data_file(slot, address);
  auto iterator = unsynced_files_.find(file.get_path());
  if (iterator == unsynced_files_.end()) {
    ASSIGN_OR_RETURN(auto open_file, file.open(OpenMode::kCreateIfMissing));
    iterator = unsynced_files_.emplace(file.get_path(), std::move(open_file)).first;
  }
  return iterator->second->write(address % kDataFileBytes, source);
}

Status BlockStore::flush() {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(write_status_);
  return record_failure(commit_changes());
}

Status BlockStore::deallocate_chunk(VolumeId volume_id, uint64_t offset) {
  const std::optional<uint32_t> chunk_number = table_.find_chunk_number(volume_id, offset);
  if (!chunk_number || *chunk_number == ChunkDescriptor::kZeroChunk) return {};
  const std::scoped_lock lock(write_mutex_);
  for (const BlockState slot : kSlots) {
    RETURN_IF_ERROR(deallocate_blocks(slot, {{get_address(*chunk_number, 0), kChunkBytes}}));
  }
  return measure_allocated_bytes();
}

Status BlockStore::commit_changes() {
  const bool has_modified_sectors = !table_.get_modified_sectors().empty();
  bool has_new_file = false;
  for (const auto& [path, file] : unsynced_files_) {
    RETURN_IF_ERROR(file->sync());
    has_new_file |= synced_paths_.insert(path).second;
  }
  unsynced_files_.clear();
  if (has_new_file) RETURN_IF_ERROR(directory_.sync());
  std::array<std::vector<Extent>, kSlots.size()> released_addresses;
  for (size_t index = 0; index < kSlots.size(); ++index) {
    released_addresses[index] = list_released_addresses(table_.get_modified_sectors(), kSlots[index]);
  }
  RETURN_IF_ERROR(table_.commit());
  for (size_t index = 0; index < kSlots.size(); ++index) {
    RETURN_IF_ERROR(deallocate_blocks(kSlots[index], released_addresses[index]));
  }
  return has_modified_sectors ? measure_allocated_bytes() : Status();
}

Status BlockStore::deallocate_blocks(BlockState slot, const std::vector<Extent>& addresses) {
  for (const Extent extent : addresses) {
    if (extent.length < kMinimumDeallocatedBytes) continue;
    for (const Extent part : split_extent(extent, kDataFileBytes)) {
      ASSIGN_OR_RETURN(const auto file, get_data_file(slot, part.offset).open(OpenMode::kCreateIfMissing));
      RETURN_IF_ERROR(file->write_zeros({part.offset % kDataFileBytes, part.length}, /*may_deallocate=*/true));
    }
  }
  return {};
}

Status BlockStore::measure_allocated_bytes() {
  const uint64_t chunk_count = table_.get_allocated_chunk_count();
  uint64_t total_bytes = chunk_count * kSectorsPerChunk * sizeof(TableSector);
  for (uint64_t address = 0; address < chunk_count * kChunkBytes; address += kDataFileBytes) {
    for (const BlockState slot : kSlots) {
      const auto file = get_data_file(slot, address).open();
      if (has_error_code(file, ErrorCode::kCorruption)) continue;  // A data file is created by its first write.
      RETURN_IF_ERROR(file);
      ASSIGN_OR_RETURN(const FileAttributes attributes, (*file)->get_attributes());
      total_bytes += attributes.allocated_bytes;
    }
  }
  allocated_bytes_ = total_bytes;
  return {};
}

Status BlockStore::record_failure(Status status) {
  if (!status) write_status_ = status;
  return status;
}

const CachedFile& BlockStore::get_data_file(BlockState slot, uint64_t address) {
  const std::pair key(address / kDataFileBytes, slot);
  const std::scoped_lock lock(data_files_mutex_);
  const auto iterator = data_files_.find(key);
  if (iterator != data_files_.end()) return iterator->second;
  const std::string name = format_numbered_name(slot == BlockState::kFirstSlot ? "slot0-" : "slot1-", key.first);
  return data_files_.try_emplace(key, directory_, name).first->second;
}

}  // namespace tidemark::journal
