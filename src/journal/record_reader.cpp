#include "journal/record_reader.h"

#include "base/units.h"
#include "journal/delta_codec.h"
#include "protocol/compression.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumGapBytes = 4 * kKibibyte;
constexpr uint64_t kMaximumReadBytes = 128 * kKibibyte;

// Records that one read of a segment returns.
struct ReadGroup {
  const Segment* segment = nullptr;
  Extent file_extent;
  std::span<const RecordRead> reads;
};

Extent get_file_extent(const IndexEntry& entry) { return {entry.segment_offset, entry.stored_length}; }

std::vector<ReadGroup> group_reads(const View& view, std::span<const RecordRead> sorted_reads) {
  std::vector<ReadGroup> groups;
  for (const RecordRead& read : sorted_reads) {
    const Segment* segment = &view.get_segment_by_id(read.entry.segment_id);
    const Extent extent = get_file_extent(read.entry);
    ReadGroup* last = groups.empty() ? nullptr : &groups.back();
    if (last != nullptr && last->segment == segment &&
        extent.offset <= last->file_extent.get_end() + kMaximumGapBytes &&
        extent.get_end() - last->file_extent.offset <= kMaximumReadBytes) {
      last->file_extent = make_extent(last->file_extent.offset, extent.get_end());
      last->reads = {last->reads.data(), last->reads.size() + 1};
    } else {
      groups.push_back({segment, extent, {&read, 1}});
    }
  }
  return groups;
}

Status decode_group(const View& view, const ReadGroup& group, ByteSpan file_bytes) {
  Buffer whole_record;  // Holds the record at `whole_record_offset`, when only parts of it are needed.
  uint32_t whole_record_offset = 0;
  for (const RecordRead& read : group.reads) {
    const IndexEntry& entry = read.entry;
    const ByteSpan stored_bytes =
        file_bytes.subspan(entry.segment_offset - group.file_extent.offset, entry.stored_length);
    const bool is_partial = entry.delta_depth == 0 && read.destination.size() != entry.key.length;
    Status status;
    if (entry.delta_depth != 0) {
      status = apply_delta(stored_bytes, entry.checksum, read.volume_offset - entry.key.offset, read.destination);
    } else if (!is_partial) {
      status = decode_record({entry.make_record_header(), stored_bytes}, read.destination);
    } else if (whole_record_offset != entry.segment_offset) {
      whole_record = Buffer::allocate(entry.key.length);
      whole_record_offset = entry.segment_offset;
      status = decode_record({entry.make_record_header(), stored_bytes}, whole_record.get_span());
    }
    if (!status) {
      view.damage_log->record_log_damage(*group.segment, entry.segment_offset,
                                         VolumeExtent{entry.key.volume_id, entry.key.get_extent()});
      status.error().message += " in path=" + group.segment->file->get_path();
      return status;
    }
    if (is_partial) {
      std::copy_n(whole_record.data() + (read.volume_offset - entry.key.offset), read.destination.size(),
                  read.destination.data());
    }
  }
  return {};
}

Result<std::shared_ptr<File>> open_segment_file(const View& view, const Segment& segment) {
  auto file = segment.file->open();
  if (has_error_code(file, ErrorCode::kCorruption)) view.damage_log->record_unrepairable_damage(file.error().message);
  return file;
}

}  // namespace

Status read_records(const View& view, std::vector<RecordRead> reads) {
  std::ranges::sort(reads, {},
                    [](const RecordRead& read) { return std::pair(read.entry.segment_id, read.entry.segment_offset); });
  const std::vector<ReadGroup> groups = group_reads(view, reads);
  uint64_t buffer_bytes = 0;
  for (const ReadGroup& group : groups) buffer_bytes = std::max(buffer_bytes, group.file_extent.length);
  const Buffer buffer = Buffer::allocate(buffer_bytes);

  // A read that misses the page cache starts the device read, so the misses of the first pass proceed in parallel.
  std::vector<const ReadGroup*> uncached_groups;
  for (const ReadGroup& group : groups) {
    const MutableByteSpan bytes = buffer.get_span().first(group.file_extent.length);
    ASSIGN_OR_RETURN(const auto file, open_segment_file(view, *group.segment));
    if (groups.size() > 1 && file->try_read_cached(group.file_extent.offset, bytes)) {
      RETURN_IF_ERROR(decode_group(view, group, bytes));
    } else {
      uncached_groups.push_back(&group);
    }
  }
  for (const ReadGroup* group : uncached_groups) {
    const MutableByteSpan bytes = buffer.get_span().first(group->file_extent.length);
    RETURN_IF_ERROR(group->segment->file->read(group->file_extent.offset, bytes));
    RETURN_IF_ERROR(decode_group(view, *group, bytes));
  }
  return {};
}

}  // namespace tidemark::journal
