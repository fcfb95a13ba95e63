#include "journal/legacy/block_table.h"

#include "journal/journal.pb.h"

namespace tidemark::journal {
namespace {

constexpr std::string_view kDirectoryName = "chunks";

uint32_t compute_sector_checksum(uint64_t sector_number, const TableSector& sector) {
  return compute_located_checksum(0, sector_number, get_object_bytes(sector).subspan(sizeof(sector.checksum)));
}

}  // namespace

Status BlockTable::create() {
  RETURN_IF_ERROR(directory_.file_system.create_directories(directory_.path));
  return write_directory();
}

Status BlockTable::load() {
  pb::ChunkDirectory message;
  RETURN_IF_ERROR(read_metadata_file(directory_.file_system, directory_.get_path(kDirectoryName), message));
  for (const ChunkDescriptor& chunk : decode_array<ChunkDescriptor>(message.chunks())) {
    chunk_numbers_.emplace(std::pair(chunk.volume_id, chunk.offset), chunk.chunk_number);
    if (chunk.chunk_number != ChunkDescriptor::kZeroChunk) ++allocated_chunk_count_;
  }
  // A killed process may have left a commit in the page cache. It must be durable before a slot is reused.
  if (allocated_chunk_count_ > 0) {
    ASSIGN_OR_RETURN(const auto file, file_.open());
    RETURN_IF_ERROR(file->sync());
    // That does not write the pages of a commit whose own sync failed, so the store continues without that commit.
    RETURN_IF_ERROR(file->evict_cached_pages());
  }
  return directory_.sync();
}

std::optional<ChunkDescriptor> BlockTable::find_next_chunk(VolumeId volume_id, uint64_t offset) const {
  const std::scoped_lock lock(mutex_);
  const auto iterator = chunk_numbers_.lower_bound({volume_id, round_down(offset, kChunkBytes)});
  if (iterator == chunk_numbers_.end()) return std::nullopt;
  return ChunkDescriptor{iterator->first.first, iterator->second, iterator->first.second};
}

std::optional<uint32_t> BlockTable::find_chunk_number(VolumeId volume_id, uint64_t offset) const {
  const std::optional<ChunkDescriptor> chunk = find_next_chunk(volume_id, offset);
  if (!chunk || chunk->volume_id != volume_id || chunk->offset > offset) return std::nullopt;
  return chunk->chunk_number;
}

// The modified sectors are copied before the file is read, since a commit may move them there meanwhile.
Status BlockTable::load_page(uint64_t first_sector_number, SectorPage& page) const {
  std::vector<std::pair<size_t, TableSector>> modified;
  {
    const std::scoped_lock lock(mutex_);
    for (auto entry = modified_sectors_.lower_bound(first_sector_number);
         entry != modified_sectors_.end() && entry->first < first_sector_number + SectorPage::kSectorCount; ++entry) {
      modified.emplace_back(entry->first - first_sector_number, entry->second.current);
    }
  }
  page.first_sector_number.reset();
  if (modified.size() < SectorPage::kSectorCount) {
    RETURN_IF_ERROR(file_.read(first_sector_number * sizeof(TableSector), get_mutable_object_bytes(page.sectors)));
  }
  page.is_modified.fill(false);
  for (const auto& [index, sector] : modified) {
    page.sectors.at(index) = sector;
    page.is_modified.at(index) = true;
  }
  page.first_sector_number = first_sector_number;
  return {};
}

Result<TableSector> BlockTable::read_sector(uint64_t sector_number, SectorPage& page) const {
  const size_t index = sector_number % SectorPage::kSectorCount;
  if (page.first_sector_number != sector_number - index) RETURN_IF_ERROR(load_page(sector_number - index, page));
  const TableSector& sector = page.sectors.at(index);
  if (page.is_modified.at(index)) return sector;
  if (sector.checksum != compute_sector_checksum(sector_number, sector)) {
    page.first_sector_number.reset();
    return make_error(ErrorCode::kCorruption, "checksum mismatch in sector_number={} of path={}", sector_number,
                      file_.get_path());
  }
  RETURN_IF_ERROR(check_format_version(sector.version, file_.get_path()));
  return sector;
}

uint32_t BlockTable::allocate_chunk(VolumeId volume_id, uint64_t offset) {
  const std::optional<uint32_t> existing_number = find_chunk_number(volume_id, offset);
  if (existing_number && *existing_number != ChunkDescriptor::kZeroChunk) return *existing_number;
  ModifiedSector sector;
  sector.current.states.fill(existing_number ? BlockState::kZeros : BlockState::kAbsent);
  const uint32_t chunk_number = allocated_chunk_count_++;
  const std::scoped_lock lock(mutex_);
  for (uint64_t index = 0; index < kSectorsPerChunk; ++index) {
    modified_sectors_.emplace(chunk_number * kSectorsPerChunk + index, sector);
  }
  chunk_numbers_[{volume_id, round_down(offset, kChunkBytes)}] = chunk_number;
  is_directory_modified_ = true;
  return chunk_number;
}

void BlockTable::add_zero_chunk(VolumeId volume_id, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  chunk_numbers_.emplace(std::pair(volume_id, offset), ChunkDescriptor::kZeroChunk);
  is_directory_modified_ = true;
}

Result<BlockTable::ModifiedSector> BlockTable::read_for_update(uint64_t sector_number) {
  const auto iterator = modified_sectors_.find(sector_number);
  if (iterator != modified_sectors_.end()) return iterator->second;
  if (!update_page_) update_page_ = std::make_unique<SectorPage>();
  ASSIGN_OR_RETURN(const TableSector sector, read_sector(sector_number, *update_page_));
  return ModifiedSector{sector, sector.states};
}

void BlockTable::update_sector(uint64_t sector_number, const ModifiedSector& sector) {
  const std::scoped_lock lock(mutex_);
  modified_sectors_.insert_or_assign(sector_number, sector);
}

Status BlockTable::commit() {
  update_page_.reset();
  if (!modified_sectors_.empty()) RETURN_IF_ERROR(write_modified_sectors());
  if (is_directory_modified_) {
    RETURN_IF_ERROR(directory_.sync());  // The table file may be new.
    RETURN_IF_ERROR(write_directory());
  }
  is_directory_modified_ = false;
  std::map<uint64_t, ModifiedSector> committed_sectors;
  const std::scoped_lock lock(mutex_);
  committed_sectors.swap(modified_sectors_);
  return {};
}

Status BlockTable::write_modified_sectors() {
  ASSIGN_OR_RETURN(const auto file, file_.open(OpenMode::kCreateIfMissing));
  std::vector<TableSector> adjacent_sectors;
  for (auto iterator = modified_sectors_.begin(); iterator != modified_sectors_.end();) {
    const uint64_t sector_number = iterator->first;
    TableSector& sector = adjacent_sectors.emplace_back((iterator++)->second.current);
    ++sector.commit_count;
    ++commit_count_total_;
    sector.checksum = compute_sector_checksum(sector_number, sector);
    if (iterator != modified_sectors_.end() && iterator->first == sector_number + 1) continue;
    const uint64_t offset = (sector_number + 1 - adjacent_sectors.size()) * sizeof(TableSector);
    RETURN_IF_ERROR(file->write(offset, to_bytes(encode_array(adjacent_sectors))));
    adjacent_sectors.clear();
  }
  return file->sync();
}

Status BlockTable::write_directory() {
  std::vector<ChunkDescriptor> chunks;
  chunks.reserve(chunk_numbers_.size());
  for (const auto& [key, chunk_number] : chunk_numbers_) chunks.push_back({key.first, chunk_number, key.second});
  pb::ChunkDirectory message;
  message.set_chunks(encode_array(chunks));
  return write_metadata_file(directory_.file_system, directory_.get_path(kDirectoryName), message);
}

}  // namespace tidemark::journal
