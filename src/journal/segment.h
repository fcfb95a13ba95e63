// A log segment: its file format, its description in memory, and sequential scans of its batches.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "journal/format.h"
#include "journal/index_entry.h"
#include "journal/journal_cache.h"
#include "protocol/batch.h"
#include "protocol/stream.pb.h"

namespace tidemark::journal {

inline constexpr std::string_view kSegmentPrefix = "segment-";
inline constexpr uint32_t kSegmentMagic = 0x47534d54;  // "TMSG"
// The stream summary before the segment's first batch is stored here, and the frames follow it.
inline constexpr uint64_t kSummaryOffset = 512;

// Rewritten after every commit, without a sync of its own.
struct SegmentHeader {
  uint32_t checksum = 0;
  uint32_t magic = kSegmentMagic;
  uint16_t version = kFormatVersion;
  uint16_t has_successor = 0;  // Set once the next segment's file is durable.
  uint32_t summary_bytes = 0;
  uint64_t durable_end_offset = 0;  // An invalid frame below this offset is damage, not a torn write.
};

// Precedes each batch. The checksum binds the batch to this segment and offset, since files are recycled.
struct FrameHeader {
  uint32_t batch_bytes = 0;
  uint32_t checksum = 0;
};

// Summarizes consecutive batches. A label is the point of a record or watermark that raised the highest GSN.
struct LogSpan {
  bool has_labels() const { return maximum_time_us != INT64_MIN; }
  // Returns the span of no batches that follows this one.
  LogSpan get_empty_successor() const { return {end_offset, last_position, last_gsn}; }

  uint64_t end_offset = 0;
  StreamPosition last_position;
  Gsn last_gsn;  // The stream's highest GSN after the last batch.
  int64_t last_time_us = 0;
  int64_t maximum_time_us = INT64_MIN;
  uint64_t record_count = 0;
};

struct SegmentDescriptor {
  uint32_t id = 0;
  uint32_t span_count = 0;
  LogSpan start;  // The empty span before the first batch.
  LogSpan total;
};

struct Revert {
  Gsn gsn;
  Gsn target;
};

struct Frame {
  uint64_t get_end_offset() const { return offset + sizeof(FrameHeader) + batch.get_bytes().size(); }

  uint64_t offset = 0;
  Batch batch;
};

// Immutable once it is shared.
struct Segment {
  static Segment open(const Directory& directory, const SegmentDescriptor& descriptor);

  bool is_empty() const { return descriptor.total.end_offset == descriptor.start.end_offset; }
  // Extends the segment by `frame`, and appends the frame's index entries to `entries`.
  void add_frame(const Frame& frame, std::vector<IndexEntry>& entries);
  // Adds the entries of the newest frames to `runs`.
  void add_entries(std::vector<IndexEntry> entries);
  void add_run(std::shared_ptr<const MemoryRun> run);

  SegmentDescriptor descriptor;
  std::shared_ptr<const CachedFile> file;

  // These are empty once the segment is indexed: the spans are then in its footer, and the reverts in the manifest.
  std::vector<LogSpan> spans;
  std::vector<std::shared_ptr<const MemoryRun>> runs;  // Oldest first, with geometrically decreasing sizes.
  std::vector<Revert> reverts;
};

struct SegmentPrologue {
  SegmentHeader header;
  pb::StreamSummary summary;
};

FrameHeader make_frame_header(uint32_t segment_id, uint64_t offset, const Batch& batch);
Status write_segment_header(File& file, uint32_t segment_id, SegmentHeader header);
// Writes an empty segment that continues `prologue.summary` to `file`, and sets `prologue.header`. The result refers to
// the path that the caller renames the file to.
Result<Segment> write_segment_prologue(const Directory& directory, File& file, uint32_t segment_id,
                                       SegmentPrologue& prologue);
Result<SegmentPrologue> read_segment_prologue(const CachedFile& file, uint32_t segment_id);
SegmentDescriptor describe_empty_segment(uint32_t segment_id, const SegmentPrologue& prologue);

// Returns the labels of `batch` in ascending order, given the stream's highest GSN before it.
std::vector<Point> list_labels(const Batch& batch, Gsn highest_gsn);

// Writes `segment.spans` after the last frame. It needs no sync, because load_spans rebuilds an invalid footer.
Status write_segment_footer(const Segment& segment);
// Returns `descriptor.start` followed by the segment's spans.
Result<std::vector<LogSpan>> load_spans(const Segment& segment);

// Reads the frames in [begin_offset, end_offset) of a segment. It verifies everything but the data of data records.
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
  // Does not advance on an error.
  Result<Frame> read_frame();

 private:
  Status fill_window(size_t needed_bytes);
  Result<Batch> read_batch(size_t batch_bytes);

  std::shared_ptr<const CachedFile> file_;
  uint32_t segment_id_;
  uint64_t offset_;
  uint64_t end_offset_;
  Content content_;
  Buffer window_;  // Starts at offset_.
};

// Returns an indexed segment as it was before indexing, by scanning it, and prefetches its data. On an error,
// `failed_offset` is the offset of the frame that could not be read.
Result<Segment> rescan_segment(const Segment& segment, uint64_t* failed_offset = nullptr);

}  // namespace tidemark::journal
