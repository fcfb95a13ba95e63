// Sparse, checksummed 4 KiB blocks of any number of volumes: the storage of the replica and the pins up to version
// 0.3.0, and of the writes to images up to 0.5.0.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "journal/index/extents.h"
#include "journal/legacy/block_table.h"

namespace tidemark::journal {

// Each block has two slots in the data files, and its table entry selects one.
enum class WriteMode : uint8_t {
  kAtomic,   // Uses the slot that the committed entry does not select, so a power loss leaves the old or the new block.
  kInPlace,  // A power loss can leave the block unreadable until it is written again.
};

enum class BlockFilter : uint8_t { kData, kDataAndZeros };

// Consecutive blocks that are all data, all zeros or all lost. `state` is that of the first.
struct BlockRun {
  Extent extent;
  BlockState state = BlockState::kAbsent;
};

// Thread-safe; reads do not wait for writes or flushes. Writes are durable after `flush`. After a failed write or sync,
// writes and flushes fail until the store is opened again.
class BlockStore {
 public:
  // Receives the block-aligned extent that must be rewritten to remove a checksum mismatch.
  using DamageHandler = std::function<void(VolumeId, Extent)>;

  static Result<std::shared_ptr<BlockStore>> create(const Directory& directory, DamageHandler handle_damage);
  static Result<std::shared_ptr<BlockStore>> open(const Directory& directory, DamageHandler handle_damage);
  BlockStore(const Directory& directory, DamageHandler handle_damage);

  // Reads `extents`, which are ascending and may be unaligned, into `destination`, whose first byte corresponds to
  // `destination_offset`. Absent blocks read as zeros.
  Status read(VolumeId volume_id, std::span<const Extent> extents, uint64_t destination_offset,
              MutableByteSpan destination);
  Status read(VolumeId volume_id, uint64_t offset, MutableByteSpan destination);
  // Returns the CRC32C that the table has for the data block at the aligned `offset`.
  Result<uint32_t> read_block_checksum(VolumeId volume_id, uint64_t offset) const;
  // Lists the blocks in `range` that match `filter`, clipped to `range`. It stops at a block boundary once it has about
  // `maximum_count` extents.
  Result<ExtentListing> list_extents(VolumeId volume_id, Extent range, BlockFilter filter,
                                     size_t maximum_count = SIZE_MAX);
  // Returns the first run of written blocks at or after the aligned `offset`, which is empty if there is none. A run of
  // data has at most `maximum_data_bytes`, and any other at most 1 GiB.
  Result<BlockRun> find_next_run(VolumeId volume_id, uint64_t offset, uint64_t maximum_data_bytes);
  // Reads the whole table. Returns false if a sector is corrupt, which leaves the revision unknown; see BlockTable.
  Result<bool> load_revision(VolumeId volume_id);
  uint64_t get_revision();
  std::optional<ChunkDescriptor> find_next_chunk(VolumeId volume_id, uint64_t offset) const {
    return table_.find_next_chunk(volume_id, offset);
  }
  // Does no I/O.
  uint64_t get_allocated_bytes() const { return allocated_bytes_; }

  // Offsets and lengths are multiples of kBlockBytes. A write that covers a damaged table sector replaces it.
  Status write(VolumeId volume_id, uint64_t offset, ByteSpan source, WriteMode mode);
  Status write_zeros(VolumeId volume_id, Extent extent);
  // Reads of the blocks fail with kLostData until they are written again. They are listed as data.
  Status mark_lost(VolumeId volume_id, Extent extent);
  Status flush();
  // Frees the data of the chunk that contains `offset`, which must not be read again.
  Status deallocate_chunk(VolumeId volume_id, uint64_t offset);

 private:
  // The table entries of one sector's blocks, and the address of the first block in the data files.
  struct LocatedSector {
    uint64_t offset = UINT64_MAX;
    uint64_t address = 0;
    bool is_zero_chunk = false;
    TableSector entries;
    BlockTable::SectorPage page;
  };

  // Runs `attempt(Extent& damaged_extent)`. Since a concurrent writer can cause a checksum mismatch, a mismatch is
  // reported only if it repeats with writers excluded.
  template <typename Attempt>
  Status run_optimistic_read(VolumeId volume_id, Attempt attempt);
  Status load_sector(VolumeId volume_id, uint64_t offset, LocatedSector& sector, Extent& damaged_extent) const;
  Status read_in_sector(const LocatedSector& sector, uint64_t offset, MutableByteSpan destination,
                        Extent& damaged_extent);
  Status read_blocks(const LocatedSector& sector, Extent blocks, MutableByteSpan destination, Extent& damaged_extent);
  // Appends the parts of the ascending `extents` whose state satisfies `predicate` to `matches`.
  template <typename Predicate>
  Status filter_extents(VolumeId volume_id, std::span<const Extent> extents, Predicate predicate,
                        std::vector<Extent>& matches);

  // These require write_mutex_. Without `source`, the blocks get `empty_state`.
  Status write_in_sector(VolumeId volume_id, Extent extent, ByteSpan source, WriteMode mode,
                         BlockState empty_state = BlockState::kZeros);
  Status write_data(BlockState slot, uint64_t address, ByteSpan source);
  Status commit_changes();
  Status deallocate_blocks(BlockState slot, const std::vector<Extent>& addresses);
  Status measure_allocated_bytes();
  Status record_failure(Status status);

  const CachedFile& get_data_file(BlockState slot, uint64_t address);

  const Directory directory_;
  const DamageHandler handle_damage_;
  BlockTable table_;
  std::atomic<uint64_t> allocated_bytes_ = 0;

  std::mutex data_files_mutex_;
  std::map<std::pair<uint64_t, BlockState>, CachedFile> data_files_;

  std::mutex write_mutex_;
  std::map<std::string, std::shared_ptr<File>> unsynced_files_;
  std::set<std::string> synced_paths_;  // Data files whose directory entries are known to be durable.
  Status write_status_;
};

}  // namespace tidemark::journal
