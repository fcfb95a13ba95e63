// The metadata of a BlockStore: which chunks exist, and the state and checksum of each of their blocks.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "journal/frames/format.h"
#include "journal/journal_cache.h"
#include "protocol/gsn.h"

namespace tidemark::journal {

inline constexpr uint64_t kBlocksPerSector = 64;
inline constexpr uint64_t kSectorsPerChunk = 64;
// The bytes of a volume that one table sector and one chunk describe.
inline constexpr uint64_t kSectorCoverageBytes = kBlocksPerSector * kBlockBytes;
inline constexpr uint64_t kChunkBytes = kSectorsPerChunk * kSectorCoverageBytes;

enum class BlockState : uint8_t { kAbsent = 0, kZeros = 1, kFirstSlot = 2, kSecondSlot = 3, kLost = 4 };

constexpr bool has_data(BlockState state) {
  return state == BlockState::kFirstSlot || state == BlockState::kSecondSlot;
}

// A disk sector, so that it is written atomically.
struct TableSector {
  uint32_t checksum = 0;
  uint16_t version = kFormatVersion;
  std::array<uint8_t, 178> reserved{};
  uint64_t commit_count = 0;  // How often it has been written. Versions before 0.5.0 did not count.
  std::array<BlockState, kBlocksPerSector> states{};
  std::array<uint32_t, kBlocksPerSector> block_checksums{};
};
static_assert(sizeof(TableSector) == 512);

struct ChunkDescriptor {
  // The chunk number of a chunk that is all zeros and has no storage.
  static constexpr uint32_t kZeroChunk = UINT32_MAX;

  VolumeId volume_id = 0;
  uint32_t chunk_number = 0;  // Locates the chunk in the table file and the data files.
  uint64_t offset = 0;
};

// Changes stay in memory until `commit`. The find methods and `read_sector` are thread-safe; the caller serializes the
// others. A `read_sector` that races with `commit` can fail its checksum.
class BlockTable {
 public:
  struct ModifiedSector {
    TableSector current;
    std::array<BlockState, kBlocksPerSector> committed_states{};
  };

  // Neighbouring sectors as they were at one moment, so that an ascending scan needs one read for all of them.
  struct SectorPage {
    static constexpr uint64_t kSectorCount = 8;

    std::optional<uint64_t> first_sector_number;
    std::array<TableSector, kSectorCount> sectors;
    std::array<bool, kSectorCount> is_modified{};  // Those have no checksum yet.
  };

  explicit BlockTable(const Directory& directory) : directory_(directory), file_(directory, "table") {}

  Status create();
  Status load();
  // The revision rises with each commit that changes the table: it is the number of chunks plus the commit counts of
  // their sectors. The caller passes the sum of the stored counts before any change.
  void set_commit_count_total(uint64_t total) { commit_count_total_ = total; }
  // Returns an empty sector in place of a corrupt one. Its count is high enough to keep the stored revision from
  // falling.
  ModifiedSector make_replacement_sector() const {
    return {.current = {.commit_count = commit_count_total_ + UINT32_MAX}};
  }
  uint64_t get_revision() const { return chunk_numbers_.size() + commit_count_total_; }

  // Returns the first chunk that ends after `offset` in `volume_id`, or else the first chunk of a higher volume.
  std::optional<ChunkDescriptor> find_next_chunk(VolumeId volume_id, uint64_t offset) const;
  std::optional<uint32_t> find_chunk_number(VolumeId volume_id, uint64_t offset) const;
  // `sector_number` is chunk_number * kSectorsPerChunk plus the sector's index in its chunk.
  // `page` is reloaded unless it has the sector.
  Result<TableSector> read_sector(uint64_t sector_number, SectorPage& page) const;

  uint32_t get_allocated_chunk_count() const { return allocated_chunk_count_; }
  // Returns the number of the chunk that contains `offset`, allocating it if it has no storage.
  uint32_t allocate_chunk(VolumeId volume_id, uint64_t offset);
  // The chunk must have no storage.
  void add_zero_chunk(VolumeId volume_id, uint64_t offset);
  Result<ModifiedSector> read_for_update(uint64_t sector_number);
  void update_sector(uint64_t sector_number, const ModifiedSector& sector);
  const std::map<uint64_t, ModifiedSector>& get_modified_sectors() const { return modified_sectors_; }
  Status commit();

 private:
  Status load_page(uint64_t first_sector_number, SectorPage& page) const;
  Status write_modified_sectors();
  Status write_directory();

  const Directory directory_;
  const CachedFile file_;
  uint32_t allocated_chunk_count_ = 0;
  uint64_t commit_count_total_ = 0;
  bool is_directory_modified_ = false;
  std::unique_ptr<SectorPage> update_page_;  // Of read_for_update, until the next commit.

  mutable std::mutex mutex_;  // Held to change the maps, and by the thread-safe methods to read them.
  std::map<std::pair<VolumeId, uint64_t>, uint32_t> chunk_numbers_;
  std::map<uint64_t, ModifiedSector> modified_sectors_;
};

}  // namespace tidemark::journal
