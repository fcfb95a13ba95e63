#include "journal/layers/layer_merge.h"

#include "base/units.h"
#include "journal/index/version_window.h"
#include "journal/layers/record_copier.h"

namespace tidemark::journal {
namespace {

constexpr WindowLimits kMergeWindowLimits{.entry_count = 64 * 1024, .stored_bytes = 256 * kMebibyte};
// A window's records may all have to be split.
constexpr WindowLimits kEvacuationWindowLimits{.entry_count = 64 * 1024, .stored_bytes = 64 * kMebibyte};
constexpr uint64_t kMinimumDroppedZerosCount = 4096;
constexpr uint64_t kMaximumZerosDivisor = 4;

// A copy with older layers can be brought up to date only while every later zeros record exists. So those stay until
// they are a large part of the index.
bool has_excess_zeros(const LayerList& layers) {
  uint64_t zeros_count = 0;
  uint64_t entry_count = 0;
  for (const auto& layer : layers) {
    zeros_count += layer->zeros_count;
    entry_count += layer->partition_bytes / sizeof(IndexEntry);
  }
  return zeros_count > std::max(kMinimumDroppedZerosCount, entry_count / kMaximumZerosDivisor);
}

Gsn find_lowest_after_gsn(const LayerList& layers) {
  Gsn after_gsn = kMaximumGsn;
  for (const auto& layer : layers) after_gsn = std::min(after_gsn, layer->run.descriptor.after_gsn);
  return after_gsn;
}

// `layer` is the output before `position`. The files and the measurements of `base` stay until the merge ends.
void add_unmerged_suffix(Layer& layer, std::span<const std::shared_ptr<const Layer>> base, VolumePosition position) {
  std::vector<DataFile> files = layer.files;
  for (const auto& part : base) {
    for (const IndexPartition& partition : part->find_partitions_from(position)) layer.add_partition(partition);
    files.insert(files.end(), part->files.begin(), part->files.end());
    layer.add_absent_files(part->absent_file_keys);
    layer.history.insert(layer.history.end(), part->history.begin(), part->history.end());
    layer.extent_bytes += part->extent_bytes;
    layer.zeros_count += part->zeros_count;
  }
  layer.set_files(std::move(files));
}

void release_replaced_files(const Layer& input, const Layer& output, SegmentPool& segment_pool) {
  std::set<uint64_t> handled_run_ids;
  for (const IndexPartition& partition : output.partitions) handled_run_ids.insert(partition.run.descriptor.id);
  const auto release_run = [&](const IndexRun& run, uint64_t trailer_bytes) {
    if (!handled_run_ids.insert(run.descriptor.id).second) return;
    segment_pool.add_obsolete_file(run.file->get_path(), run.get_file_bytes() + trailer_bytes);
  };
  release_run(input.run, input.metadata_bytes);
  for (const IndexPartition& partition : input.partitions) release_run(partition.run, 0);
  for (const DataFile& file : input.files) {
    if (output.find_file(file.descriptor.key) != nullptr) continue;
    segment_pool.add_obsolete_file(file.file->get_path(), file.descriptor.size_bytes);
  }
}

}  // namespace

LayerMerge::LayerMerge(JournalState& state, SegmentPool& segment_pool, CompactionPlan plan)
    : state_(state),
      segment_pool_(segment_pool),
      plan_(std::move(plan)),
      initial_layout_(*state.get_view()->layout),
      inputs_(initial_layout_.layers.begin() + static_cast<ptrdiff_t>(plan_.first_layer_index),
              initial_layout_.layers.end()),
      initial_available_bytes_(state.get_available_bytes()),
      has_droppable_zeros_(plan_.first_layer_index == 0 && !initial_layout_.legacy && has_excess_zeros(inputs_)),
      selector_(initial_layout_.pins),
      writer_(state.get_directory(), state.get_file_ids(), find_lowest_after_gsn(inputs_),
              initial_layout_.applied_gsn) {
  initial_layout_.layers.clear();
  initial_layout_.segments = {};
  initial_layout_.runs.clear();
  writer_.set_partition_bytes(plan_.partition_bytes);
  writer_.set_data_file_bytes(plan_.data_file_bytes);
  if (plan_.is_incremental()) writer_.defer_evacuation();
  for (const DataFile& file : std::exchange(plan_.evacuated_files, {})) writer_.add_evacuated_file(file);
  for (const auto& layer : inputs_) {
    for (const DataFile& file : layer->files) {
      if (writer_.is_evacuated(file.descriptor.key)) continue;
      if (plan_.punched_files.contains(file.descriptor.key)) {
        writer_.add_punched_file(file);
      } else {
        writer_.add_existing_file(file);
      }
    }
  }
}

Result<double> LayerMerge::run_step(bool may_drop_zeros) {
  // What it has replaced must be gone before it writes more.
  if (plan_.is_incremental() && segment_pool_.has_obsolete_files()) {
    ASSIGN_OR_RETURN(const bool has_obsolete_files,
                     segment_pool_.release_obsolete_files(*state_.get_view(), state_.get_spare_bytes()));
    if (has_obsolete_files) return 0;
  }
  if (phase_ == Phase::kIndex) RETURN_IF_ERROR(merge_next_windows(may_drop_zeros && has_droppable_zeros_));
  if (phase_ == Phase::kEvacuation) RETURN_IF_ERROR(evacuate_next_files());
  return plan_.compute_growth_credit_bytes(std::exchange(step_progress_, {}));
}

std::optional<VolumePosition> LayerMerge::find_base_boundary() const {
  for (size_t index = 0; index < plan_.base_layer_count; ++index) {
    const std::span<const IndexPartition> partitions = inputs_[index]->find_partitions_from(position_);
    const bool is_last = partitions.size() == 1 && index + 1 == plan_.base_layer_count;
    if (!partitions.empty() && !is_last) return partitions.front().end;
  }
  return std::nullopt;
}

Status LayerMerge::merge_next_windows(bool drops_leading_zeros) {
  const std::shared_ptr<const View> view = state_.get_view();
  const WindowLimits limits = plan_.copied_bytes != 0 ? kEvacuationWindowLimits : kMergeWindowLimits;
  for (WindowBudget budget(limits); !budget.is_exhausted();) {
    if (!position_.seek_volume(initial_layout_.volume_ids)) {
      phase_ = Phase::kEvacuation;
      if (plan_.is_incremental()) RETURN_IF_ERROR(install_output());
      break;
    }
    const std::optional<VolumePosition> boundary = find_base_boundary();
    const bool is_bounded = boundary && boundary->volume_id == position_.volume_id;
    ASSIGN_OR_RETURN(
        const VersionWindow window,
        read_version_window(inputs_, initial_layout_.revert_effects.abandoned_intervals, position_, {}, kMaximumGsn,
                            limits, *view->damage_log, is_bounded ? boundary->offset : kWholeVolume.get_end()));
    const std::vector<Version> versions = selector_.select_versions(window.entries, window.range, drops_leading_zeros);
    const uint64_t previous_written_bytes = writer_.get_written_bytes();
    RETURN_IF_ERROR(write_versions(*view, versions, window.range, writer_));
    RETURN_IF_ERROR(writer_.end_window());
    uncommitted_bytes_ += writer_.get_written_bytes() - previous_written_bytes;
    position_.offset = window.range.get_end();
    budget.add_window(window);
    step_progress_.index_bytes += window.entries.size() * sizeof(IndexEntry);
    for (const IndexEntry& entry : window.entries) {
      if (drops_leading_zeros && entry.is_zeros()) state_.record_dropped_zeros(entry.key.gsn);
    }
    if (position_ == boundary && uncommitted_bytes_ >= plan_.index_commit_bytes) {
      RETURN_IF_ERROR(install_prefix());
      break;
    }
  }
  return {};
}

Status LayerMerge::evacuate_next_files() {
  ASSIGN_OR_RETURN(std::optional<Evacuation> evacuation, writer_.evacuate_next_files());
  if (!evacuation) {
    phase_ = Phase::kEnded;
    if (plan_.is_incremental()) return install_evacuations();
    step_progress_.freed_bytes += plan_.freed_bytes;
    return install_output();
  }
  TIDEMARK_PROBE("journal_files_evacuated");
  const uint64_t copied_bytes = evacuation->destination.descriptor.size_bytes;
  step_progress_.copied_bytes += copied_bytes;
  if (!plan_.is_incremental()) return {};
  uncommitted_evacuations_.push_back(*std::move(evacuation));
  uncommitted_bytes_ += copied_bytes;
  if (uncommitted_bytes_ + plan_.data_file_bytes > plan_.data_commit_bytes) RETURN_IF_ERROR(install_evacuations());
  return {};
}

Status LayerMerge::install_prefix() {
  TIDEMARK_PROBE("journal_partitions_replaced");
  ASSIGN_OR_RETURN(Layer layer, writer_.sync_written_part());
  const size_t base_layer_count = std::exchange(plan_.base_layer_count, 1);
  add_unmerged_suffix(layer, std::span(inputs_).first(base_layer_count), position_);
  layer.referenced_layer_count = static_cast<uint32_t>(inputs_.size() - base_layer_count);
  ASSIGN_OR_RETURN(const auto base, writer_.store_metadata(std::move(layer)));
  return replace_inputs(*state_.get_view()->layout, base_layer_count, base);
}

Status LayerMerge::install_output() {
  ASSIGN_OR_RETURN(const auto output, writer_.finish(selector_.list_history_sizes()));
  TIDEMARK_PROBE("journal_layers_merged");
  Layout layout = *state_.get_view()->layout;
  if (plan_.first_layer_index == 0) {
    // The merge has not dropped the records that were abandoned after it began.
    layout.needs_full_merge =
        layout.revert_effects.active_reverts.size() < initial_layout_.revert_effects.active_reverts.size() ||
        layout.trimmed_reverts.size() != initial_layout_.trimmed_reverts.size();
    for (const auto& [key, data] : initial_layout_.repairs) layout.repairs.erase(key);
  }
  RETURN_IF_ERROR(replace_inputs(std::move(layout), inputs_.size(), output));
  return writer_.punch_holes();
}

Status LayerMerge::install_evacuations() {
  if (uncommitted_evacuations_.empty()) return {};
  TIDEMARK_PROBE("journal_files_evacuated_incrementally");
  Layer layer = *inputs_.front();
  layer.apply_evacuations(std::exchange(uncommitted_evacuations_, {}));
  step_progress_.freed_bytes += std::max(inputs_.front()->file_bytes, layer.file_bytes) - layer.file_bytes;
  ASSIGN_OR_RETURN(const auto output, writer_.store_metadata(std::move(layer)));
  return replace_inputs(*state_.get_view()->layout, 1, output);
}

Status LayerMerge::replace_inputs(Layout layout, size_t input_count, const std::shared_ptr<const Layer>& output) {
  const LayerList replaced(inputs_.begin(), inputs_.begin() + static_cast<ptrdiff_t>(input_count));
  for (LayerList* layers : {&layout.layers, &inputs_}) {
    auto position = std::ranges::find(*layers, replaced.front());
    position = layers->erase(position, position + std::ssize(replaced));
    if (output) layers->insert(position, output);
  }
  writer_.keep_written_files();
  uncommitted_bytes_ = 0;
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();
  const Layer empty_layer;
  for (const auto& input : replaced) release_replaced_files(*input, output ? *output : empty_layer, segment_pool_);
  return {};
}

}  // namespace tidemark::journal
