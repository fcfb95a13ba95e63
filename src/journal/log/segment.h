// A log segment: its file format and its description in memory.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "journal/frames/format.h"
#include "journal/frames/frame.h"
#include "journal/index/index_entry.h"
#include "journal/journal_cache.h"
#include "journal/log/batch_queries.h"
#include "protocol/batch.h"
#include "protocol/stream.pb.h"

namespace tidemark::journal {

inline constexpr std::string_view kSegmentPrefix = "segment-";
inline constexpr uint32_t kSegmentMagic = 0x47534d54;  // "TMSG"
// Version 2 added watermark frames, version 3 the duplicate of the prologue, and version 4 the parity.
inline constexpr uint16_t kSegmentVersion = 4;
// The stream summary before the segment's first batch is stored here. With the header, it is the *prologue*. The next
// sector is the parity. Then come a duplicate of the prologue, with the header of the empty segment, and the frames.
inline constexpr uint64_t kSummaryOffset = 512;

// Rewritten after every commit, without a sync of its own.
struct SegmentHeader {
  uint32_t checksum = 0;
  uint32_t magic = kSegmentMagic;
  uint16_t version = kSegmentVersion;
  uint16_t has_successor = 0;  // Set once the next segment's file is durable.
  uint32_t summary_bytes = 0;
  uint64_t durable_end_offset = 0;  // An invalid frame below this offset is damage, not a torn write.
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

// Immutable once it is shared.
struct Segment {
  static Segment open(const Directory& directory, const SegmentDescriptor& descriptor);

  bool is_empty() const { return descriptor.total.end_offset == descriptor.start.end_offset; }
  // Includes its footer and its share of the index.
  uint64_t get_log_bytes() const;
  // Whether the next frame begins a span, where a scan can start.
  bool is_at_span_boundary() const;
  // Calls add_frame with the next frame, which stores `batch`, and appends the frame's bytes to `frame_bytes`.
  void add_batch(Batch batch, BufferChain& frame_bytes, std::vector<IndexEntry>& entries);
  // Extends the segment by `frame`, and appends the frame's index entries to `entries`.
  void add_frame(const Frame& frame, std::vector<IndexEntry>& entries);
  // Adds the entries of the newest frames to `runs`.
  void add_entries(std::vector<IndexEntry> entries);
  void add_run(std::shared_ptr<const MemoryRun> run);

  SegmentDescriptor descriptor;
  std::shared_ptr<const CachedFile> file;
  uint64_t preceding_bytes = 0;  // Once it is indexed: the log bytes of its predecessors since the journal was opened.

  // These are empty once the segment is indexed: the spans are then in its footer, and the reverts in the manifest.
  std::vector<LogSpan> spans;
  std::vector<std::shared_ptr<const MemoryRun>> runs;  // Oldest first, with geometrically decreasing sizes.
  std::vector<Revert> reverts;
  uint64_t damaged_end_offset = 0;  // Of an unopened journal: the end of the invalid frames after the last valid one.

  // These determine how the next frame is stored.
  uint16_t version = kSegmentVersion;
  uint32_t span_watermark_count = 0;  // The watermark frames in the last span.
  BatchHeader last_header;
};

struct WritableSegment {
  Segment segment;
  SegmentHeader header;
  std::shared_ptr<File> file;
};

struct SegmentPrologue {
  SegmentHeader header;
  pb::StreamSummary summary;
  bool is_damaged = false;         // A part was read from the duplicate.
  bool is_header_damaged = false;  // `header` is the duplicate's.
};

inline bool has_parity(const SegmentHeader& header) { return header.version >= 4; }
uint64_t get_parity_offset(const SegmentHeader& header);

Status write_segment_header(File& file, uint32_t segment_id, SegmentHeader header);
// Writes an empty segment that continues `prologue.summary` to `file`, and sets `prologue.header`. The result refers to
// the path that the caller renames the file to.
Result<Segment> write_segment_prologue(const Directory& directory, File& file, uint32_t segment_id,
                                       SegmentPrologue& prologue);
// Atomically and durably creates an empty segment that continues `summary`, from the file at `spare_path` if given.
Result<WritableSegment> create_segment(const Directory& directory, uint32_t segment_id,
                                       const pb::StreamSummary& summary, const std::optional<std::string>& spare_path);
Result<SegmentPrologue> read_segment_prologue(const CachedFile& file, uint32_t segment_id);
// Rewrites a damaged prologue from its duplicate, or the reverse. The frames of `segment` must be durable.
Status restore_segment_prologue(const Segment& segment, bool has_successor);
SegmentDescriptor describe_empty_segment(uint32_t segment_id, const SegmentPrologue& prologue);

// Writes `segment.spans` after the last frame, without a sync. load_spans rebuilds an invalid footer.
Status write_segment_footer(const Segment& segment);
// With large records, the footer also has the sorted index entries, so that a trim need not read the frames.
bool has_entry_footer(const SegmentDescriptor& descriptor);
// It does not sync either.
Status write_entry_footer(const Segment& segment, const std::vector<IndexEntry>& entries);
// Returns nullopt if the segment has no valid one.
Result<std::optional<std::vector<IndexEntry>>> read_entry_footer(const Segment& segment, size_t entry_count);
// Returns `descriptor.start` followed by the segment's spans.
Result<std::vector<LogSpan>> load_spans(const Segment& segment);

}  // namespace tidemark::journal
