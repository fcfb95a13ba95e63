// The bytes of one in-memory file, with the versions that a power loss may leave.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/extent.h"
#include "support/seeded_random.h"

namespace tidemark {

// What becomes of the sectors, file sizes and directory operations that were not synced.
enum class PowerLossMode : uint8_t {
  kDropAll,
  kTear,  // Each one independently keeps any of its versions.
};

// Sparse. Copies share their pages until one is modified. Not thread-safe.
class FileContent {
 public:
  static constexpr uint64_t kPageBytes = 4096;
  static constexpr uint64_t kSectorBytes = 512;

  uint64_t get_size() const { return size_; }
  uint64_t get_allocated_bytes() const { return pages_.size() * kPageBytes; }
  // Returns how many bytes a write to `extent` would allocate.
  uint64_t count_unallocated_bytes(Extent extent) const;
  std::optional<Extent> find_next_data(uint64_t offset) const;

  void read(uint64_t offset, MutableByteSpan destination) const;
  void write(uint64_t offset, ByteSpan source);
  void write_zeros(Extent extent);
  void resize(uint64_t size_bytes);

  void sync();
  // Like sync, and includes the abandoned pages.
  void make_durable();
  // Syncs the pages of `extent` and the size.
  void sync_extent(Extent extent);
  // As Linux does after a failed fdatasync: the pages stay readable, but no later sync writes them unless they are
  // modified again.
  void abandon_unsynced_pages();
  // Returns those pages to their durable versions. Returns whether there was one.
  bool evict_abandoned_pages();
  void lose_power(PowerLossMode mode, SeededRandom& random);
  // Changes the medium, so the change is durable. Requires `offset` < get_size().
  void flip_bit(uint64_t offset, unsigned bit_index);

 private:
  using Page = std::array<uint8_t, kPageBytes>;
  using PagePointer = std::shared_ptr<const Page>;  // nullptr is a hole.

  struct UnsyncedPage {
    std::vector<PagePointer> older_versions;  // The first is the durable one.
    bool is_abandoned = false;
  };

  PagePointer find_page(uint64_t page_index) const;
  std::shared_ptr<Page> copy_page(uint64_t page_index) const;
  void store_page(uint64_t page_index, PagePointer page);
  void replace_page(uint64_t page_index, PagePointer page);
  void set_size(uint64_t size_bytes);
  static PagePointer mix_sectors(const std::vector<PagePointer>& versions, SeededRandom& random);

  std::map<uint64_t, PagePointer> pages_;
  uint64_t size_ = 0;
  std::map<uint64_t, UnsyncedPage> unsynced_pages_;
  std::vector<uint64_t> older_sizes_;  // The first is the durable one.
};

}  // namespace tidemark
