// Replaces the invalid frames of a segment with a peer's batches. The peer may be outdated, unopened or damaged itself,
// so the segment's own bytes must confirm the batches. See journal/frame-repair.md.
#pragma once

#include <span>

#include "journal/view.h"

namespace tidemark::journal {

struct SpanRange {
  LogSpan start;  // The span before the first.
  uint64_t end_offset = 0;
};

// Returns the spans of `segment` that have batches in (after, last].
Result<SpanRange> find_spans(const Segment& segment, StreamPosition after, StreamPosition last);

// Whether a log can have the batch at `next` directly after the one at `previous`.
bool can_follow(StreamPosition previous, StreamPosition next);

// Returns the intact batches in (after, last], skipping any others. It stops once they exceed `maximum_bytes`.
Result<std::vector<Batch>> read_intact_batches(const View& view, StreamPosition after, StreamPosition last,
                                               uint64_t maximum_bytes);

// Writes `bytes` to the file of `segment`. A disk remaps an unreadable sector only if a write covers all of it, so the
// rest of that sector gets the masked bytes, which fail their checksums until their own repair. The write is not
// extended beyond the segment's end, where an append may be writing.
Status write_whole_sectors(const Segment& segment, File& file, uint64_t offset, ByteSpan bytes);

// `prefix` describes a segment up to a damaged frame. Returns the frames of the `batches` that follow it, as far as the
// stored bytes before `end` confirm them, and at most up to the next valid frame. It may be empty.
Result<Buffer> encode_confirmed_frames(Segment prefix, const LogSpan& end, std::span<const Batch> batches);

}  // namespace tidemark::journal
