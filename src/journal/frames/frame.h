// A frame: one batch as a segment stores it.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "protocol/batch.h"

namespace tidemark::journal {

// Precedes a batch. The checksum binds the batch to its segment and offset, since files are recycled.
struct FrameHeader {
  uint32_t batch_bytes = 0;
  uint32_t checksum = 0;
};

// Stands for a batch that has no records and only advances the watermark of the batch before it. An idle stream
// consists of these.
struct WatermarkFrame {
  uint32_t time_delta_us : 27 = 0;
  uint32_t state_counter_delta : 4 = 0;
  uint32_t marker : 1 = 1;  // The highest bit of FrameHeader::batch_bytes, which no batch sets.
  uint32_t checksum = 0;    // As in a FrameHeader.
  uint32_t index_delta = 0;
};
static_assert(sizeof(WatermarkFrame) == 12);

constexpr bool starts_watermark_frame(const FrameHeader& header) { return header.batch_bytes >> 31 != 0; }

struct Frame {
  uint64_t get_end_offset() const;

  uint64_t offset = 0;
  Batch batch;
  std::optional<WatermarkFrame> watermark;  // Set if it is stored instead of the batch.
};

uint32_t compute_frame_checksum(uint32_t segment_id, const Frame& frame);
// Appends the stored bytes of `frame` to `chain`, without copying the batch.
void encode_frame(uint32_t segment_id, const Frame& frame, BufferChain& chain);

// Returns nullopt unless expand_watermark_frame restores `batch` exactly. The checksum is not set.
std::optional<WatermarkFrame> make_watermark_frame(const BatchHeader& previous, const Batch& batch);
Batch expand_watermark_frame(const BatchHeader& previous, const WatermarkFrame& watermark);

}  // namespace tidemark::journal
