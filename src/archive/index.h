// The index of a span: which records wrote each extent.
#pragma once

#include "archive/tree.h"

namespace tidemark::archive {

struct IndexEntry {
  bool operator<(const IndexEntry& other) const { return key < other.key; }

  journal::IndexKey key;
  bool is_zeros = false;
  bool shares_gsn = false;  // With another record of the same write.
};

struct IndexLeaf {
  static Result<IndexLeaf> decode_block(const Buffer& content, const pb::BlockReference& reference);
  uint64_t get_memory_bytes() const { return entries.size() * sizeof(IndexEntry); }
  EncodedBlock encode_block() const;
  Tree compute_bounds() const;

  std::vector<IndexEntry> entries;  // Sorted.
  uint32_t maximum_length = 0;      // Of the entries. Only decode_block sets it.
};

// Returns the entries of the data and zeros records of `batch`, in the order of the records.
std::vector<IndexEntry> list_index_entries(const Batch& batch);

struct IndexScan {
  std::vector<IndexEntry> entries;  // Sorted.
  uint64_t end_offset = 0;          // `entries` is complete below this offset, which is above the start of the range.
};

// Finds the newest version within `gsns` of each extent that overlaps one of `extents`, which are ascending, disjoint
// and not empty, and must outlive the task. It stops after about `maximum_leaf_count` leaves.
Task<Result<IndexScan>> scan_index(Archive archive, Tree index, VolumeId volume_id, std::span<const Extent> extents,
                                   journal::GsnInterval gsns, size_t maximum_leaf_count);

}  // namespace tidemark::archive
