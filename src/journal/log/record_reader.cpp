#include "journal/log/record_reader.h"

#include <numeric>

#include "base/units.h"
#include "journal/log/delta_codec.h"
#include "protocol/compression.h"

namespace tidemark::journal {
namespace {

struct ReadLimits {
  uint64_t maximum_gap_bytes = 0;
  uint64_t maximum_read_bytes = 0;
};

constexpr ReadLimits kImageReadLimits{4 * kKibibyte, 128 * kKibibyte};
// Copying reads most of a file, so it skips only long gaps.
constexpr ReadLimits kBulkReadLimits{64 * kKibibyte, kMebibyte};

// The sorted reads in [first_index, end_index), which one read of a file returns.
struct ReadGroup {
  FileKey file_key = 0;
  Extent file_extent;
  size_t first_index = 0;
  size_t end_index = 0;
};

auto get_location(const IndexEntry& entry) { return std::pair(entry.get_file_key(), entry.file_offset); }

bool is_in_log(const View& view, FileKey key) { return key < kFirstDataFileKey && key >= view.get_first_segment_id(); }

const CachedFile& get_file(const View& view, FileKey key) {
  if (is_in_log(view, key)) return *view.get_segment_by_id(key).file;
  const DataFile* file = nullptr;
  for (auto layer = view.layout->layers.begin(); file == nullptr; ++layer) {
    TIDEMARK_CHECK(layer != view.layout->layers.end(), "no layer has file={}", format_file_name(key));
    file = (*layer)->find_file(key);
  }
  return *file->file;
}

Result<std::shared_ptr<File>> open_file(const View& view, FileKey key) {
  auto file = get_file(view, key).open();
  if (has_error_code(file, ErrorCode::kCorruption)) view.damage_log->record_unrepairable_damage(file.error().message);
  return file;
}

Status record_damage(const View& view, const IndexEntry& entry, Status status) {
  if (status) return status;
  if (is_in_log(view, entry.get_file_key())) {
    view.damage_log->record_log_damage(view.get_segment_by_id(entry.file_id), entry.file_offset, entry.key);
  } else {
    view.damage_log->record_layer_damage(entry);
  }
  status.error().code = view.damage_log->classify_mismatch(entry.key);
  status.error().message += " in path=" + get_file(view, entry.get_file_key()).get_path();
  return status;
}

template <typename EntryGetter>
std::vector<ReadGroup> group_reads(size_t count, EntryGetter get_entry, ReadLimits limits) {
  std::vector<ReadGroup> groups;
  for (size_t index = 0; index < count; ++index) {
    const IndexEntry& entry = get_entry(index);
    const Extent extent{entry.file_offset, entry.stored_length};
    ReadGroup* last = groups.empty() ? nullptr : &groups.back();
    if (last != nullptr && last->file_key == entry.get_file_key() &&
        extent.offset <= last->file_extent.get_end() + limits.maximum_gap_bytes &&
        extent.get_end() - last->file_extent.offset <= limits.maximum_read_bytes) {
      last->file_extent = make_extent(last->file_extent.offset, extent.get_end());
      last->end_index = index + 1;
    } else {
      groups.push_back({entry.get_file_key(), extent, index, index + 1});
    }
  }
  return groups;
}

// Calls `decode(index, stored_bytes)` for `count` entries, which `get_entry(index)` returns in order of location.
template <typename EntryGetter, typename Decoder>
Status visit_stored_bytes(const View& view, size_t count, EntryGetter get_entry, ReadLimits limits, Decoder decode) {
  const std::vector<ReadGroup> groups = group_reads(count, get_entry, limits);
  uint64_t buffer_bytes = 0;
  for (const ReadGroup& group : groups) buffer_bytes = std::max(buffer_bytes, group.file_extent.length);
  const Buffer buffer = Buffer::allocate(buffer_bytes);
  const auto decode_group = [&](const ReadGroup& group) -> Status {
    for (size_t index = group.first_index; index < group.end_index; ++index) {
      const IndexEntry& entry = get_entry(index);
      const ByteSpan bytes =
          buffer.get_span().subspan(entry.file_offset - group.file_extent.offset, entry.stored_length);
      RETURN_IF_ERROR(record_damage(view, entry, decode(index, bytes)));
    }
    return {};
  };

  // A read that misses the page cache starts the device read, so the misses of the first pass proceed in parallel.
  std::vector<const ReadGroup*> uncached_groups;
  for (const ReadGroup& group : groups) {
    ASSIGN_OR_RETURN(const auto file, open_file(view, group.file_key));
    const MutableByteSpan bytes = buffer.get_span().first(group.file_extent.length);
    if (groups.size() > 1 && file->try_read_cached(group.file_extent.offset, bytes)) {
      RETURN_IF_ERROR(decode_group(group));
    } else {
      uncached_groups.push_back(&group);
    }
  }
  for (const ReadGroup* group : uncached_groups) {
    RETURN_IF_ERROR(open_file(view, group->file_key));
    RETURN_IF_ERROR(get_file(view, group->file_key)
                        .read(group->file_extent.offset, buffer.get_span().first(group->file_extent.length)));
    RETURN_IF_ERROR(decode_group(*group));
  }
  return {};
}

}  // namespace

Status read_records(const View& view, std::vector<RecordRead> reads) {
  std::ranges::sort(reads, {}, [](const RecordRead& read) { return get_location(read.entry); });
  Buffer whole_record;  // Of `decoded_entry`, when only parts of it are needed.
  const IndexEntry* decoded_entry = nullptr;
  const auto decode = [&](size_t index, ByteSpan stored_bytes) -> Status {
    const auto& [entry, volume_offset, destination] = reads[index];
    const uint64_t record_offset = volume_offset - entry.key.offset;
    if (entry.delta_depth != 0) return apply_delta(stored_bytes, entry.checksum, record_offset, destination);
    const Record record{entry.make_record_header(), stored_bytes};
    if (destination.size() == entry.key.length) return decode_record(record, destination);
    if (decoded_entry == nullptr || get_location(*decoded_entry) != get_location(entry)) {
      whole_record = Buffer::allocate(entry.key.length);
      decoded_entry = &entry;
      RETURN_IF_ERROR(decode_record(record, whole_record.get_span()));
    }
    std::copy_n(whole_record.data() + record_offset, destination.size(), destination.data());
    return {};
  };
  const auto get_entry = [&](size_t index) -> const IndexEntry& { return reads[index].entry; };
  return visit_stored_bytes(view, reads.size(), get_entry, kImageReadLimits, decode);
}

Result<std::vector<Buffer>> read_stored_bytes(const View& view, std::span<const IndexEntry> entries) {
  std::vector<size_t> order(entries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return get_location(entries[index]); });
  std::vector<Buffer> results(entries.size());
  const Buffer data = Buffer::allocate(kMaximumRecordDataBytes);
  const auto get_entry = [&](size_t index) -> const IndexEntry& { return entries[order[index]]; };
  const auto verify_and_copy = [&](size_t index, ByteSpan stored_bytes) {
    const IndexEntry& entry = get_entry(index);
    results[order[index]] = Buffer::copy_from(stored_bytes);
    return decode_record({entry.make_record_header(), stored_bytes}, data.get_span().first(entry.key.length));
  };
  RETURN_IF_ERROR(visit_stored_bytes(view, entries.size(), get_entry, kBulkReadLimits, verify_and_copy));
  return results;
}

}  // namespace tidemark::journal
