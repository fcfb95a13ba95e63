#include "journal/frames/frame.h"

#include <algorithm>

#include "journal/frames/format.h"

namespace tidemark::journal {
namespace {

// Wraps around, since times come from the network and from frames whose checksum has not been verified yet.
int64_t add_microseconds(int64_t time_us, uint64_t delta_us) {
  return static_cast<int64_t>(static_cast<uint64_t>(time_us) + delta_us);
}

}  // namespace

uint64_t Frame::get_end_offset() const {
  return offset + (watermark ? sizeof(WatermarkFrame) : sizeof(FrameHeader) + batch.get_bytes().size());
}

uint32_t compute_frame_checksum(uint32_t segment_id, const Frame& frame) {
  return compute_located_checksum(segment_id, frame.offset, get_object_bytes(frame.batch.get_header().checksum));
}

void encode_frame(uint32_t segment_id, const Frame& frame, BufferChain& chain) {
  const uint32_t checksum = compute_frame_checksum(segment_id, frame);
  if (frame.watermark) {
    WatermarkFrame watermark = *frame.watermark;
    watermark.checksum = checksum;
    chain.push_back(Buffer::copy_from(get_object_bytes(watermark)));
    return;
  }
  chain.push_back(Buffer::copy_from(get_object_bytes(FrameHeader{frame.batch.get_header().total_bytes, checksum})));
  chain.push_back(frame.batch.get_bytes());
}

std::optional<WatermarkFrame> make_watermark_frame(const BatchHeader& previous, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  if (header.record_count != 0) return std::nullopt;
  // A difference that its field cannot hold is truncated, and then fails the comparison.
  const WatermarkFrame watermark{
      .time_delta_us =
          static_cast<uint32_t>(header.covered_last_time_us) - static_cast<uint32_t>(previous.covered_last_time_us),
      .state_counter_delta = static_cast<uint32_t>(header.state_counter - previous.state_counter),
      .index_delta = static_cast<uint32_t>(header.covered_last_index - previous.covered_last_index)};
  const Batch expanded = expand_watermark_frame(previous, watermark);
  if (!std::ranges::equal(expanded.get_bytes().get_span(), batch.get_bytes().get_span())) return std::nullopt;
  return watermark;
}

Batch expand_watermark_frame(const BatchHeader& previous, const WatermarkFrame& watermark) {
  BatchHeader header = previous;
  ++header.sequence;
  header.state_counter += watermark.state_counter_delta;
  header.covered_last_index += watermark.index_delta;
  header.covered_last_time_us = add_microseconds(header.covered_last_time_us, watermark.time_delta_us);
  return Batch::parse(encode_batch_headers(header, {})).value();
}

}  // namespace tidemark::journal
