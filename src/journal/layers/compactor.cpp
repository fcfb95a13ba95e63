#include "journal/layers/compactor.h"

namespace tidemark::journal {
namespace {

constexpr size_t kMaximumLayerCount = 48;

}  // namespace

bool Compactor::must_trimming_wait() const {
  if (growth_credit_bytes_ < 0) return true;
  if (merges_.empty()) return false;
  return state_.get_view()->layout->layers.size() > merges_.front().get_inputs().size() + kMaximumLayerCount;
}

Status Compactor::plan_merges(const MaintenancePacing& pacing) {
  // A new plan is smaller, and frees space sooner.
  if (std::ranges::any_of(merges_, &LayerMerge::lacks_space)) RETURN_IF_ERROR(cancel_merges());
  // A plan would take the files that await deletion for a lack of space.
  if (!segment_pool_.has_obsolete_files() || state_.get_view()->layout->layers.size() > kMaximumLayerCount) {
    start_due_merge(pacing);
    if (!has_pacing_merge()) growth_credit_bytes_ = 0;
  }
  has_merges_ = !merges_.empty();
  return {};
}

Status Compactor::continue_merges() {
  for (auto merge = merges_.begin(); merge != merges_.end();) {
    // A snapshot may have sent a record and not yet the zeros that hide it.
    const Result<double> credit_bytes =
        merge->run_step(/*may_drop_zeros=*/!state_.has_open_snapshot() && !keeps_zeros_records_ && !has_archive_fetch_);
    // Part of the window has been written.
    if (has_error_code(credit_bytes, ErrorCode::kCorruption) || has_error_code(credit_bytes, ErrorCode::kLostData))
      RETURN_IF_ERROR(cancel_merges());
    RETURN_IF_ERROR(credit_bytes);
    growth_credit_bytes_ += *credit_bytes;
    merge = merge->has_ended() ? merges_.erase(merge) : std::next(merge);
  }
  has_merges_ = !merges_.empty();
  return {};
}

Status Compactor::cancel_merges() {
  has_merges_ = false;
  growth_credit_bytes_ = 0;
  for (LayerMerge& merge : std::exchange(merges_, {})) RETURN_IF_ERROR(merge.cancel());
  return {};
}

void Compactor::start_due_merge(const MaintenancePacing& pacing) {
  const std::shared_ptr<const View> view = state_.get_view();
  const Layout& layout = *view->layout;
  CompactionInputs inputs{layout.layers, *view->layer_usage};
  if (!merges_.empty()) {
    const auto last_busy_layer = std::ranges::find(layout.layers, merges_.back().get_inputs().back());
    inputs.first_idle_layer_index = last_busy_layer - layout.layers.begin() + 1;
  }
  const auto is_of_layer = [&](const auto& repair) { return repair.first.gsn <= layout.applied_gsn; };
  inputs.needs_full_merge =
      is_full_merge_requested_ || layout.needs_full_merge || std::ranges::any_of(layout.repairs, is_of_layer);
  inputs.has_backlog = pacing.has_backlog;
  inputs.available_share_bytes = pacing.available_share_bytes;
  inputs.available_bytes = state_.get_available_bytes();
  inputs.spare_bytes = state_.get_spare_bytes();
  inputs.first_log_segment_id = view->get_first_segment_id();
  inputs.log_bytes = view->get_log_bytes();
  inputs.segment_bytes = segment_bytes_;
  std::optional<CompactionPlan> plan = plan_compaction(inputs);
  if (!plan) return;
  // The plan divides all of spare_bytes, so the unused credit of earlier merges would exceed it.
  if (merges_.empty()) growth_credit_bytes_ = std::min(growth_credit_bytes_, 0.0);
  if (plan->first_layer_index == 0) is_full_merge_requested_ = false;
  merges_.emplace_back(state_, segment_pool_, *std::move(plan));
}

}  // namespace tidemark::journal
