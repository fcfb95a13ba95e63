// Sequential scans of the batches in a segment.
#pragma once

#include <functional>

#include "journal/log/segment.h"

namespace tidemark::journal {

// Reads the frames in [begin_offset, end_offset) of a segment, starting at a span. It verifies everything but the data
// of data records.
class FrameScanner {
 public:
  // With kHeaders, the stored bytes of data records may be left uninitialized.
  enum class Content : uint8_t { kAll, kHeaders };

  FrameScanner(const Segment& segment, uint64_t begin_offset, uint64_t end_offset, Content content = Content::kAll)
      : file_(segment.file),
        segment_id_(segment.descriptor.id),
        offset_(begin_offset),
        end_offset_(end_offset),
        content_(content) {}

  bool has_ended() const { return offset_ >= end_offset_; }
  uint64_t get_offset() const { return offset_; }
  // For a scan that starts inside a span, after the batch with `header`.
  void set_previous_header(const BatchHeader& header) { previous_header_ = header; }
  // Makes the scan read `bytes` at `offset`, instead of the file's.
  void replace_bytes(uint64_t offset, Buffer bytes);
  // Does not advance on an error.
  Result<Frame> read_frame();

 private:
  Status fill_window(size_t needed_bytes);
  Result<Batch> read_batch(size_t batch_bytes);
  // These two return kCorruption with only the cause as its message.
  Result<Frame> parse_watermark_frame();
  Result<Frame> parse_batch_frame(uint32_t batch_bytes);

  std::shared_ptr<const CachedFile> file_;
  uint32_t segment_id_;
  uint64_t offset_;
  uint64_t end_offset_;
  Content content_;
  Buffer window_;  // Starts at offset_.
  std::optional<BatchHeader> previous_header_;
  uint64_t replacement_offset_ = 0;
  Buffer replacement_;
};

// Calls `visit` for each valid frame in `file_extent`, until it returns false. After an invalid frame it continues at
// the following watermark frame if the stored header still expands it. Otherwise it continues at the next frame that
// stores a whole batch, which its located checksum tells from the data of a record.
Status visit_valid_frames(const Segment& segment, Extent file_extent,
                          const std::function<Result<bool>(const Frame&)>& visit);

// Returns an indexed segment as it was before indexing, by scanning it, and prefetches its data. On an error,
// `failed_offset` is the offset of the frame that could not be read.
Result<Segment> rescan_segment(const Segment& segment, uint64_t* failed_offset = nullptr);

}  // namespace tidemark::journal
