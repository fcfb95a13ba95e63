#include "journal/trimmer.h"

#include "base/units.h"
#include "journal/block_copier.h"
#include "journal/pin_releaser.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumTrimBytes = 256 * kMebibyte;
constexpr uint64_t kMaximumTrimRecords = 512 * 1024;

size_t count_due_segments(const Layout& layout, Gsn trim_point, std::optional<StreamPosition> held_position) {
  size_t count = 0;
  uint64_t bytes = 0;
  uint64_t record_count = 0;
  while (!trim_point.is_zero() && count < layout.segments.size() && bytes < kMaximumTrimBytes &&
         record_count < kMaximumTrimRecords) {
    const LogSpan& total = layout.segments[count]->descriptor.total;
    if (total.last_gsn > trim_point || (held_position && total.last_position > *held_position)) break;
    bytes += total.end_offset;
    record_count += total.record_count;
    ++count;
  }
  return count;
}

// A pin receives what changes up to the next pin. Older pins are durable first, since they read through newer ones.
// For the same reason, a reader that found a block absent from one pin must end before the next pin receives it.
Status preserve_pins(JournalState& state, const View& trim_view, const Layout& layout, Gsn last_gsn) {
  for (auto entry = layout.pins.begin(); entry != layout.pins.end() && entry->first < last_gsn; ++entry) {
    const auto& [pin, store] = *entry;
    const Gsn end_gsn = std::next(entry) == layout.pins.end() ? last_gsn : std::min(std::next(entry)->first, last_gsn);
    if (end_gsn <= layout.applied_gsn) continue;
    for (const VolumeId volume_id : layout.volume_ids) {
      RETURN_IF_ERROR(preserve_pin(trim_view, volume_id, pin, *store, end_gsn));
    }
    RETURN_IF_ERROR(store->flush());
    if (end_gsn < last_gsn) state.wait_for_readers();
  }
  return {};
}

}  // namespace

// The on-disk runs can span far more than the trimmed segments, so a trim indexes those again in memory. The scan also
// brings them into the page cache sequentially.
Result<View> Trimmer::make_trim_view(size_t segment_count) const {
  View view = *state_.get_view();
  Result<SegmentList> segments =
      rescan_segments(std::span(view.layout->segments).first(segment_count), state_.get_damage_log());
  // With a damaged batch header, the on-disk index still locates every record.
  if (has_error_code(segments, ErrorCode::kCorruption)) return view;
  RETURN_IF_ERROR(segments);
  auto layout = std::make_shared<Layout>(*view.layout);
  layout->segments.clear();
  layout->runs.clear();
  layout->reverts.clear();
  view.layout = std::move(layout);
  view.tail = *std::move(segments);
  return view;
}

void Trimmer::set_held_position(std::optional<StreamPosition> position) {
  const std::scoped_lock lock(hold_mutex_);
  held_position_ = position;
}

std::optional<StreamPosition> Trimmer::get_held_position() {
  const std::scoped_lock lock(hold_mutex_);
  return held_position_;
}

Result<bool> Trimmer::trim(Gsn trim_point, const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  if (view->layout->applying_segment_count != 0) {
    RETURN_IF_ERROR(finish_interrupted_trim());
    return true;
  }
  Layout layout = *view->layout;
  layout.applying_segment_count = count_due_segments(layout, trim_point, get_held_position());
  if (layout.applying_segment_count == 0) return false;
  const Gsn last_gsn = layout.segments[layout.applying_segment_count - 1]->descriptor.total.last_gsn;
  ASSIGN_OR_RETURN(const View trim_view, make_trim_view(layout.applying_segment_count));

  for (const Gsn pin : add_revert_targets(*view, pins)) {
    if (pin < layout.floor_gsn || pin >= last_gsn || layout.pins.contains(pin)) continue;
    TIDEMARK_PROBE("journal_trim_passed_pin");
    ASSIGN_OR_RETURN(layout.pins[pin], state_.create_pin_store(pin));
  }
  RETURN_IF_ERROR(preserve_pins(state_, trim_view, layout, last_gsn));
  layout.floor_gsn = std::max(layout.floor_gsn, last_gsn);
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();
  RETURN_IF_ERROR(apply_and_release(trim_view));
  return true;
}

Status Trimmer::finish_interrupted_trim() {
  const size_t segment_count = state_.get_view()->layout->applying_segment_count;
  if (segment_count == 0) return {};
  TIDEMARK_PROBE("journal_trim_replayed");
  ASSIGN_OR_RETURN(const View trim_view, make_trim_view(segment_count));
  return apply_and_release(trim_view);
}

Status Trimmer::apply_and_release(const View& trim_view) {
  const std::shared_ptr<const Layout> previous = state_.get_view()->layout;
  Layout layout = *previous;
  const auto trimmed_end = layout.segments.begin() + static_cast<ptrdiff_t>(layout.applying_segment_count);
  const SegmentList trimmed(layout.segments.begin(), trimmed_end);
  const Gsn last_gsn = trimmed.back()->descriptor.total.last_gsn;

  // The images that a revert refers to are now read through their pins.
  View view = trim_view;
  auto view_layout = std::make_shared<Layout>(*view.layout);
  view_layout->pins = layout.pins;
  view.layout = std::move(view_layout);
  StagedWriter staged_writer(state_.get_directory(), layout, *view.replica);
  for (const VolumeId volume_id : layout.volume_ids) {
    RETURN_IF_ERROR(apply_to_replica(view, volume_id, last_gsn, staged_writer));
  }
  RETURN_IF_ERROR(staged_writer.flush());

  layout.applied_gsn = last_gsn;
  layout.applying_segment_count = 0;
  layout.segments.erase(layout.segments.begin(), trimmed_end);
  const auto is_applied = [&](const auto& item) { return item.gsn <= last_gsn; };
  std::erase_if(layout.reverts, is_applied);
  std::erase_if(layout.inherited_reverts, is_applied);
  std::erase_if(layout.patches, is_applied);
  std::erase_if(layout.runs, [&](const IndexRun& run) { return run.descriptor.last_gsn <= last_gsn; });
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  RETURN_IF_ERROR(indexer_.remove_replaced_runs(*previous));
  state_.get_damage_log().remove_segment_damage(0, trimmed.back()->descriptor.id + 1);
  return segment_pool_.release_segments(*state_.get_view(), trimmed);
}

}  // namespace tidemark::journal
