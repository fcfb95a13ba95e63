#include "journal/layers/trimmer.h"

#include "base/units.h"
#include "journal/layers/compaction_policy.h"
#include "journal/layers/log_converter.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumTrimBytes = 256 * kMebibyte;
constexpr uint64_t kMaximumMarginBytes = kGibibyte;
constexpr uint64_t kMaximumTrimRecords = 512 * 1024;

size_t count_due_segments(const View& view, Gsn trim_point, std::optional<StreamPosition> held_position,
                          uint64_t spare_bytes) {
  size_t count = 0;
  uint64_t bytes = 0;
  uint64_t record_count = 0;
  while (!trim_point.is_zero() && count + 1 < view.get_segment_count() &&
         bytes <= std::min(kMaximumTrimBytes, spare_bytes) && record_count < kMaximumTrimRecords) {
    const LogSpan& total = view.get_segment(count).descriptor.total;
    if (total.last_gsn > trim_point || (held_position && total.last_position > *held_position)) break;
    bytes += total.end_offset;
    record_count += total.record_count;
    ++count;
  }
  return count;
}

std::set<Gsn> add_revert_targets(const View& view, std::set<Gsn> pins) {
  for (const Revert& revert : view.list_reverts()) pins.insert(revert.target);
  for (const Revert& revert : view.layout->inherited_reverts) pins.insert(revert.target);
  return pins;
}

// Returns the first `segment_count` segments with their entries and reverts in memory.
Result<SegmentList> load_segments(const View& view, size_t segment_count) {
  const size_t indexed_count = std::min(segment_count, view.layout->segments.size());
  SegmentList segments;
  for (const auto& indexed : view.layout->segments.list_segments(0, indexed_count)) {
    Segment segment = *indexed;
    const SegmentDescriptor& descriptor = segment.descriptor;
    std::ranges::copy_if(view.layout->reverts, std::back_inserter(segment.reverts), [&](const Revert& revert) {
      return revert.gsn > descriptor.start.last_gsn && revert.gsn <= descriptor.total.last_gsn;
    });
    ASSIGN_OR_RETURN(auto entries, read_entry_footer(segment, descriptor.total.record_count - segment.reverts.size()));
    if (entries) {
      segment.add_entries(*std::move(entries));
      segments.push_back(std::make_shared<Segment>(std::move(segment)));
    } else {
      ASSIGN_OR_RETURN(const SegmentList rescanned, rescan_segments({&indexed, 1}, *view.damage_log));
      segments.push_back(rescanned.front());
    }
  }
  std::ranges::copy(std::span(view.tail).first(segment_count - indexed_count), std::back_inserter(segments));
  return segments;
}

}  // namespace

std::set<Gsn> list_revert_targets(const View& view) {
  std::set<Gsn> targets = add_revert_targets(view, {});
  for (const Revert& revert : view.layout->revert_effects.active_reverts) targets.insert(revert.target);
  if (!view.layout->suffix) return targets;
  // A pin of its base can make any of them active.
  for (const Revert& revert : view.layout->trimmed_reverts) targets.insert(revert.target);
  return targets;
}

std::set<Gsn> list_pins_below(const View& view, const std::set<Gsn>& pins, Gsn floor_gsn) {
  std::set<Gsn> needed_pins = view.layout->pins;
  for (const Gsn pin : add_revert_targets(view, pins)) {
    if (pin >= view.layout->floor_gsn && pin < floor_gsn) needed_pins.insert(pin);
  }
  return needed_pins;
}

void Trimmer::set_held_position(std::optional<StreamPosition> position) {
  const std::scoped_lock lock(hold_mutex_);
  held_position_ = position;
}

std::optional<StreamPosition> Trimmer::get_held_position() {
  const std::scoped_lock lock(hold_mutex_);
  return held_position_;
}

void Trimmer::release_pins(const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  const Layout& previous = *view->layout;
  std::set<Gsn> needed_pins;
  std::ranges::set_intersection(previous.pins, add_revert_targets(*view, pins),
                                std::inserter(needed_pins, needed_pins.end()));
  const std::vector<Revert> active_reverts =
      compute_revert_effects(previous.trimmed_reverts, needed_pins).active_reverts;
  // The stores of 0.3.0 have no versions to abandon, so their conversion needs the image at each target.
  for (const Revert& revert : previous.legacy ? previous.trimmed_reverts : active_reverts) {
    if (previous.pins.contains(revert.target)) needed_pins.insert(revert.target);
  }
  if (needed_pins.size() == previous.pins.size()) return;
  TIDEMARK_PROBE("journal_pin_released");
  Layout layout = previous;
  layout.pins = std::move(needed_pins);
  layout.needs_full_merge |= active_reverts.size() < previous.revert_effects.active_reverts.size();
  state_.stage_layout(std::move(layout));
}

// The on-disk runs can span far more than the trimmed segments, so a trim loads the entries of those into memory.
Result<View> Trimmer::make_trim_view(size_t segment_count, Gsn last_gsn) const {
  View view = *state_.get_view();
  if (view.get_segment(segment_count).descriptor.start.last_gsn < last_gsn) return view;
  Result<SegmentList> segments = load_segments(view, segment_count);
  // With a damaged batch header, the on-disk index still locates every record.
  if (has_error_code(segments, ErrorCode::kCorruption)) return view;
  RETURN_IF_ERROR(segments);

  auto layout = std::make_shared<Layout>(*view.layout);
  layout->segments = {};
  layout->runs.clear();
  layout->reverts.clear();
  view.layout = std::move(layout);
  view.tail = *std::move(segments);
  return view;
}

Result<bool> Trimmer::trim(Gsn trim_point, const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  const Layout& layout = *view->layout;
  const size_t segment_count = count_due_segments(*view, trim_point, get_held_position(), state_.get_spare_bytes());
  // A repair raises the floor into the log, and a rebuilt copy can have a floor that its log has not reached.
  const bool is_floor_due = layout.applied_gsn < layout.floor_gsn && layout.floor_gsn <= view->get_highest_gsn();
  if (!is_floor_due && (segment_count == 0 || layout.applied_gsn < layout.floor_gsn)) {
    awaited_bytes_ = 0;
    return false;
  }
  ASSIGN_OR_RETURN(const bool has_trimmed, trim_segments(segment_count, pins));
  return has_trimmed || segment_count <= 1 ? has_trimmed : trim_segments(1, pins);
}

Result<bool> Trimmer::trim_segments(size_t segment_count, const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  Layout layout = *view->layout;
  const Gsn last_gsn = std::max(layout.floor_gsn, view->get_segment(segment_count).descriptor.start.last_gsn);
  layout.pins = list_pins_below(*view, pins, last_gsn);
  if (layout.pins != view->layout->pins) TIDEMARK_PROBE("journal_trim_passed_pin");

  ASSIGN_OR_RETURN(const View trim_view, make_trim_view(segment_count, last_gsn));
  LogConverter converter(trim_view, layout.pins, last_gsn);
  const uint64_t available_bytes = state_.get_available_bytes();
  ASSIGN_OR_RETURN(const uint64_t layer_bytes,
                   converter.plan_layer(segment_count, get_write_budget_bytes(available_bytes)));
  // Unlike other maintenance, a trim has no smaller alternative, so it leaves only a margin.
  const auto add_margin = [](uint64_t bytes) { return bytes + std::min(bytes, kMaximumMarginBytes); };
  const uint64_t sufficient_bytes = add_margin(layer_bytes + converter.get_expanded_bytes());
  // Only an attempt shows how well the expanded records compress.
  const uint64_t required_bytes =
      segment_count > 1 ? sufficient_bytes : std::clamp(retry_bytes_, add_margin(layer_bytes), sufficient_bytes);
  awaited_bytes_ = required_bytes > available_bytes ? required_bytes : 0;
  if (awaited_bytes_ != 0) return false;
  const bool may_not_fit = sufficient_bytes > available_bytes;
  const auto written = converter.write_layer(state_.get_directory(), state_.get_file_ids(),
                                             may_not_fit ? (available_bytes - layer_bytes) / 4 * 3 : UINT64_MAX);
  if (may_not_fit && has_error_code(written, ErrorCode::kNoSpace)) {
    awaited_bytes_ = retry_bytes_ = available_bytes + available_bytes / 4 + 1;
    return false;
  }
  ASSIGN_OR_RETURN(const auto layer, written);
  retry_bytes_ = 0;

  surviving_fraction_ = converter.get_surviving_fraction();
  if (layer) layout.layers.push_back(layer);
  layout.needs_full_merge |= converter.get_trimmed_reverts().size() != layout.trimmed_reverts.size();
  layout.trimmed_reverts = converter.get_trimmed_reverts();
  std::erase_if(layout.repairs, [&](const auto& repair) { return repair.first.gsn > layout.applied_gsn; });
  layout.applied_gsn = layout.floor_gsn = last_gsn;
  layout.volume_ids = trim_view.list_volume_ids();
  if (segment_count > layout.segments.size()) TIDEMARK_PROBE("journal_unindexed_segment_trimmed");
  layout.segments.remove_prefix(std::min(segment_count, layout.segments.size()));
  layout.first_tail_segment_id = std::max(layout.first_tail_segment_id, view->get_segment(segment_count).descriptor.id);
  const auto is_applied = [&](const Revert& revert) { return revert.gsn <= last_gsn; };
  std::erase_if(layout.reverts, is_applied);
  std::erase_if(layout.inherited_reverts, is_applied);
  std::erase_if(layout.runs, [&](const IndexRun& run) { return run.descriptor.last_gsn <= last_gsn; });
  if (layout.segments.empty()) layout.largest_reencoded_bytes = 0;
  if (layout.legacy) layout.legacy->patches.clear();
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  RETURN_IF_ERROR(release_segments(*view, segment_count, layer.get()));
  return true;
}

Status Trimmer::release_segments(const View& previous, size_t segment_count, const Layer* layer) {
  state_.wait_for_readers();
  indexer_.record_replaced_runs(*previous.layout);
  RETURN_IF_ERROR(indexer_.remove_replaced_runs());
  state_.get_damage_log().remove_segment_damage(0, state_.get_view()->get_first_segment_id(),
                                                DamageLog::LayerDamage::kKept);
  for (size_t index = 0; index < segment_count; ++index) {
    const Segment& segment = previous.get_segment(index);
    segment_pool_.add_trimmed_bytes(segment.get_log_bytes());
    if (layer != nullptr && layer->find_file(segment.descriptor.id) != nullptr) {
      TIDEMARK_PROBE("journal_segment_kept_in_layer");
    } else {
      segment_pool_.add_obsolete_file(segment.file->get_path(), segment.descriptor.total.end_offset);
    }
  }
  return {};
}

}  // namespace tidemark::journal
