#include "journal/frames/frame_repair.h"

#include "base/units.h"
#include "journal/integrity/lost_data.h"
#include "journal/log/reencoder.h"

namespace tidemark::journal {
namespace {

// Whether the file has the frame checksum or the batch checksum of `frame` at its offset.
Result<bool> has_stored_checksum(const Segment& segment, const Frame& frame) {
  struct {
    FrameHeader frame;
    BatchHeader batch;
  } stored;
  RETURN_IF_ERROR(segment.file->read(frame.offset, get_mutable_object_bytes(stored)));
  return stored.frame.checksum == compute_frame_checksum(segment.descriptor.id, frame) ||
         stored.batch.checksum == frame.batch.get_header().checksum;
}

// Whether the file has a valid frame at the end of `prefix` that continues its epoch. Two logs that both have a batch
// of one epoch, apart from the one that opens it, are equal up to that batch; see find_common_position.
Result<bool> is_continued_by_stored_frame(const Segment& prefix, uint64_t end_offset) {
  const LogSpan& total = prefix.descriptor.total;
  FrameScanner scanner(prefix, total.end_offset, end_offset, FrameScanner::Content::kHeaders);
  scanner.set_previous_header(prefix.last_header);
  const Result<Frame> frame = scanner.read_frame();
  if (has_error_code(frame, ErrorCode::kCorruption)) return false;
  RETURN_IF_ERROR(frame);
  return frame->batch.get_header().get_position() ==
         StreamPosition{total.last_position.epoch, total.last_position.sequence + 1};
}

}  // namespace

Result<SpanRange> find_spans(const Segment& segment, StreamPosition after, StreamPosition last) {
  ASSIGN_OR_RETURN(const std::vector<LogSpan> spans, load_spans(segment));
  const auto first = std::ranges::upper_bound(spans.begin() + 1, spans.end(), after, {}, &LogSpan::last_position);
  const auto end = std::ranges::lower_bound(first - 1, spans.end() - 1, last, {}, &LogSpan::last_position);
  return SpanRange{*std::prev(first), end->end_offset};
}

bool can_follow(StreamPosition previous, StreamPosition next) {
  return next.sequence == 0 ? next.epoch > previous.epoch
                            : next == StreamPosition{previous.epoch, previous.sequence + 1};
}

Result<std::vector<Batch>> read_intact_batches(const View& view, StreamPosition after, StreamPosition last,
                                               uint64_t maximum_bytes) {
  std::vector<Batch> batches;
  uint64_t total_bytes = 0;
  const auto add_batch = [&](const Frame& frame) -> Result<bool> {
    const StreamPosition position = frame.batch.get_header().get_position();
    if (position > last) return false;
    if (position <= after || !frame.batch.verify_stored_bytes() || has_lost_record(frame.batch)) return true;
    Result<Batch> batch = expand_deltas(view, frame.batch);
    if (has_error_code(batch, ErrorCode::kIoError)) return std::unexpected(batch.error());
    if (batch) total_bytes += batches.emplace_back(*std::move(batch)).get_bytes().size();
    return total_bytes < maximum_bytes;
  };
  for (size_t index = view.find_segment([&](const LogSpan& total) { return total.last_position > after; });
       index < view.get_segment_count() && total_bytes < maximum_bytes; ++index) {
    const Segment& segment = view.get_segment(index);
    if (segment.descriptor.start.last_position >= last) break;
    ASSIGN_OR_RETURN(const SpanRange spans, find_spans(segment, after, last));
    RETURN_IF_ERROR(visit_valid_frames(segment, make_extent(spans.start.end_offset, spans.end_offset), add_batch));
  }
  return batches;
}

Status write_whole_sectors(const Segment& segment, File& file, uint64_t offset, ByteSpan bytes) {
  constexpr uint64_t kSectorBytes = kDirectIoAlignmentBytes;
  const uint64_t start_offset = offset < kSectorBytes ? offset : round_down(offset, kSectorBytes);
  uint64_t end_offset = round_up(offset + bytes.size(), kSectorBytes);
  if (end_offset > segment.descriptor.total.end_offset) end_offset = offset + bytes.size();
  const Buffer sectors = Buffer::allocate(end_offset - start_offset);
  if (!segment.file->read(start_offset, sectors.get_span())) return file.write(offset, bytes);
  std::ranges::copy(bytes, sectors.get_span().subspan(offset - start_offset).begin());
  return file.write(start_offset, sectors.get_span());
}

Result<Buffer> encode_confirmed_frames(Segment prefix, const LogSpan& end, std::span<const Batch> batches) {
  const LogSpan& total = prefix.descriptor.total;
  BufferChain frame_bytes;
  size_t confirmed_buffer_count = 0;
  std::vector<IndexEntry> entries;
  for (const Batch& batch : batches) {
    const StreamPosition position = batch.get_header().get_position();
    if (position <= total.last_position) continue;
    if (!can_follow(total.last_position, position)) break;
    const Frame frame{total.end_offset, batch};
    prefix.reverts.clear();
    prefix.add_batch(batch, frame_bytes, entries);
    if (total.end_offset > end.end_offset) break;
    ASSIGN_OR_RETURN(const bool is_continued, is_continued_by_stored_frame(prefix, end.end_offset));
    ASSIGN_OR_RETURN(const bool has_checksum, has_stored_checksum(prefix, frame));
    // A restored site can repeat the position of a revert with another target.
    const bool reaches_end = total.end_offset == end.end_offset && position == end.last_position &&
                             position.sequence != 0 && prefix.reverts.empty();
    if (is_continued || has_checksum || reaches_end) confirmed_buffer_count = frame_bytes.size();
    if (is_continued) break;
  }
  frame_bytes.resize(confirmed_buffer_count);
  return concatenate_buffers(frame_bytes);
}

}  // namespace tidemark::journal
