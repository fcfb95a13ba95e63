#include "journal/scrubber.h"

#include <utility>

#include "journal/lost_data.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

constexpr uint32_t kScrubPages = 64;
constexpr std::string_view kCursorName = "scrub";
constexpr uint64_t kCursorIntervalBytes = 64 * kMebibyte;

}  // namespace

Result<bool> Scrubber::scrub_next(uint64_t maximum_bytes) {
  if (!std::exchange(has_loaded_cursor_, true)) load_cursor();
  if (unsaved_bytes_ >= kCursorIntervalBytes) save_cursor();
  const std::shared_ptr<const View> view = state_.get_view();
  uint64_t scrubbed_bytes = 0;
  while (phase_ != Phase::kManifest) {
    const auto scrub_unit = phase_ == Phase::kSegments  ? &Scrubber::scrub_segment_span
                            : phase_ == Phase::kRuns    ? &Scrubber::scrub_run_pages
                            : phase_ == Phase::kReplica ? &Scrubber::scrub_replica
                                                        : &Scrubber::scrub_pin;
    ASSIGN_OR_RETURN(const uint64_t unit_bytes, (this->*scrub_unit)(*view));
    scrubbed_bytes += unit_bytes;
    unsaved_bytes_ += unit_bytes;
    if (unit_bytes != 0 && scrubbed_bytes >= maximum_bytes) return false;
  }
  begin_phase(Phase::kSegments);
  unsaved_bytes_ = 0;
  RETURN_IF_ERROR(state_.get_directory().file_system.remove_path(state_.get_directory().get_path(kCursorName)));
  view->damage_log->end_scrub_pass();
  RETURN_IF_ERROR(scrub_manifest(*view));
  return true;
}

void Scrubber::load_cursor() {
  const Directory& directory = state_.get_directory();
  pb::ScrubCursor cursor;
  if (!read_metadata_file(directory.file_system, directory.get_path(kCursorName), cursor)) return;
  phase_ = static_cast<Phase>(std::min<uint32_t>(cursor.phase(), std::to_underlying(Phase::kManifest)));
  object_id_ = cursor.object_id();
  position_ = cursor.position();
  pin_ = from_proto(cursor.pin());
}

void Scrubber::save_cursor() {
  pb::ScrubCursor cursor;
  cursor.set_phase(std::to_underlying(phase_));
  cursor.set_object_id(object_id_);
  cursor.set_position(position_);
  *cursor.mutable_pin() = to_proto(pin_);
  // After a failure, a restart only repeats more of the pass.
  const Directory& directory = state_.get_directory();
  std::ignore = write_metadata_file(directory.file_system, directory.get_path(kCursorName), cursor);
  unsaved_bytes_ = 0;
}

uint64_t Scrubber::begin_phase(Phase phase) {
  phase_ = phase;
  object_id_ = 0;
  position_ = 0;
  pin_ = {};
  end_segment_id_.reset();
  return 0;
}

Result<uint64_t> Scrubber::scrub_segment_span(const View& view) {
  if (!end_segment_id_) end_segment_id_ = view.tail.back()->descriptor.id + 1;
  if (object_id_ < view.get_first_segment_id()) {
    object_id_ = view.get_first_segment_id();
    position_ = 0;
  }
  if (object_id_ >= *end_segment_id_ || object_id_ > view.tail.back()->descriptor.id) return begin_phase(Phase::kRuns);
  const Segment& segment = view.get_segment_by_id(object_id_);
  const uint64_t span_index = position_++;
  if (span_index >= segment.descriptor.span_count) {
    ++object_id_;
    position_ = 0;
    const auto summary = log_writer_.read_start_summary(segment);
    if (has_error_code(summary, ErrorCode::kCorruption)) {
      view.damage_log->record_unrepairable_damage(summary.error().message);
    }
    RETURN_IF_ERROR(summary);
    return segment.descriptor.start.end_offset;
  }
  ASSIGN_OR_RETURN(const std::vector<LogSpan> spans, load_spans_or_record_damage(segment, *view.damage_log));
  // A repair can leave superseded damage between applied_gsn and the floor. Trimming verifies what it needs there.
  if (spans[span_index].last_gsn < view.layout->floor_gsn) return 0;
  const Extent extent = make_extent(spans[span_index].end_offset, spans[span_index + 1].end_offset);
  Status status;
  for (FrameScanner scanner(segment, extent.offset, extent.get_end()); !scanner.has_ended();) {
    ASSIGN_OR_RETURN(const Frame frame, read_frame_or_record_damage(scanner, segment, *view.damage_log));
    if (Status frame_status = verify_frame_data(frame, segment, *view.damage_log); !frame_status) status = frame_status;
    if (has_lost_record(frame.batch)) view.damage_log->record_loss();
  }
  RETURN_IF_ERROR(status);
  return extent.length;
}

Result<uint64_t> Scrubber::scrub_run_pages(const View& view) {
  const IndexRun* run = nullptr;
  for (const IndexRun& candidate : view.layout->runs) {
    const uint64_t id = candidate.descriptor.id;
    if (id >= object_id_ && (run == nullptr || id < run->descriptor.id)) run = &candidate;
  }
  if (run == nullptr) return begin_phase(Phase::kReplica);
  if (run->descriptor.id != object_id_) position_ = 0;
  object_id_ = run->descriptor.id;
  if (position_ >= run->descriptor.page_count) {
    ++object_id_;
    position_ = 0;
    return 0;
  }
  const auto first_page_index = static_cast<uint32_t>(std::exchange(position_, position_ + kScrubPages));
  const auto entries = run->read_entries(first_page_index, kScrubPages);
  if (has_error_code(entries, ErrorCode::kCorruption)) view.damage_log->record_run_damage(run->descriptor.id);
  RETURN_IF_ERROR(entries);
  return std::min(kScrubPages, run->descriptor.page_count - first_page_index) * kIndexPageBytes;
}

Result<uint64_t> Scrubber::scrub_replica(const View& view) {
  // An interrupted trim can leave torn blocks, which are not damage.
  if (view.layout->applying_segment_count != 0) return begin_phase(Phase::kPins);
  ASSIGN_OR_RETURN(const std::optional<uint64_t> bytes, scrub_store_sector(*view.replica));
  return bytes ? *bytes : begin_phase(Phase::kPins);
}

Result<uint64_t> Scrubber::scrub_pin(const View& view) {
  const auto pin = view.layout->pins.lower_bound(pin_);
  if (pin == view.layout->pins.end()) return begin_phase(Phase::kManifest);
  if (pin->first != pin_) begin_phase(Phase::kPins);
  pin_ = pin->first;
  ASSIGN_OR_RETURN(const std::optional<uint64_t> bytes, scrub_store_sector(*pin->second));
  if (bytes) return *bytes;
  begin_phase(Phase::kPins);
  pin_ = {pin->first.term, pin->first.index + 1};
  return 0;
}

Result<std::optional<uint64_t>> Scrubber::scrub_store_sector(BlockStore& store) {
  const std::optional<ChunkDescriptor> chunk = store.find_next_chunk(static_cast<VolumeId>(object_id_), position_);
  if (!chunk) {
    RETURN_IF_ERROR(store.scrub_directory());
    return std::nullopt;
  }
  if (chunk->volume_id != object_id_ || chunk->offset > position_) position_ = chunk->offset;
  object_id_ = chunk->volume_id;
  const bool has_storage = chunk->chunk_number != ChunkDescriptor::kZeroChunk;
  const Extent range{position_, has_storage ? kSectorCoverageBytes : chunk->offset + kChunkBytes - position_};
  position_ = range.get_end();
  ASSIGN_OR_RETURN(const ExtentListing data, store.list_extents(chunk->volume_id, range, BlockFilter::kData));
  uint64_t bytes = sizeof(TableSector);
  if (data.extents.empty()) return bytes;
  const Buffer buffer = Buffer::allocate(range.length);
  Status status = store.read(chunk->volume_id, data.extents, range.offset, buffer.get_span());
  if (has_error_code(status, kLostDataError)) {
    const auto verify = [&](Extent part) {
      return store.read(chunk->volume_id, part.offset, buffer.get_span().first(part.length));
    };
    const auto ignore = [](Extent) { return Status(); };
    status = copy_readable_blocks(state_.get_damage_log(), range, verify, ignore, ignore);
  }
  RETURN_IF_ERROR(status);
  for (const Extent extent : data.extents) bytes += extent.length;
  return bytes;
}

Status Scrubber::scrub_manifest(const View& view) {
  const Directory& directory = state_.get_directory();
  pb::JournalManifest manifest;
  const Status status = read_metadata_file(directory.file_system, directory.get_path(kManifestName), manifest);
  return has_error_code(status, ErrorCode::kCorruption) ? state_.commit_layout(*view.layout) : status;
}

}  // namespace tidemark::journal
