#include "journal/layers/record_copier.h"

#include "base/units.h"
#include "io/execution/parallel_for.h"
#include "journal/integrity/lost_data.h"
#include "journal/log/record_reader.h"

namespace tidemark::journal {
namespace {

// The data that is in memory at a time, and the share of it that one thread reads.
constexpr uint64_t kGroupBytes = 16 * kMebibyte;
constexpr uint64_t kParallelPartBytes = kMebibyte;
// A record that has less than this fraction hidden is copied as it is stored, instead of being split.
constexpr uint64_t kMaximumHiddenDivisor = 16;
constexpr uint64_t kMaximumZerosBytes = 2 * kGibibyte;

enum class CopyMethod : uint8_t { kReference, kStoredBytes, kVisibleParts };

struct PendingCopy {
  const Version* version = nullptr;
  CopyMethod method = CopyMethod::kReference;
};

// Without a `writer`, no record can stay in its file.
CopyMethod choose_method(const View& view, const Version& version, Extent range, const LayerWriter* writer) {
  const IndexEntry& entry = version.entry;
  const bool is_inside_range = intersect_extents(entry.key.get_extent(), range).length == entry.key.length;
  if (!is_inside_range || entry.delta_depth != 0 || view.layout->repairs.contains(entry.key)) {
    return CopyMethod::kVisibleParts;
  }
  const uint64_t hidden_bytes = entry.key.length - version.get_visible_bytes();
  if (!entry.has_data())
    return hidden_bytes > entry.key.length / 2 ? CopyMethod::kVisibleParts : CopyMethod::kReference;
  if (writer != nullptr && (hidden_bytes == 0 || !writer->splits_records_of(entry.get_file_key())))
    return CopyMethod::kReference;
  if (hidden_bytes > entry.key.length / kMaximumHiddenDivisor) return CopyMethod::kVisibleParts;
  return writer != nullptr ? CopyMethod::kReference : CopyMethod::kStoredBytes;
}

Status encode_visible_parts(const View& view, const Version& version, std::vector<LayerRecord>& records) {
  const IndexEntry& entry = version.entry;
  const ImageReader reader(view, entry.key.volume_id);
  for (const Extent part : version.list_visible_extents()) {
    const IndexKey key{entry.key.volume_id, static_cast<uint32_t>(part.length), part.offset, entry.key.gsn};
    if (!entry.has_data()) {
      records.push_back({{.key = key, .checksum = entry.checksum}});
      continue;
    }
    const Buffer data = Buffer::allocate(part.length);
    const Status status = reader.read_pieces(std::array{reader.make_piece(entry, part)}, part.offset, data.get_span());
    if (!is_loss(*view.damage_log, status)) RETURN_IF_ERROR(status);
    records.push_back(status ? LayerRecord::encode_data(key, data.get_span(), entry.codec)
                             : LayerRecord::make_lost_marker(key));
  }
  return {};
}

Status read_pending_copies(const View& view, std::span<const PendingCopy> copies, std::vector<LayerRecord>& records) {
  std::vector<IndexEntry> entries;
  for (const PendingCopy& copy : copies) {
    if (copy.method == CopyMethod::kStoredBytes) entries.push_back(copy.version->entry);
  }
  // After a loss, each record is read by itself to find out which ones it affects.
  const Result<std::vector<Buffer>> stored_bytes = read_stored_bytes(view, entries);
  if (!stored_bytes && !is_loss(*view.damage_log, std::unexpected(stored_bytes.error()))) {
    return std::unexpected(stored_bytes.error());
  }
  size_t index = 0;
  for (const auto& [version, method] : copies) {
    if (method == CopyMethod::kStoredBytes && stored_bytes) {
      records.push_back({version->entry, version->get_live_bytes(), (*stored_bytes)[index++]});
    } else {
      RETURN_IF_ERROR(encode_visible_parts(view, *version, records));
    }
  }
  return {};
}

Status copy_versions(const View& view, std::span<const Version> versions, Extent range, const LayerWriter* writer,
                     const RecordConsumer& consume) {
  for (auto version = versions.begin(); version != versions.end();) {
    std::vector<std::vector<PendingCopy>> parts;
    for (uint64_t bytes = 0; version != versions.end() && bytes < kGroupBytes; ++version) {
      const CopyMethod method = choose_method(view, *version, range, writer);
      if (method == CopyMethod::kReference) {
        RETURN_IF_ERROR(consume({version->entry, version->get_live_bytes()}));
        continue;
      }
      parts.resize(bytes / kParallelPartBytes + 1);
      parts.back().push_back({&*version, method});
      if (version->entry.has_data()) bytes += version->entry.key.length;
    }
    std::vector<std::vector<LayerRecord>> records(parts.size());
    RETURN_IF_ERROR(run_in_parallel(
        parts.size(), [&](size_t index) { return read_pending_copies(view, parts[index], records[index]); }));
    for (std::vector<LayerRecord>& part : records) {
      for (LayerRecord& record : part) RETURN_IF_ERROR(consume(std::move(record)));
    }
  }
  return {};
}

Status copy_image_extent(const ImageReader& reader, const IndexKey& key, const RecordConsumer& consume,
                         const UnreadableBlockHandler& handle_unreadable_block) {
  const Buffer data = Buffer::allocate(key.length);
  const Status status = reader.read(key.gsn, key.offset, data.get_span());
  if (status) return consume(LayerRecord::encode_data(key, data.get_span(), Codec::kLz4));
  if (!has_error_code(status, ErrorCode::kCorruption) && !has_error_code(status, ErrorCode::kLostData)) return status;
  const std::vector<Extent> blocks = split_extent(key.get_extent(), kBlockBytes);
  if (blocks.size() == 1) {
    RETURN_IF_ERROR(handle_unreadable_block(blocks.front(), status));
    return consume(LayerRecord::make_lost_marker(key));
  }
  for (const Extent block : blocks) {
    const IndexKey block_key{key.volume_id, static_cast<uint32_t>(block.length), block.offset, key.gsn};
    RETURN_IF_ERROR(copy_image_extent(reader, block_key, consume, handle_unreadable_block));
  }
  return {};
}

}  // namespace

Status write_versions(const View& view, std::span<const Version> versions, Extent range, LayerWriter& writer) {
  return copy_versions(view, versions, range, &writer, std::bind_front(&LayerWriter::add_record, &writer));
}

Status read_versions(const View& view, std::span<const Version> versions, Extent range, const RecordConsumer& consume) {
  return copy_versions(view, versions, range, nullptr, consume);
}

Status copy_image_changes(const ImageReader& reader, Gsn since, Gsn at, Extent range, const RecordConsumer& consume,
                          const UnreadableBlockHandler& handle_unreadable_block) {
  const auto make_key = [&](Extent extent) {
    return IndexKey{reader.get_volume_id(), static_cast<uint32_t>(extent.length), extent.offset, at};
  };
  while (range.length != 0) {
    ASSIGN_OR_RETURN(const ExtentListing changed, since.is_zero() ? reader.list_data_extents(at, range)
                                                                  : reader.list_written_extents(since, at, range));
    ExtentSet zeros = make_extent_set(changed.extents);
    ExtentListing data{.next_offset = changed.next_offset};
    if (!zeros.is_empty()) {
      ASSIGN_OR_RETURN(data, reader.list_data_extents(at, make_extent(zeros.get_first().offset, changed.next_offset)));
    }
    zeros.clip(make_extent(range.offset, data.next_offset));
    std::vector<Extent> changed_data;
    for (const Extent extent : data.extents) zeros.remove(extent, [&](Extent part) { changed_data.push_back(part); });
    for (const Extent extent : changed_data) {
      for (const Extent part : split_extent(extent, kMaximumRecordDataBytes)) {
        RETURN_IF_ERROR(copy_image_extent(reader, make_key(part), consume, handle_unreadable_block));
      }
    }
    for (const Extent extent : zeros.list_extents()) {
      for (const Extent part : split_extent(extent, kMaximumZerosBytes)) {
        RETURN_IF_ERROR(consume({{.key = make_key(part)}}));
      }
    }
    range = make_extent(data.next_offset, range.get_end());
  }
  return {};
}

}  // namespace tidemark::journal
