#include "coordinator/retention/settings_loss.h"

#include <algorithm>

#include "coordinator/archiving/group_definition.h"
#include "coordinator/retention/thinner.h"

namespace tidemark::coordinator {
namespace {

// Only a full merge measures all storage of the kept points. Until then, up to this fraction of the replica is missing.
constexpr uint64_t kUnmeasuredReplicaDivisor = 7;

// Returns the larger of the ages by the label and by the elapsed time, since either can understate it.
Duration estimate_oldest_age(JournaledGroup& group, const std::vector<KeptPoint>& kept_points) {
  const auto range =
      group.copies.get_points().find_range_at_or_after(from_proto(group.store.get_retention()->trim_point()));
  if (kept_points.empty() && !range) return {};
  const Point oldest = kept_points.empty() ? range->first : kept_points.front().point;
  Duration age = group.runtime.get_wall_time() - oldest.time;
  const auto state = group.store.get_state();
  for (const pb::CoordinatorState::AgeSample& sample : state->age_samples()) {
    if (from_proto(sample.point().gsn()) >= oldest.gsn)
      age = std::max(age, group.store.get_elapsed_time() - Duration(sample.elapsed_us()));
  }
  return age;
}

uint64_t estimate_kept_point_bytes(const JournaledGroup& group, const pb::GroupSpec& spec) {
  uint64_t bytes = measure_kept_point_bytes(group);
  for (const pb::StreamSpec& stream : spec.streams()) {
    const CopyReport* copy = group.copies.find_copy(stream.id(), group.store.get_copy_set(stream.id())->primary());
    if (copy != nullptr) bytes += copy->replica_bytes() / kUnmeasuredReplicaDivisor;
  }
  return bytes;
}

}  // namespace

Status check_settings_keep_history(JournaledGroup& group, const pb::GroupSpec& new_spec) {
  const auto spec = group.store.get_spec();
  const std::vector<KeptPoint> kept_points = list_kept_points(*group.store.get_retention());
  bool is_unknown =
      !group.copies.get_points().list_unknown_streams().empty() ||
      !std::ranges::all_of(spec->streams(), [&](const auto& stream) { return group.copies.is_served(stream.id()); });
  std::vector<std::string> limits;
  const Duration retention(new_spec.settings().retention_us());
  if (retention < Duration(spec->settings().retention_us()) &&
      (is_unknown || estimate_oldest_age(group, kept_points) >= retention)) {
    limits.push_back("retention=" + format_duration(retention));
  }
  const uint64_t journal_bytes = new_spec.settings().journal_size_bytes();
  if (journal_bytes < spec->settings().journal_size_bytes() &&
      (is_unknown || !fits_size_limit(group.copies.get_footprint().retained_bytes, journal_bytes))) {
    limits.push_back("journal_size=" + format_size(journal_bytes));
  }
  const uint64_t thinned_bytes = get_thinned_size_bytes(new_spec);
  if (thinned_bytes < get_thinned_size_bytes(*spec) && !kept_points.empty() &&
      (is_unknown || estimate_kept_point_bytes(group, *spec) >= thinned_bytes)) {
    limits.push_back("thinned_size=" + format_size(thinned_bytes));
  }
  const Duration archive_retention = get_archive_retention(new_spec.settings());
  if (!new_spec.settings().archive().url().empty() && (retention < Duration(spec->settings().retention_us()) ||
                                                       archive_retention < get_archive_retention(spec->settings()))) {
    limits.push_back(fmt::format("in the archive, every write for {} and hourly points for {}",
                                 format_duration(retention), format_duration(archive_retention)));
    is_unknown = true;
  }
  if (limits.empty()) return {};
  return make_error(ErrorCode::kUnsavedContent,
                    "Group {} {} more history than the new limit allows ({}). Its oldest points will be deleted.",
                    group.get_name(), is_unknown ? "may have" : "has", fmt::join(limits, ", "));
}

}  // namespace tidemark::coordinator
