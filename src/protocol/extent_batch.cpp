#include "protocol/extent_batch.h"

#include "base/checksum.h"
#include "protocol/compression.h"

namespace tidemark {

Buffer encode_extent_batch(StreamId stream_id, VolumeId volume_id, const std::vector<Extent>& extents,
                           const Buffer& data) {
  // The records are not part of a stream, so their GSNs only make the batch well-formed.
  Point point{.gsn = {.term = 1, .index = 0}};
  BatchBuilder builder;
  uint64_t position = 0;
  for (const Extent extent : extents) {
    for (uint64_t offset = extent.offset; offset < extent.get_end(); offset += kMaximumRecordDataBytes) {
      const Buffer bytes =
          data.get_slice(position, std::min<uint64_t>(kMaximumRecordDataBytes, extent.get_end() - offset));
      position += bytes.size();
      ++point.gsn.index;
      if (is_all_zeros(bytes.get_span())) {
        builder.add_zeros(point, volume_id, {offset, bytes.size()});
      } else {
        builder.add_write(point, volume_id, offset, bytes);
      }
    }
  }
  const BatchHeader header{.stream_id = stream_id, .sequence = 1, .term = point.gsn.term};
  return build_compressed_batch(builder, header, Codec::kLz4).get_bytes();
}

Result<std::vector<ExtentContent>> decode_extent_batch(Buffer payload, ExtentSet extents) {
  ASSIGN_OR_RETURN(const Batch batch, Batch::parse(std::move(payload)));
  const Buffer data = Buffer::allocate(extents.get_total_bytes());
  uint64_t position = 0;
  std::vector<ExtentContent> contents;
  for (const Record& record : batch.list_records()) {
    const Extent extent = record.header.get_extent();
    const uint64_t expected_bytes = extents.get_total_bytes() - extent.length;
    extents.remove(extent);
    if (record.header.type == RecordType::kRevert || extents.get_total_bytes() != expected_bytes) {
      return make_error(ErrorCode::kCorruption, "an extent batch has an unexpected record at offset={}", extent.offset);
    }
    if (record.header.type == RecordType::kZeros) {
      contents.push_back({.extent = extent});
      continue;
    }
    RETURN_IF_ERROR(decode_record(record, data.get_span().subspan(position, extent.length)));
    position += extent.length;
    if (contents.empty() || contents.back().data.empty() || contents.back().extent.get_end() != extent.offset) {
      contents.push_back({.extent = {extent.offset, 0}});
    }
    ExtentContent& content = contents.back();
    content.extent.length += extent.length;
    content.data = data.get_slice(position - content.extent.length, content.extent.length);
  }
  if (!extents.is_empty()) {
    return make_error(ErrorCode::kCorruption, "an extent batch lacks offset={}", extents.get_first().offset);
  }
  return contents;
}

}  // namespace tidemark
