#include "protocol/batch.h"

#include <cstring>

#include "base/checksum.h"
#include "base/release.h"

namespace tidemark {
namespace {

constexpr size_t kChecksumStart = offsetof(BatchHeader, total_bytes);

constexpr size_t get_headers_size(size_t record_count) {
  return sizeof(BatchHeader) + record_count * sizeof(RecordHeader);
}

uint32_t compute_header_checksum(const Buffer& bytes, size_t record_count) {
  return compute_crc32c(bytes.get_span().subspan(kChecksumStart, get_headers_size(record_count) - kChecksumStart));
}

bool is_valid_record(const RecordHeader& record) {
  if (record.index == 0 || record.offset > uint64_t{INT64_MAX} - record.length) return false;
  switch (record.type) {
    case RecordType::kData:
      if (record.length == 0 || record.length > kMaximumRecordDataBytes) return false;
      if (record.codec == Codec::kNone) return record.stored_length == record.length;
      return (record.codec == Codec::kLz4 || record.codec == Codec::kZstd) && record.stored_length < record.length;
    case RecordType::kZeros:
      return record.length != 0 && record.stored_length == 0;
    case RecordType::kRevert:
      return record.length == 0 && (record.stored_length == sizeof(Gsn) || record.stored_length == 2 * sizeof(Gsn));
  }
  return false;
}

Status validate_records(const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  uint64_t total_bytes = get_headers_size(header.record_count);
  uint64_t previous_index = 0;
  for (uint32_t record_index = 0; record_index < header.record_count; ++record_index) {
    const RecordHeader record = batch.get_record_header(record_index);
    const bool is_continuation = (record.flags & kContinuationFlag) != 0;
    const bool is_ordered = is_continuation ? record.index == previous_index : record.index > previous_index;
    if (!is_valid_record(record) || !is_ordered) {
      return make_error(ErrorCode::kCorruption, "invalid record_index={} in batch position={}", record_index,
                        header.get_position());
    }
    previous_index = record.index;
    total_bytes += record.stored_length;
  }
  if (total_bytes != header.total_bytes) {
    return make_error(ErrorCode::kCorruption, "records need total_bytes={} but batch position={} has {}", total_bytes,
                      header.get_position(), header.total_bytes);
  }
  return {};
}

}  // namespace

Result<Batch> Batch::parse(Buffer bytes) {
  if (bytes.size() < sizeof(BatchHeader) || bytes.size() > kMaximumBatchBytes) {
    return make_error(ErrorCode::kCorruption, "invalid batch size_bytes={}", bytes.size());
  }
  BatchHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != kBatchMagic || header.total_bytes != bytes.size() ||
      get_headers_size(header.record_count) > bytes.size() ||
      header.checksum != compute_header_checksum(bytes, header.record_count)) {
    return make_error(ErrorCode::kCorruption, "damaged header in a batch of size_bytes={}", bytes.size());
  }
  static const uint16_t highest_version = get_release().get_highest_format_version(StoredFormat::kBatch);
  if (header.version < kBatchVersion || header.version > highest_version) {
    return make_error(ErrorCode::kIncompatibleVersion, "batch has version={}; this build supports version={}",
                      header.version, highest_version);
  }
  Batch batch(header, std::move(bytes));
  RETURN_IF_ERROR(validate_records(batch));
  return batch;
}

RecordHeader Batch::get_record_header(uint32_t record_index) const {
  RecordHeader record;
  std::memcpy(&record, bytes_.data() + get_headers_size(record_index), sizeof record);
  return record;
}

std::vector<Record> Batch::list_records() const {
  std::vector<Record> records;
  records.reserve(header_.record_count);
  const uint8_t* stored_bytes = bytes_.data() + get_headers_size(header_.record_count);
  for (uint32_t record_index = 0; record_index < header_.record_count; ++record_index) {
    const RecordHeader record = get_record_header(record_index);
    records.push_back({record, {stored_bytes, record.stored_length}});
    stored_bytes += record.stored_length;
  }
  return records;
}

Status Batch::verify_stored_bytes() const {
  for (const Record& record : list_records()) {
    if (compute_crc32c(record.stored_bytes) != record.header.stored_checksum) {
      return make_error(ErrorCode::kCorruption, "checksum mismatch in record gsn={} of batch position={}",
                        Gsn{header_.term, record.header.index}, header_.get_position());
    }
  }
  return {};
}

void BatchBuilder::add_write(Point point, VolumeId volume_id, uint64_t offset, const Buffer& data, uint16_t flags,
                             uint32_t data_checksum) {
  if (data.size() > kMaximumRecordDataBytes) data_checksum = 0;
  for (size_t start = 0; start < data.size(); start += kMaximumRecordDataBytes) {
    const auto length = static_cast<uint32_t>(std::min<size_t>(kMaximumRecordDataBytes, data.size() - start));
    add_record(point,
               {.offset = offset + start,
                .volume_id = volume_id,
                .length = length,
                .data_checksum = data_checksum,
                .flags = flags},
               data.get_slice(start, length));
    flags |= kContinuationFlag;
  }
}

void BatchBuilder::add_zeros(Point point, VolumeId volume_id, Extent extent, uint16_t flags) {
  TIDEMARK_CHECK(extent.length <= UINT32_MAX, "length={}", extent.length);
  add_record(point,
             {.offset = extent.offset,
              .volume_id = volume_id,
              .length = static_cast<uint32_t>(extent.length),
              .type = RecordType::kZeros,
              .flags = flags},
             {});
}

void BatchBuilder::add_revert(Point point, Gsn target, std::optional<Gsn> archived_target) {
  const auto bytes =
      std::bit_cast<std::array<uint8_t, 2 * sizeof(Gsn)>>(std::array{target, archived_target.value_or(Gsn())});
  add_record(point, {.type = RecordType::kRevert},
             Buffer::copy_from(ByteSpan(bytes).first(archived_target ? bytes.size() : sizeof(Gsn))));
}

void BatchBuilder::add_record(Point point, RecordHeader record, Buffer stored_bytes) {
  record.index = point.gsn.index;
  record.time_us = to_microseconds(point.time);
  record.stored_length = static_cast<uint32_t>(stored_bytes.size());
  encoded_bytes_ += sizeof(RecordHeader) + stored_bytes.size();
  records_.push_back(record);
  stored_bytes_.push_back(std::move(stored_bytes));
}

Record BatchBuilder::encode_record(size_t record_index) const {
  Record record{records_[record_index], stored_bytes_[record_index].get_span()};
  if (record.header.data_checksum == 0 && !record.stored_bytes.empty()) {
    record.header.data_checksum = compute_crc32c(record.stored_bytes);
  }
  record.header.stored_checksum = record.header.data_checksum;
  return record;
}

BufferChain BatchBuilder::encode(const BatchHeader& header) const {
  std::vector<RecordHeader> records(records_.size());
  BufferChain chain(1);
  chain.reserve(records.size() + 1);
  for (size_t index = 0; index < records.size(); ++index) {
    records[index] = encode_record(index).header;
    if (!stored_bytes_[index].empty()) chain.push_back(stored_bytes_[index]);
  }
  chain.front() = encode_batch_headers(header, records);
  return chain;
}

Batch BatchBuilder::build(const BatchHeader& header) const {
  Result<Batch> batch = Batch::parse(concatenate_buffers(encode(header)));
  TIDEMARK_CHECK(batch, "{}", batch.error().message);
  return std::move(*batch);
}

void set_watermark(BatchHeader& header, Point first, Point last) {
  TIDEMARK_CHECK(first.gsn.term == last.gsn.term && first.gsn <= last.gsn, "first={} last={}", first.gsn, last.gsn);
  header.term = first.gsn.term;
  header.covered_first_index = first.gsn.index;
  header.covered_last_index = last.gsn.index;
  header.covered_first_time_us = to_microseconds(first.time);
  header.covered_last_time_us = to_microseconds(last.time);
}

Buffer encode_batch_headers(BatchHeader header, std::span<const RecordHeader> records) {
  Buffer bytes = Buffer::allocate(get_headers_size(records.size()));
  uint64_t total_bytes = bytes.size();
  for (const RecordHeader& record : records) total_bytes += record.stored_length;
  TIDEMARK_CHECK(total_bytes <= kMaximumBatchBytes, "total_bytes={}", total_bytes);
  header.total_bytes = static_cast<uint32_t>(total_bytes);
  header.record_count = static_cast<uint32_t>(records.size());
  std::memcpy(bytes.data(), &header, sizeof header);
  std::ranges::copy(std::as_bytes(records), reinterpret_cast<std::byte*>(bytes.data() + sizeof header));
  header.checksum = compute_header_checksum(bytes, records.size());
  std::memcpy(bytes.data(), &header, kChecksumStart);
  return bytes;
}

std::optional<Gsn> find_archived_target(const Record& record) {
  if (record.stored_bytes.size() == sizeof(Gsn)) return std::nullopt;
  return get_revert_target({record.header, record.stored_bytes.subspan(sizeof(Gsn))});
}

Gsn get_revert_target(const Record& record) {
  TIDEMARK_CHECK(record.header.type == RecordType::kRevert, "index={}", record.header.index);
  Gsn target;
  std::memcpy(&target, record.stored_bytes.data(), sizeof target);
  return target;
}

}  // namespace tidemark
