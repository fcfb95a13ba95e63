#include "journal/log/segment_replay.h"

#include "protocol/stream_summary.h"

namespace tidemark::journal {

Result<ReplayedSegment> replay_segment(const Directory& directory, uint32_t segment_id, StreamPosition last,
                                       DamageLog& damage_log, DamagedFrame damaged_frame) {
  Segment segment = Segment::open(directory, {.id = segment_id});
  ASSIGN_OR_RETURN(auto file, segment.file->open());
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  ASSIGN_OR_RETURN(SegmentPrologue prologue, read_segment_prologue(*segment.file, segment_id));
  segment.descriptor = describe_empty_segment(segment_id, prologue);
  segment.version = prologue.header.version;
  if (prologue.is_header_damaged && segment.descriptor.start.end_offset < attributes.size_bytes) {
    // The durable end is unknown, so only the last valid frame can be part of a torn write.
    RETURN_IF_ERROR(visit_valid_frames(segment, make_extent(segment.descriptor.start.end_offset, attributes.size_bytes),
                                       [&](const Frame& frame) {
                                         prologue.header.durable_end_offset = frame.offset;
                                         return true;
                                       }));
  }

  std::vector<IndexEntry> entries;
  std::vector<Frame> damaged_frames;
  FrameScanner scanner(segment, segment.descriptor.start.end_offset, attributes.size_bytes);
  while (segment.descriptor.total.last_position < last) {
    const bool is_durable = scanner.get_offset() < prologue.header.durable_end_offset;
    const Result<Frame> frame = scanner.read_frame();
    if ((!is_durable || damaged_frame == DamagedFrame::kEndsReplay) && has_error_code(frame, ErrorCode::kCorruption))
      break;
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

Status check_segment_follows(const Segment& segment, const Segment* predecessor) {
  const StreamPosition position = segment.descriptor.start.last_position;
  if (predecessor == nullptr || predecessor->descriptor.total.last_position == position) return {};
  return make_error(ErrorCode::kCorruption, "the batches up to position={} are missing before path={}", position,
                    segment.file->get_path());
}

bool is_last_segment(const WritableSegment& writable, const std::vector<std::string>& file_names) {
  const std::string next_name = format_numbered_name(kSegmentPrefix, writable.segment.descriptor.id + 1);
  return writable.header.has_successor == 0 && !std::ranges::binary_search(file_names, next_name);
}

// The header shrinks before the file does, and the file loses any valid frames after a discarded one. So does the
// parity, which could otherwise restore a discarded frame.
Result<SegmentParity> reset_segment_end(WritableSegment& writable) {
  const SegmentDescriptor& descriptor = writable.segment.descriptor;
  ASSIGN_OR_RETURN(SegmentParity parity, SegmentParity::load(writable.segment, writable.header));
  RETURN_IF_ERROR(parity.store(*writable.file, descriptor.id, writable.header));
  writable.header.has_successor = 0;
  writable.header.durable_end_offset = descriptor.total.end_offset;
  RETURN_IF_ERROR(write_segment_header(*writable.file, descriptor.id, writable.header));
  RETURN_IF_ERROR(writable.file->sync());
  RETURN_IF_ERROR(writable.file->resize(descriptor.total.end_offset));
  RETURN_IF_ERROR(writable.file->sync());
  return parity;
}

}  // namespace tidemark::journal
