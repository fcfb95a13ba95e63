#include "archive/index.h"

namespace tidemark::archive {
namespace {

constexpr size_t kConcurrentLeafCount = 256;
constexpr uint32_t kZerosFlag = 1;
constexpr uint32_t kSharedGsnFlag = 2;

journal::IndexKey get_first_key(const Tree& tree) {
  return {tree.first_volume_id(), tree.first_length(), tree.first_offset(), from_proto(tree.first_gsn())};
}

// Whether `tree` has only versions of one extent, none of which is the newest at `at`. Skipping these keeps the lookup
// of a block that was written millions of times logarithmic.
bool has_only_other_versions(const Tree& tree, const Tree* next, Gsn at) {
  if (next == nullptr) return false;
  const journal::IndexKey first_key = get_first_key(tree);
  const journal::IndexKey next_key = get_first_key(*next);
  return first_key.has_same_extent(next_key) && (first_key.gsn > at || next_key.gsn <= at);
}

// Removes the leading entries that end at or before `position` even with `maximum_length`.
std::span<const IndexEntry> skip_entries_before(std::span<const IndexEntry> entries, VolumePosition position,
                                                uint32_t maximum_length) {
  const auto precedes = [&](const IndexEntry& entry) {
    return VolumePosition{entry.key.volume_id, entry.key.offset + maximum_length} <= position;
  };
  if (!precedes(entries.front())) return entries;
  return {std::ranges::partition_point(entries, precedes), entries.end()};
}

}  // namespace

Result<IndexLeaf> IndexLeaf::decode_block(const Buffer& content, const pb::BlockReference& reference) {
  ASSIGN_OR_RETURN(const auto message, parse_message<pb::ArchiveIndexLeaf>(content));
  const auto [minimum_count, maximum_count] =
      std::minmax({message.volume_ids_size(), message.offset_deltas_size(), message.lengths_size(),
                   message.term_deltas_size(), message.index_deltas_size(), message.flags_size()});
  if (minimum_count == 0 || minimum_count != maximum_count) {
    return make_error(ErrorCode::kCorruption, "invalid index leaf at offset={} of object={}", reference.offset(),
                      reference.object_key());
  }
  IndexLeaf leaf;
  leaf.entries.reserve(maximum_count);
  journal::IndexKey key;
  for (int index = 0; index < maximum_count; ++index) {
    key = {message.volume_ids(index),
           message.lengths(index),
           key.offset + message.offset_deltas(index),
           {key.gsn.term + message.term_deltas(index), key.gsn.index + message.index_deltas(index)}};
    leaf.entries.push_back(
        {key, (message.flags(index) & kZerosFlag) != 0, (message.flags(index) & kSharedGsnFlag) != 0});
    leaf.maximum_length = std::max(leaf.maximum_length, key.length);
  }
  return leaf;
}

EncodedBlock IndexLeaf::encode_block() const {
  pb::ArchiveIndexLeaf message;
  journal::IndexKey previous;
  for (const auto& [key, is_zeros, shares_gsn] : entries) {
    message.add_volume_ids(key.volume_id);
    message.add_offset_deltas(static_cast<int64_t>(key.offset - previous.offset));
    message.add_lengths(key.length);
    message.add_term_deltas(static_cast<int64_t>(key.gsn.term - previous.gsn.term));
    message.add_index_deltas(static_cast<int64_t>(key.gsn.index - previous.gsn.index));
    message.add_flags((is_zeros ? kZerosFlag : 0) | (shares_gsn ? kSharedGsnFlag : 0));
    previous = key;
  }
  return encode_message_block(message);
}

Tree IndexLeaf::compute_bounds() const {
  Tree bounds;
  bounds.set_first_length(entries.front().key.length);
  *bounds.mutable_first_gsn() = to_proto(entries.front().key.gsn);
  for (const IndexEntry& entry : entries) include_record(bounds, entry.key.volume_id, entry.key.get_extent());
  return bounds;
}

std::vector<IndexEntry> list_index_entries(const Batch& batch) {
  std::vector<IndexEntry> entries;
  for (uint32_t index = 0; index < batch.get_header().record_count; ++index) {
    const RecordHeader record = batch.get_record_header(index);
    if (record.type == RecordType::kRevert) continue;
    entries.push_back({{record.volume_id, record.length, record.offset, {batch.get_header().term, record.index}},
                       record.type == RecordType::kZeros && record.data_checksum != journal::kLostRecordChecksum});
    if (entries.size() > 1 && entries.end()[-2].key.gsn == entries.back().key.gsn) {
      entries.end()[-2].shares_gsn = entries.back().shares_gsn = true;
    }
  }
  return entries;
}

Task<Result<IndexScan>> scan_index(Archive archive, Tree index, VolumeId volume_id, std::span<const Extent> extents,
                                   journal::GsnInterval gsns, size_t maximum_leaf_count) {
  TreeCursor cursor(archive, index, Caching::kUse, [&](const Tree& tree, const Tree* next) {
    return may_overlap(tree, volume_id, extents) && !has_only_other_versions(tree, next, gsns.last);
  });
  IndexScan scan{.end_offset = extents.back().get_end()};
  auto extent = extents.begin();
  for (size_t leaf_count = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto leaves,
                        co_await cursor.read_leaves<IndexLeaf>(std::min(maximum_leaf_count, kConcurrentLeafCount)));
    if (leaves.empty()) co_return scan;
    for (const auto& leaf : leaves) {
      for (std::span entries(leaf->entries); !entries.empty();) {
        // Scattered extents need only a few entries of each leaf.
        entries = skip_entries_before(entries, {volume_id, extent->offset}, leaf->maximum_length);
        if (entries.empty() || entries.front().key.volume_id != volume_id) break;
        const IndexEntry& entry = std::exchange(entries, entries.subspan(1)).front();
        const journal::IndexKey& key = entry.key;
        while (extent != extents.end() && extent->get_end() <= key.offset) ++extent;
        if (extent == extents.end()) co_return scan;
        if (!key.get_extent().overlaps(*extent) || !gsns.contains(key.gsn)) continue;
        if (!scan.entries.empty() && scan.entries.back().key.has_same_extent(key)) scan.entries.pop_back();
        scan.entries.push_back(entry);
      }
    }
    leaf_count += leaves.size();
    const journal::IndexKey& last_key = leaves.back()->entries.back().key;
    if (leaf_count >= maximum_leaf_count && last_key.volume_id == volume_id &&
        last_key.offset > extents.front().offset) {
      scan.end_offset = std::min(scan.end_offset, last_key.offset);
      co_return scan;
    }
  }
}

}  // namespace tidemark::archive
