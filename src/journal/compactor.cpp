#include "journal/compactor.h"

#include "base/units.h"
#include "journal/compaction_policy.h"
#include "journal/record_copier.h"
#include "journal/version_window.h"

namespace tidemark::journal {
namespace {

constexpr WindowLimits kWindowLimits{.entry_count = 64 * 1024, .stored_bytes = 256 * kMebibyte};
// A window's records may all have to be split.
constexpr WindowLimits kEvacuationWindowLimits{.entry_count = 64 * 1024, .stored_bytes = 64 * kMebibyte};
constexpr size_t kMaximumLayerCount = 48;
// Merging a byte of the index takes about as long as copying this many bytes.
constexpr uint64_t kIndexWorkFactor = 2;
// A new data file takes this fraction of the stored bytes, so that little free space suffices to evacuate it.
constexpr uint64_t kDataFileDivisor = 64;
constexpr uint64_t kMinimumDataFileBytes = 128 * kKibibyte;
constexpr uint64_t kMinimumDroppedZerosCount = 4096;
constexpr uint64_t kMaximumZerosDivisor = 4;

// A copy with older layers can be brought up to date only while every later zeros record exists. So those stay until
// they are a large part of the index.
bool has_excess_zeros(const LayerList& layers) {
  uint64_t zeros_count = 0;
  uint64_t entry_count = 0;
  for (const auto& layer : layers) {
    zeros_count += layer->zeros_count;
    entry_count += layer->run.descriptor.page_count * kItemsPerPage;
  }
  return zeros_count > std::max(kMinimumDroppedZerosCount, entry_count / kMaximumZerosDivisor);
}

}  // namespace

bool Compactor::must_trimming_wait() const {
  if (growth_credit_bytes_ < 0) return true;
  if (merges_.empty()) return false;
  return state_.get_view()->layout->layers.size() > merges_.front().inputs.size() + kMaximumLayerCount;
}

Status Compactor::plan_merges() {
  // Other writers have taken the space that a merge was planned for. A new plan is smaller, and frees space sooner.
  const auto exceeds_space = [this](const Merge& merge) {
    return state_.get_available_bytes() < get_write_budget_bytes(merge.initial_available_bytes);
  };
  if (std::ranges::any_of(merges_, exceeds_space)) RETURN_IF_ERROR(cancel_merges());
  // A plan would take the files that await deletion for a lack of space.
  if (!segment_pool_.has_obsolete_files() || state_.get_view()->layout->layers.size() > kMaximumLayerCount) {
    start_due_merge();
    if (!has_pacing_merge()) growth_credit_bytes_ = 0;
  }
  has_merges_ = !merges_.empty();
  return {};
}

Status Compactor::continue_merges() {
  for (auto merge = merges_.begin(); merge != merges_.end();) {
    const Result<bool> has_ended = merge_next_window(*merge);
    // Part of the window has been written.
    if (has_error_code(has_ended, ErrorCode::kCorruption) || has_error_code(has_ended, ErrorCode::kLostData))
      RETURN_IF_ERROR(cancel_merges());
    RETURN_IF_ERROR(has_ended);
    merge = *has_ended ? merges_.erase(merge) : std::next(merge);
  }
  has_merges_ = !merges_.empty();
  return {};
}

Status Compactor::cancel_merges() {
  has_merges_ = false;
  growth_credit_bytes_ = 0;
  for (Merge& merge : std::exchange(merges_, {})) RETURN_IF_ERROR(merge.writer.discard());
  return {};
}

void Compactor::start_due_merge() {
  const std::shared_ptr<const View> view = state_.get_view();
  const Layout& layout = *view->layout;
  CompactionInputs inputs{layout.layers, *view->layer_usage};
  if (!merges_.empty()) {
    const auto last_busy_layer = std::ranges::find(layout.layers, merges_.back().inputs.back());
    inputs.first_idle_layer_index = last_busy_layer - layout.layers.begin() + 1;
  }
  const auto is_of_layer = [&](const auto& repair) { return repair.first.gsn <= layout.applied_gsn; };
  inputs.needs_full_merge = layout.needs_full_merge || std::ranges::any_of(layout.repairs, is_of_layer);
  inputs.available_bytes = state_.get_available_bytes();
  inputs.spare_bytes = state_.get_spare_bytes();
  inputs.first_log_segment_id = view->get_first_segment_id();
  inputs.log_bytes = view->get_log_bytes();
  std::optional<CompactionPlan> plan = plan_compaction(inputs);
  if (!plan) return;

  LayerList layers(layout.layers.begin() + static_cast<ptrdiff_t>(plan->first_layer_index), layout.layers.end());
  Gsn after_gsn = kMaximumGsn;
  for (const auto& layer : layers) after_gsn = std::min(after_gsn, layer->run.descriptor.after_gsn);
  merges_.emplace_back(std::move(layers), !plan->evacuated_files.empty(), view->layout, VersionSelector(layout.pins),
                       LayerWriter(state_.get_directory(), state_.get_file_ids(), after_gsn, layout.applied_gsn),
                       inputs.available_bytes);
  if (plan->permitted_growth_bytes) {
    growth_credit_bytes_ = std::min(growth_credit_bytes_, 0.0);
    merges_.back().credit_per_work_byte =
        static_cast<double>(*plan->permitted_growth_bytes) /
        static_cast<double>(kIndexWorkFactor * plan->index_bytes + plan->copied_bytes);
  }
  LayerWriter& writer = merges_.back().writer;
  writer.set_data_file_bytes(std::max(view->layer_usage->total_bytes / kDataFileDivisor, kMinimumDataFileBytes));
  for (const DataFile& file : plan->evacuated_files) writer.add_evacuated_file(file);
  for (const auto& layer : merges_.back().inputs) {
    for (const DataFile& file : layer->files) {
      if (writer.is_evacuated(file.descriptor.key)) continue;
      if (plan->punched_files.contains(file.descriptor.key)) {
        writer.add_punched_file(file);
      } else {
        writer.add_existing_file(file);
      }
    }
  }
}

Result<bool> Compactor::merge_next_window(Merge& merge) {
  const std::shared_ptr<const View> view = state_.get_view();
  const Layout& initial = *merge.initial_layout;
  // A snapshot may have sent a record and not yet the zeros that hide it.
  const bool drops_leading_zeros = merge.inputs == initial.layers && !initial.legacy && !state_.has_open_snapshot() &&
                                   has_excess_zeros(merge.inputs);
  const WindowLimits limits = merge.evacuates_files ? kEvacuationWindowLimits : kWindowLimits;
  const auto record_work = [&](uint64_t work_bytes) {
    growth_credit_bytes_ += merge.credit_per_work_byte.value_or(0) * static_cast<double>(work_bytes);
  };
  for (WindowBudget budget(limits); !budget.is_exhausted();) {
    if (!merge.position.seek_volume(initial.volume_ids)) {
      ASSIGN_OR_RETURN(const uint64_t copied_bytes, merge.writer.evacuate_next_files());
      record_work(copied_bytes);
      if (copied_bytes == 0) RETURN_IF_ERROR(install_output(merge));
      return copied_bytes == 0;
    }
    ASSIGN_OR_RETURN(const VersionWindow window,
                     read_version_window(merge.inputs, initial.revert_effects.abandoned_intervals, merge.position, {},
                                         kMaximumGsn, limits, *view->damage_log));
    const std::vector<Version> versions =
        merge.selector.select_versions(window.entries, window.range, drops_leading_zeros);
    RETURN_IF_ERROR(write_versions(*view, versions, window.range, merge.writer));
    RETURN_IF_ERROR(merge.writer.end_window());
    merge.position.offset = window.range.get_end();
    budget.add_window(window);
    record_work(kIndexWorkFactor * window.entries.size() * sizeof(IndexEntry));
    for (const IndexEntry& entry : window.entries) {
      if (drops_leading_zeros && entry.is_zeros()) state_.record_dropped_zeros(entry.key.gsn);
    }
  }
  return false;
}

Status Compactor::install_output(Merge& merge) {
  ASSIGN_OR_RETURN(const auto output, merge.writer.finish(merge.selector.list_history_sizes()));
  TIDEMARK_PROBE("journal_layers_merged");
  if (merge.evacuates_files) TIDEMARK_PROBE("journal_files_evacuated");
  Layout layout = *state_.get_view()->layout;
  auto position = std::ranges::find(layout.layers, merge.inputs.front());
  position = layout.layers.erase(position, position + static_cast<ptrdiff_t>(merge.inputs.size()));
  if (output) layout.layers.insert(position, output);
  if (merge.inputs == merge.initial_layout->layers) {
    // The merge has not dropped the records that were abandoned after it began.
    layout.needs_full_merge =
        layout.revert_effects.active_reverts.size() < merge.initial_layout->revert_effects.active_reverts.size() ||
        layout.trimmed_reverts.size() != merge.initial_layout->trimmed_reverts.size();
    for (const auto& [key, data] : merge.initial_layout->repairs) layout.repairs.erase(key);
  }
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));

  state_.wait_for_readers();
  RETURN_IF_ERROR(merge.writer.punch_holes());
  for (const auto& input : merge.inputs) {
    segment_pool_.add_obsolete_file(input->run.file->get_path(), input->get_index_bytes());
    for (const DataFile& file : input->files) {
      if (!output || output->find_file(file.descriptor.key) == nullptr) {
        segment_pool_.add_obsolete_file(file.file->get_path(), file.descriptor.size_bytes);
      }
    }
  }
  return {};
}

}  // namespace tidemark::journal
