#include "coordinator/commands/history_deletion.h"

#include <algorithm>

#include "base/units.h"

namespace tidemark::coordinator {
namespace {

using HistoryDeletion = pb::CoordinatorState::HistoryDeletion;

// An absent value is automatic, and at least journal_size.
uint64_t get_thinned_limit(const pb::GroupSettings& settings) {
  return settings.has_thinned_size_bytes() ? settings.thinned_size_bytes() : UINT64_MAX;
}

bool has_expired(const HistoryDeletion& deletion, Duration elapsed_time) {
  return deletion.has_refill_start_us() &&
         elapsed_time.count() - deletion.refill_start_us() >= deletion.previous_retention_us();
}

void record_lowered_limit(HistoryDeletion& deletion, const SettingsChange& change) {
  if (change.deletes_history) deletion.clear_refill_start_us();
  if (!deletion.has_refill_start_us()) deletion.set_time_us(to_microseconds(change.time));
  deletion.set_previous_retention_us(std::max(deletion.previous_retention_us(), change.previous.retention_us()));
}

void record_raised_limits(HistoryDeletion& deletion, const SettingsChange& change) {
  const bool has_larger_size = change.current.journal_size_bytes() > change.previous.journal_size_bytes() ||
                               get_thinned_limit(change.current) > get_thinned_limit(change.previous);
  const bool was_retention_lowered = deletion.previous_retention_us() > change.previous.retention_us();
  if (!was_retention_lowered) {
    if (has_larger_size && !deletion.has_refill_start_us()) deletion.set_refill_start_us(change.elapsed_time.count());
    return;
  }
  // A group that is younger than the lowered retention has lost nothing to it.
  const int64_t window_start_us = change.elapsed_time.count() - change.previous.retention_us();
  if (change.current.retention_us() > change.previous.retention_us() && window_start_us > deletion.refill_start_us())
    deletion.set_refill_start_us(window_start_us);
}

}  // namespace

void record_settings_change(pb::CoordinatorState& state, const SettingsChange& change) {
  // The next trim sets it again if the new size is too small as well.
  if (change.current.journal_size_bytes() > change.previous.journal_size_bytes()) state.clear_is_size_limited();
  if (has_expired(state.history_deletion(), change.elapsed_time)) state.clear_history_deletion();
  if (state.has_history_deletion()) record_raised_limits(*state.mutable_history_deletion(), change);
  const int64_t previous_retention_us = state.history_deletion().previous_retention_us();
  const bool restores_retention =
      change.previous.retention_us() < previous_retention_us && change.current.retention_us() >= previous_retention_us;
  if (restores_retention && !state.history_deletion().has_refill_start_us()) state.clear_history_deletion();
  // Another setting, such as the archive's retention, does not shorten the window.
  const bool has_smaller_size = change.current.journal_size_bytes() < change.previous.journal_size_bytes() ||
                                get_thinned_limit(change.current) < get_thinned_limit(change.previous);
  if ((change.deletes_history && has_smaller_size) || change.current.retention_us() < change.previous.retention_us())
    record_lowered_limit(*state.mutable_history_deletion(), change);
}

std::optional<std::string> find_history_deletion_warning(const pb::CoordinatorState& state,
                                                         const pb::GroupSettings& settings, Duration elapsed_time) {
  const HistoryDeletion& deletion = state.history_deletion();
  const Duration expected_window(std::min(deletion.previous_retention_us(), settings.retention_us()));
  const Duration remaining_time = expected_window - (elapsed_time - Duration(deletion.refill_start_us()));
  if (!deletion.has_refill_start_us() || remaining_time <= Duration::zero()) return std::nullopt;
  return fmt::format(
      "a `group update` at {} deleted history that the present limits would keep; this warning ends when the window is "
      "{} again. "
      "`tidemark event list` names its caller",
      format_time(to_wall_time(deletion.time_us())), format_duration(expected_window));
}

}  // namespace tidemark::coordinator
