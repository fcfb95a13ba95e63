#include "archive/frame.h"

#include <cstring>

#include "journal/log/batch_queries.h"
#include "protocol/compression.h"

namespace tidemark::archive {
namespace {

// After a frame that compressing as a whole did not shrink by an eighth, this many are stored as they arrived.
constexpr uint32_t kSkippedFrameCount = 63;

}  // namespace

Result<Frame> Frame::decode_block(const Buffer& content, const pb::BlockReference& /*reference*/) {
  Frame frame{.content_bytes = content.size()};
  for (Buffer rest = content; !rest.empty();) {
    BatchHeader header;
    std::memcpy(&header, rest.data(), std::min(rest.size(), sizeof header));
    ASSIGN_OR_RETURN(Batch batch, Batch::parse(rest.get_slice(0, std::min<size_t>(rest.size(), header.total_bytes))));
    frame.batches.push_back(std::move(batch));
    rest = rest.get_suffix(header.total_bytes);
  }
  return frame;
}

Status FrameEncoder::add_batch(const Batch& batch) {
  const std::vector<Point> all_labels = journal::list_labels(batch, highest_gsn_);
  if (!all_labels.empty()) highest_gsn_ = all_labels.back().gsn;
  std::span<const Point> labels = all_labels;
  const auto begin_part = [&] {
    parts_.push_back({batch});
    expanded_bytes_ += sizeof(BatchHeader);
  };
  begin_part();
  for (const Record& record : batch.list_records()) {
    if (expanded_bytes_ >= frame_bytes_ && !parts_.back().records.empty()) {
      const Gsn last_gsn{batch.get_header().term, parts_.back().records.back().header.index};
      const size_t label_count = std::ranges::upper_bound(labels, last_gsn, {}, &Point::gsn) - labels.begin();
      include_labels(bounds_, labels.first(label_count));
      // A write that continues in the next frame is within the bounds of both.
      labels = labels.subspan(label_count - (record.header.index == last_gsn.index ? 1 : 0));
      RETURN_IF_ERROR(end_frame());
      begin_part();
    }
    const RecordHeader& header = record.header;
    parts_.back().records.push_back(record);
    expanded_bytes_ += sizeof header + (header.type == RecordType::kData ? header.length : header.stored_length);
    if (header.type != RecordType::kRevert) include_record(bounds_, header.volume_id, header.get_extent());
  }
  include_labels(bounds_, labels);
  return expanded_bytes_ >= frame_bytes_ ? end_frame() : Status();
}

Status FrameEncoder::end_frame() {
  if (parts_.empty()) return {};
  ASSIGN_OR_RETURN(EncodedBlock block, encode_block());
  consume_frame_({std::exchange(bounds_, {}), std::move(block)});
  parts_.clear();
  expanded_bytes_ = 0;
  return {};
}

Result<EncodedBlock> FrameEncoder::encode_block() {
  EncodedBlock stored = make_uncompressed_block(encode_stored_records());
  if (frames_until_sample_ > 0) {
    --frames_until_sample_;
    return stored;
  }
  ASSIGN_OR_RETURN(const Buffer expanded, encode_expanded_records());
  EncodedBlock compressed = compress_block(expanded);
  if (get_total_size(compressed.bytes) < stored.content_bytes - stored.content_bytes / 8) return compressed;
  frames_until_sample_ = kSkippedFrameCount;
  return stored;
}

Buffer FrameEncoder::encode_headers(const Part& part, std::vector<RecordHeader> headers) {
  if (!headers.empty()) headers.front().flags &= ~kContinuationFlag;
  return encode_batch_headers(part.batch.get_header(), headers);
}

BufferChain FrameEncoder::encode_stored_records() const {
  BufferChain chain;
  for (const Part& part : parts_) {
    const Buffer& bytes = part.batch.get_bytes();
    if (part.records.size() == part.batch.get_header().record_count) {
      chain.push_back(bytes);
      continue;
    }
    std::vector<RecordHeader> headers;
    std::ranges::transform(part.records, std::back_inserter(headers), &Record::header);
    chain.push_back(encode_headers(part, std::move(headers)));
    const uint8_t* begin = part.records.front().stored_bytes.data();
    const ByteSpan last = part.records.back().stored_bytes;
    chain.push_back(bytes.get_slice(begin - bytes.data(), last.data() + last.size() - begin));
  }
  return chain;
}

Result<Buffer> FrameEncoder::encode_expanded_records() const {
  Buffer content = Buffer::allocate(expanded_bytes_);
  uint8_t* cursor = content.data();
  for (const Part& part : parts_) {
    uint8_t* part_begin =
        std::exchange(cursor, cursor + sizeof(BatchHeader) + part.records.size() * sizeof(RecordHeader));
    std::vector<RecordHeader> headers;
    for (const Record& record : part.records) {
      RecordHeader& header = headers.emplace_back(record.header);
      if (header.type == RecordType::kData) {
        RETURN_IF_ERROR(decode_record(record, {cursor, header.length}));
        header.codec = Codec::kNone;
        header.stored_length = header.length;
        header.stored_checksum = header.data_checksum;
      } else {
        std::ranges::copy(record.stored_bytes, cursor);
      }
      cursor += header.stored_length;
    }
    const Buffer encoded_headers = encode_headers(part, std::move(headers));
    std::ranges::copy(encoded_headers.get_span(), part_begin);
  }
  return content;
}

}  // namespace tidemark::archive
