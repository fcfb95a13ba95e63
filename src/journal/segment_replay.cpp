#include "journal/segment_replay.h"

#include "protocol/stream_summary.h"

namespace tidemark::journal {

Result<ReplayedSegment> replay_segment(const Directory& directory, uint32_t segment_id, StreamPosition last,
                                       DamageLog& damage_log) {
  Segment segment = Segment::open(directory, {.id = segment_id});
  ASSIGN_OR_RETURN(auto file, segment.file->open());
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  ASSIGN_OR_RETURN(SegmentPrologue prologue, read_segment_prologue(*segment.file, segment_id));
  segment.descriptor = describe_empty_segment(segment_id, prologue);
  segment.version = prologue.header.version;

  std::vector<IndexEntry> entries;
  std::vector<Frame> damaged_frames;
  FrameScanner scanner(segment, segment.descriptor.start.end_offset, attributes.size_bytes);
  while (segment.descriptor.total.last_position < last) {
    const bool is_durable = scanner.get_offset() < prologue.header.durable_end_offset;
    const Result<Frame> frame = scanner.read_frame();
    if (!is_durable && has_error_code(frame, ErrorCode::kCorruption)) break;
    RETURN_IF_ERROR(frame);
    if (frame->batch.get_header().get_position() > last) break;
    if (!frame->batch.verify_stored_bytes()) {
      if (!is_durable) break;
      damaged_frames.push_back(*frame);
    }
    if (const Status status = validate_next_batch(prologue.summary, frame->batch); !status) {
      return make_error(ErrorCode::kCorruption, "path={}: {}", segment.file->get_path(), status.error().message);
    }
    apply_batch(prologue.summary, frame->batch);
    segment.add_frame(*frame, entries);
  }
  segment.add_entries(std::move(entries));
  for (const Frame& frame : damaged_frames) std::ignore = verify_frame_data(frame, segment, damage_log);
  return ReplayedSegment{{std::move(segment), prologue.header, std::move(file)}, std::move(prologue.summary)};
}

}  // namespace tidemark::journal
