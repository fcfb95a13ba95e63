// An index run on disk: an immutable B-tree of the entries of consecutive segments, or of a layer.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "journal/frames/format.h"
#include "journal/frames/sequential_writer.h"
#include "journal/index/index_entry.h"
#include "journal/journal_cache.h"

namespace tidemark::journal {

inline constexpr std::string_view kRunPrefix = "index-";
inline constexpr std::string_view kLayerPrefix = "layer-";
inline constexpr uint64_t kIndexPageBytes = 4096;
inline constexpr size_t kItemsPerPage = 85;

inline constexpr uint32_t kPagesPerParityPage = 64;

enum class RunKind : uint8_t {
  kLog,    // Damage is repaired from the log.
  kLayer,  // Each kPagesPerParityPage pages are followed by their XOR, from which a read restores a damaged one.
};

std::string format_run_name(uint64_t run_id, RunKind kind);

// Describes one child of an inner page.
struct IndexFence {
  IndexKey first_key;
  uint32_t page_index = 0;
  // The maximum of (volume, extent end) under the child. It lets a scan find long extents that start before its range.
  VolumeId end_volume_id = 0;
  uint64_t end_offset = 0;
};

struct IndexPageHeader {
  uint32_t checksum = 0;
  uint16_t version = kFormatVersion;
  uint16_t height = 0;  // 0 for a leaf.
  uint32_t item_count = 0;
  uint32_t reserved = 0;
};

template <typename Item>
struct IndexPage {
  std::span<const Item> get_items() const { return std::span(items).first(header.item_count); }

  IndexPageHeader header;
  std::array<Item, kItemsPerPage> items{};
};
static_assert(sizeof(IndexPage<IndexEntry>) == kIndexPageBytes && sizeof(IndexPage<IndexFence>) == kIndexPageBytes);

struct RunDescriptor {
  uint64_t id = 0;
  uint32_t page_count = 0;  // The last page is the root.
  uint32_t tier = 0;        // The number of merges that produced the run.
  // Entries outside (after_gsn, last_gsn] are ignored. Both are segment boundaries.
  Gsn after_gsn;
  Gsn last_gsn;
};

// Thread-safe.
struct IndexRun {
  static IndexRun open(const Directory& directory, const RunDescriptor& descriptor, RunKind kind);

  Status scan(IndexScan& scan) const;
  // Returns the verified entries in up to `page_count` pages from `first_page_index`, bypassing the page cache. In a
  // layer, the pages must share one parity page.
  Result<std::vector<IndexEntry>> read_entries(uint32_t first_page_index, uint32_t page_count) const;
  // Rewrites the parity page of `page_index` if it is damaged.
  Status scrub_parity_page(uint32_t page_index) const;
  uint64_t get_file_bytes() const;

  RunDescriptor descriptor;
  std::shared_ptr<const CachedFile> file;
  RunKind kind = RunKind::kLog;
};

// Writes a run in one sequential pass, in constant memory.
class RunWriter {
 public:
  static Result<RunWriter> create(const Directory& directory, const RunDescriptor& descriptor, RunKind kind);

  // Entries must be added in key order.
  Status add_entry(const IndexEntry& entry);
  // Appends `trailer` to the file. The run, and every entry of its directory, is durable on return.
  Result<IndexRun> finish(ByteSpan trailer = {});

 private:
  RunWriter(Directory directory, const RunDescriptor& descriptor, RunKind kind, SequentialWriter writer)
      : directory_(std::move(directory)), descriptor_(descriptor), kind_(kind), writer_(std::move(writer)) {}

  // Writes the page of `items`, clears them and adds the page's fence to the level above.
  template <typename Item>
  Status emit_page(std::vector<Item>& items, uint16_t height);
  Status write_parity_page();

  Directory directory_;
  RunDescriptor descriptor_;
  RunKind kind_;
  SequentialWriter writer_;
  IndexKey last_key_;
  std::vector<IndexEntry> leaf_entries_;
  std::vector<std::vector<IndexFence>> fences_by_height_;  // Element h describes pages of height h.
  std::vector<uint8_t> parity_page_ = std::vector<uint8_t>(kIndexPageBytes);
};

}  // namespace tidemark::journal
