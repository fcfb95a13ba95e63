#include "journal/integrity/scrubber.h"

#include <utility>

#include "journal/image_reader.h"
#include "journal/index/version_selector.h"
#include "journal/index/version_window.h"
#include "journal/integrity/lost_data.h"
#include "journal/log/record_reader.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

constexpr uint32_t kScrubPages = 64;
constexpr WindowLimits kScrubberWindowLimits{.entry_count = 1024, .stored_bytes = kMebibyte};
constexpr std::string_view kCursorName = "scrub";
constexpr uint64_t kCursorIntervalBytes = 64 * kMebibyte;

// Returns the run with the lowest id from `first_id` on and its layer, or null pointers.
std::pair<const Layer*, const IndexRun*> find_next_layer_run(const LayerList& layers, uint64_t first_id) {
  std::pair<const Layer*, const IndexRun*> next;
  for (const auto& layer : layers) {
    const auto consider_run = [&](const IndexRun& run) {
      const uint64_t id = run.descriptor.id;
      if (id >= first_id && (next.second == nullptr || id < next.second->descriptor.id)) next = {layer.get(), &run};
    };
    consider_run(layer->run);
    std::ranges::for_each(layer->partitions, consider_run, &IndexPartition::run);
  }
  return next;
}

}  // namespace

Result<bool> Scrubber::scrub_next(uint64_t maximum_bytes) {
  if (!std::exchange(has_loaded_cursor_, true)) load_cursor();
  if (unsaved_bytes_ >= kCursorIntervalBytes) save_cursor();
  const std::shared_ptr<const View> view = state_.get_view();
  uint64_t scrubbed_bytes = 0;
  while (phase_ != Phase::kManifest) {
    constexpr std::array kUnitScrubbers{&Scrubber::scrub_segment_span, &Scrubber::scrub_run_pages,
                                        &Scrubber::scrub_layer_window, &Scrubber::scrub_layer_pages};
    const auto scrub_unit = kUnitScrubbers.at(std::to_underlying(phase_));
    ASSIGN_OR_RETURN(const uint64_t unit_bytes, (this->*scrub_unit)(*view));
    scrubbed_bytes += unit_bytes;
    unsaved_bytes_ += unit_bytes;
    if (unit_bytes != 0 && scrubbed_bytes >= maximum_bytes) return false;
  }
  begin_phase(Phase::kSegments);
  unsaved_bytes_ = 0;
  RETURN_IF_ERROR(state_.get_directory().file_system.remove_path(state_.get_directory().get_path(kCursorName)));
  view->damage_log->end_scrub_pass();
  RETURN_IF_ERROR(state_.scrub_manifest(/*includes_pages=*/true));
  return true;
}

void Scrubber::load_cursor() {
  const Directory& directory = state_.get_directory();
  pb::ScrubCursor cursor;
  if (!read_metadata_file(directory.file_system, directory.get_path(kCursorName), cursor)) return;
  phase_ = static_cast<Phase>(std::min<uint32_t>(cursor.phase(), std::to_underlying(Phase::kManifest)));
  object_id_ = cursor.object_id();
  position_ = cursor.position();
}

void Scrubber::save_cursor() {
  pb::ScrubCursor cursor;
  cursor.set_phase(std::to_underlying(phase_));
  cursor.set_object_id(object_id_);
  cursor.set_position(position_);
  // After a failure, a restart only repeats more of the pass.
  const Directory& directory = state_.get_directory();
  std::ignore = write_metadata_file(directory.file_system, directory.get_path(kCursorName), cursor);
  unsaved_bytes_ = 0;
}

uint64_t Scrubber::begin_phase(Phase phase) {
  phase_ = phase;
  object_id_ = 0;
  position_ = 0;
  end_object_id_.reset();
  return 0;
}

Result<uint64_t> Scrubber::scrub_segment_span(const View& view) {
  if (!end_object_id_) end_object_id_ = view.tail.back()->descriptor.id + 1;
  if (object_id_ >= *end_object_id_ || object_id_ > view.tail.back()->descriptor.id) return begin_phase(Phase::kRuns);
  const Segment& segment = view.get_segment(view.find_segment_index(object_id_));
  if (std::exchange(object_id_, segment.descriptor.id) != segment.descriptor.id) position_ = 0;
  const uint64_t span_index = position_++;
  if (span_index >= segment.descriptor.span_count) {
    ++object_id_;
    position_ = 0;
    const Status status = log_writer_.restore_prologue(segment);
    if (has_error_code(status, ErrorCode::kCorruption)) {
      view.damage_log->record_unrepairable_damage(status.error().message);
    }
    RETURN_IF_ERROR(status);
    return segment.descriptor.start.end_offset;
  }
  ASSIGN_OR_RETURN(const std::vector<LogSpan> spans, load_spans_or_record_damage(segment, *view.damage_log));
  // A repair can leave superseded damage below the floor. What is needed from there is verified as part of a layer.
  if (spans[span_index].last_gsn < view.layout->floor_gsn) return 0;
  const Extent extent = make_extent(spans[span_index].end_offset, spans[span_index + 1].end_offset);
  Status status;
  for (FrameScanner scanner(segment, extent.offset, extent.get_end()); !scanner.has_ended();) {
    ASSIGN_OR_RETURN(const Frame frame, read_frame_or_record_damage(scanner, segment, *view.damage_log));
    const Status frame_status = verify_frame_data(frame, segment, *view.damage_log);
    const bool is_lost = has_error_code(frame_status, ErrorCode::kLostData);
    if (!frame_status && !is_lost) status = frame_status;
    if (is_lost || has_lost_record(frame.batch)) view.damage_log->record_loss();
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
  if (run == nullptr) return begin_phase(Phase::kLayerRecords);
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

// It follows the key order of all layers, because a position in one layer would be lost with each merge.
Result<uint64_t> Scrubber::scrub_layer_window(const View& view) {
  VolumePosition position{static_cast<VolumeId>(object_id_), position_};
  if (!position.seek_volume(view.layout->volume_ids)) return begin_phase(Phase::kLayerPages);
  object_id_ = position.volume_id;
  position_ = kWholeVolume.get_end();  // Where a damaged index leaves the cursor.
  ASSIGN_OR_RETURN(const VersionWindow window,
                   read_version_window(view.layout->layers, view.layout->revert_effects.abandoned_intervals, position,
                                       {}, kMaximumGsn, kScrubberWindowLimits, *view.damage_log));
  position_ = window.range.get_end();

  uint64_t bytes = 0;
  std::vector<IndexEntry> entries;
  VersionSelector selector(view.layout->pins);
  for (const Version& version : selector.select_versions(window.entries, window.range, /*drops_leading_zeros=*/false)) {
    const IndexEntry& entry = version.entry;
    const Piece piece = ImageReader(view, position.volume_id).make_piece(entry, entry.key.get_extent());
    if (piece.entry.is_lost()) view.damage_log->record_loss();
    if (piece.entry.has_data() && piece.repaired_data == nullptr) entries.push_back(entry);
    bytes += sizeof(entry) + entry.stored_length;
  }
  const Result<std::vector<Buffer>> result = read_stored_bytes(view, entries);
  if (has_error_code(result, ErrorCode::kCorruption) || has_error_code(result, ErrorCode::kLostData)) {
    // A read stops at the first damaged record.
    for (const IndexEntry& entry : entries) std::ignore = read_stored_bytes(view, {&entry, 1});
  }
  RETURN_IF_ERROR(result);
  return bytes;
}

Result<uint64_t> Scrubber::scrub_layer_pages(const View& view) {
  const LayerList& layers = view.layout->layers;
  if (!end_object_id_) {
    end_object_id_ = 0;
    for (const auto& layer : layers) end_object_id_ = std::max(*end_object_id_, layer->run.descriptor.id + 1);
  }
  const auto [layer, next_run] = find_next_layer_run(layers, object_id_);
  if (layer == nullptr || next_run->descriptor.id >= *end_object_id_) return begin_phase(Phase::kManifest);
  const IndexRun& run = *next_run;
  if (std::exchange(object_id_, run.descriptor.id) != run.descriptor.id) position_ = 0;
  if (position_ >= run.descriptor.page_count) {
    ++object_id_;
    position_ = 0;
    if (run.file != layer->run.file) return 0;
    RETURN_IF_ERROR(layer->scrub_metadata());
    return layer->metadata_bytes;
  }
  const auto page_index = static_cast<uint32_t>(std::exchange(position_, position_ + kPagesPerParityPage));
  const Status status = run.scrub_parity_page(page_index);
  if (has_error_code(status, ErrorCode::kCorruption))
    view.damage_log->record_unrepairable_damage(status.error().message);
  RETURN_IF_ERROR(status);
  return std::min(kPagesPerParityPage, run.descriptor.page_count - page_index) * kIndexPageBytes;
}

}  // namespace tidemark::journal
