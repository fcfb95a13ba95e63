// A frame: the block that holds records, as consecutive batches. It does no I/O.
//
// A batch that does not fit is divided into batches with the same header. The first record of each lacks
// kContinuationFlag.
#pragma once

#include "archive/tree.h"

namespace tidemark::archive {

struct Frame {
  static Result<Frame> decode_block(const Buffer& content, const pb::BlockReference& reference);
  uint64_t get_memory_bytes() const { return content_bytes + batches.size() * sizeof(Batch); }

  std::vector<Batch> batches;
  uint64_t content_bytes = 0;
};

class FrameEncoder {
 public:
  struct EncodedFrame {
    Tree bounds;
    EncodedBlock block;
  };
  using Consumer = std::function<void(EncodedFrame)>;

  // A frame ends once it has `frame_bytes` before compression. `highest_gsn` is that of the preceding batches.
  FrameEncoder(uint64_t frame_bytes, Gsn highest_gsn, Consumer consume_frame)
      : frame_bytes_(frame_bytes), highest_gsn_(highest_gsn), consume_frame_(std::move(consume_frame)) {}

  Status add_batch(const Batch& batch);
  Status end_frame();

 private:
  struct Part {
    Batch batch;
    std::vector<Record> records;  // Consecutive ones of `batch`.
  };

  static Buffer encode_headers(const Part& part, std::vector<RecordHeader> headers);
  BufferChain encode_stored_records() const;
  Result<Buffer> encode_expanded_records() const;
  Result<EncodedBlock> encode_block();

  const uint64_t frame_bytes_;
  Gsn highest_gsn_;
  const Consumer consume_frame_;
  std::vector<Part> parts_;
  uint64_t expanded_bytes_ = 0;
  Tree bounds_;
  uint32_t frames_until_sample_ = 0;
};

}  // namespace tidemark::archive
