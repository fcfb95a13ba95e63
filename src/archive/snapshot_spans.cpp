#include "archive/snapshot_spans.h"

#include "base/checksum.h"
#include "journal/frames/format.h"

namespace tidemark::archive {
namespace {

constexpr uint64_t kReadBytes = 4 * kMebibyte;
constexpr size_t kMaximumExtentsPerBatch = 16 * 1024;
constexpr uint64_t kMaximumZerosRecordBytes = kGibibyte;
constexpr uint64_t kLossUnitBytes = 512;

enum class Content : uint8_t { kData, kZeros, kLost };

// Each extent becomes one record. Their indexes follow `previous_index`.
Status add_records(VolumeId volume_id, const std::vector<Extent>& extents, Content content, const Buffer& data,
                   uint64_t previous_index, const std::shared_ptr<std::vector<IndexEntry>>& entries,
                   SpanBuilder& builder) {
  std::vector<RecordHeader> records;
  BufferChain bytes(1);
  size_t data_offset = 0;
  for (const auto [offset, length] : extents) {
    RecordHeader& record = records.emplace_back(RecordHeader{.index = ++previous_index,
                                                             .offset = offset,
                                                             .volume_id = volume_id,
                                                             .length = static_cast<uint32_t>(length),
                                                             .type = RecordType::kZeros});
    if (content == Content::kLost) record.data_checksum = journal::kLostRecordChecksum;
    if (content != Content::kData) continue;
    Buffer record_data = data.get_slice(std::exchange(data_offset, data_offset + length), length);
    if (is_all_zeros(record_data.get_span())) continue;
    record.type = RecordType::kData;
    record.stored_length = record.length;
    record.data_checksum = record.stored_checksum = compute_crc32c(record_data.get_span());
    bytes.push_back(std::move(record_data));
  }
  bytes.front() = encode_batch_headers({}, records);
  ASSIGN_OR_RETURN(const Batch batch, Batch::parse(concatenate_buffers(bytes)));
  std::ranges::copy(list_index_entries(batch), std::back_inserter(*entries));
  return builder.add_batch(batch);
}

std::vector<Extent> split_extents(const ExtentSet& extents, uint64_t unit) {
  std::vector<Extent> parts;
  for (const Extent extent : extents.list_extents()) {
    std::ranges::copy(journal::split_extent(extent, unit), std::back_inserter(parts));
  }
  return parts;
}

class SnapshotCopier {
 public:
  SnapshotCopier(SpanUploader& uploader, SnapshotSource& source, Gsn since)
      : uploader_(uploader), source_(source), since_(since) {}

  // Returns the offset at which to continue.
  Task<Result<uint64_t>> copy_next_range(VolumeId volume_id, uint64_t offset) {
    Extent range = journal::make_extent(offset, journal::kWholeVolume.get_end());
    CO_ASSIGN_OR_RETURN(journal::ExtentListing listing,
                        co_await source_.list_changed_extents(volume_id, since_, range));
    range = journal::make_extent(offset, listing.next_offset);
    ExtentSet data_extents = journal::make_extent_set(listing.extents);
    ExtentSet zero_extents;
    if (!since_.is_zero() && !data_extents.is_empty()) {
      // A discard can be far too large to read.
      const Extent bounds = data_extents.get_bounds();
      CO_ASSIGN_OR_RETURN(listing, co_await source_.list_changed_extents(volume_id, {}, bounds));
      if (listing.next_offset < bounds.get_end()) range = journal::make_extent(offset, listing.next_offset);
      data_extents.clip(range);
      zero_extents = data_extents;
      for (const Extent extent : listing.extents) zero_extents.remove(extent);
      data_extents.remove(zero_extents);
    }
    CO_RETURN_IF_ERROR(co_await copy_extents(volume_id, split_extents(zero_extents, kMaximumZerosRecordBytes), true));
    while (!data_extents.is_empty()) {
      const std::vector<Extent> extents = split_extents(data_extents.take_prefix(kReadBytes), kMaximumRecordDataBytes);
      CO_RETURN_IF_ERROR(co_await copy_extents(volume_id, extents, false));
    }
    CO_RETURN_IF_ERROR(co_await uploader_.extend_span([entries = entries_](SpanBuilder& builder) {
      builder.add_index_entries(std::exchange(*entries, {}));
      return Status();
    }));
    co_return range.get_end();
  }

 private:
  Task<Status> copy_extents(VolumeId volume_id, std::vector<Extent> extents, bool are_zeros) {
    if (extents.empty()) co_return Status();
    if (extents.size() <= kMaximumExtentsPerBatch) {
      if (are_zeros) co_return co_await add_batch(volume_id, std::move(extents), Content::kZeros, {});
      const Result<Buffer> data = co_await source_.read_extents(volume_id, extents);
      if (data) co_return co_await add_batch(volume_id, std::move(extents), Content::kData, *data);
      if (data.error().code != ErrorCode::kLostData) co_return std::unexpected(data.error());
      if (extents.size() == 1) extents = journal::split_extent(extents.front(), kLossUnitBytes);
      if (extents.size() == 1) co_return co_await add_batch(volume_id, std::move(extents), Content::kLost, {});
    }
    const auto middle = extents.begin() + std::ssize(extents) / 2;
    CO_RETURN_IF_ERROR(co_await copy_extents(volume_id, {extents.begin(), middle}, are_zeros));
    co_return co_await copy_extents(volume_id, {middle, extents.end()}, are_zeros);
  }

  Task<Status> add_batch(VolumeId volume_id, std::vector<Extent> extents, Content content, Buffer data) {
    const uint64_t previous_index = std::exchange(record_count_, record_count_ + extents.size());
    return uploader_.extend_span(std::bind_front(add_records, volume_id, std::move(extents), content, std::move(data),
                                                 previous_index, entries_));
  }

  SpanUploader& uploader_;
  SnapshotSource& source_;
  const Gsn since_;
  uint64_t record_count_ = 0;
  // Of the current range. Only jobs use them.
  const std::shared_ptr<std::vector<IndexEntry>> entries_ = std::make_shared<std::vector<IndexEntry>>();
};

}  // namespace

Task<Result<Span>> write_snapshot(SpanUploader uploader, SnapshotSource& source, std::set<VolumeId> volume_ids,
                                  Gsn since) {
  SnapshotCopier copier(uploader, source, since);
  for (const VolumeId volume_id : volume_ids) {
    for (uint64_t offset = 0; offset < journal::kWholeVolume.get_end();) {
      CO_ASSIGN_OR_RETURN(offset, co_await copier.copy_next_range(volume_id, offset));
    }
  }
  CO_ASSIGN_OR_RETURN(Span snapshot, co_await uploader.finish_span());
  snapshot.set_is_snapshot(true);
  *snapshot.mutable_after_gsn() = to_proto(since);
  *snapshot.mutable_newest_read_gsn() = to_proto(source.get_newest_read_gsn());
  co_return snapshot;
}

}  // namespace tidemark::archive
