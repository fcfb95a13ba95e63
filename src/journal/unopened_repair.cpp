#include "journal/unopened_repair.h"

#include "base/units.h"
#include "journal/image_reader.h"
#include "journal/repair.h"
#include "journal/segment_replay.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kCacheBytes = kMebibyte;

// Adds the valid batch frames between the end of `segment` and `end_offset`.
Status add_frames_after_damage(Segment& segment, uint64_t end_offset) {
  const uint64_t start_offset = segment.descriptor.total.end_offset;
  if (start_offset >= end_offset) return {};
  const Buffer bytes = Buffer::allocate(end_offset - start_offset);
  RETURN_IF_ERROR(segment.file->read(start_offset, bytes.get_span()));
  std::vector<IndexEntry> entries;
  for (uint64_t offset = start_offset; offset + sizeof(FrameHeader) + sizeof(BatchHeader) <= end_offset;
       offset = std::max(offset + 1, segment.descriptor.total.end_offset)) {
    FrameHeader frame_header;
    BatchHeader batch_header;
    std::memcpy(&frame_header, bytes.data() + (offset - start_offset), sizeof(frame_header));
    std::memcpy(&batch_header, bytes.data() + (offset - start_offset) + sizeof(frame_header), sizeof(batch_header));
    if (frame_header.batch_bytes != batch_header.total_bytes || frame_header.batch_bytes < sizeof(batch_header) ||
        frame_header.checksum !=
            compute_located_checksum(segment.descriptor.id, offset, get_object_bytes(batch_header.checksum))) {
      continue;
    }
    if (const Result<Frame> frame = FrameScanner(segment, offset, end_offset).read_frame())
      segment.add_frame(*frame, entries);
  }
  segment.add_entries(std::move(entries));
  return {};
}

Result<View> load_valid_frames(const Directory& directory) {
  JournalState state(directory);
  RETURN_IF_ERROR(state.load());
  View view = *state.get_view();
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  for (uint32_t segment_id = view.layout->first_tail_segment_id;; ++segment_id) {
    ASSIGN_OR_RETURN(ReplayedSegment replayed,
                     replay_segment(directory, segment_id, kLastPosition, *view.damage_log, DamagedFrame::kEndsReplay));
    WritableSegment& writable = replayed.writable;
    RETURN_IF_ERROR(add_frames_after_damage(writable.segment, writable.header.durable_end_offset));
    view.tail.push_back(std::make_shared<Segment>(writable.segment));
    if (is_last_segment(writable, names)) return view;
  }
}

}  // namespace

Result<Buffer> read_unopened_repair_data(FileSystem& file_system, const std::string& path,
                                         const std::string& encoded_request) {
  const auto cache = std::make_shared<JournalCache>(kCacheBytes);
  cache->set_masks_unreadable_sectors(path, true);
  ASSIGN_OR_RETURN(const View view, load_valid_frames({file_system, cache, path}));
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  const IndexKey key{request.volume_id(), static_cast<uint32_t>(request.extent().length()), request.extent().offset(),
                     from_proto(request.record_gsn())};
  // For a skipped record, the reply would have older data, and the receiver would accept the record's loss.
  if (request.has_extent() && key.gsn > view.layout->applied_gsn)
    RETURN_IF_ERROR(ImageReader(view, key.volume_id).find_entry(key));
  return read_repair_data(view, encoded_request, /*is_current=*/false);
}

}  // namespace tidemark::journal
