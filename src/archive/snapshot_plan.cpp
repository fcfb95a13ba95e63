#include "archive/snapshot_plan.h"

#include "protocol/stream_summary.h"

namespace tidemark::archive {
namespace {

constexpr size_t kMaximumSnapshotDepth = 24;

}  // namespace

Gsn find_continuous_log_start(const StreamView& view) {
  Gsn start = view.get_highest_gsn();
  const std::vector<const Span*>& logs = view.graph.get_intact_graph().get_logs();
  for (auto log = logs.rbegin(); log != logs.rend() && from_proto((*log)->last_gsn()) == start; ++log) {
    start = from_proto((*log)->after_gsn());
  }
  return start;
}

std::optional<Gsn> find_missing_base(const StreamView& view) {
  if (view.graph.get_intact_graph().is_readable(view.get_highest_gsn())) return std::nullopt;
  Gsn base = find_continuous_log_start(view);
  for (const Span* log : view.graph.get_intact_graph().get_logs()) {
    if (!log->reverts().empty()) base = std::max(base, from_proto(log->reverts().rbegin()->gsn()));
  }
  return base;
}

std::vector<GsnInterval> list_unreadable_log_intervals(const StreamView& view, Gsn lowest_gsn) {
  std::vector<GsnInterval> intervals;
  Gsn first_gsn = std::max(lowest_gsn, find_continuous_log_start(view));
  const auto& ranges = view.stream.summary().ranges();
  for (const GsnInterval& readable : view.graph.get_intact_graph().list_readable_intervals()) {
    const auto range = std::ranges::lower_bound(ranges, first_gsn, {}, get_range_last_gsn);
    if (range == ranges.end()) break;
    first_gsn = std::max(first_gsn, get_range_first_gsn(*range));
    if (first_gsn <= readable.after) intervals.push_back({get_previous_gsn(first_gsn), readable.after});
    first_gsn = std::max(first_gsn, get_next_gsn(readable.last));
  }
  return intervals;
}

std::optional<Gsn> find_pending_snapshot(const StreamView& view, const std::set<Gsn>& snapshot_gsns) {
  for (const Gsn gsn : snapshot_gsns) {
    const auto layers = view.graph.get_intact_graph().find_layers(gsn);
    if (layers && !layers->empty() && !layers->front().span->is_snapshot()) return gsn;
  }
  return std::nullopt;
}

std::optional<Gsn> find_start_of_uncovered_log(const StreamView& view, Gsn at) {
  const Gsn covered_gsn = get_coverage_end(view.stream.summary()).gsn;
  const Gsn boundary =
      covered_gsn.is_zero() ? Gsn() : Gsn{get_generation_base(get_generation(covered_gsn.term) + 1), 0};
  for (const GsnInterval& interval : view.graph.get_intact_graph().list_gapless_intervals()) {
    if (interval.contains(at) && boundary < at) return std::max(boundary, interval.after);
  }
  return std::nullopt;
}

uint64_t sum_log_bytes_since_snapshot(const StreamView& view) {
  const auto& snapshots = view.graph.get_intact_graph().get_snapshots();
  const Gsn snapshot_gsn = snapshots.empty() ? Gsn() : snapshots.rbegin()->first;
  uint64_t total_bytes = 0;
  for (const Span* log : view.graph.get_logs()) {
    if (from_proto(log->last_gsn()) > snapshot_gsn) total_bytes += log->stored_bytes() + log->inherited_bytes();
  }
  return total_bytes;
}

Gsn choose_snapshot_parent(const StreamView& view, Gsn at, uint64_t available_bytes) {
  std::vector<ImageLayer> snapshots = view.graph.get_intact_graph().find_layers(at).value();
  std::erase_if(snapshots, [](const ImageLayer& layer) { return !layer.span->is_snapshot(); });
  if (snapshots.empty()) return {};
  uint64_t total_bytes = 0;
  for (const ImageLayer& layer : snapshots) total_bytes += layer.span->stored_bytes();
  const uint64_t base_bytes = snapshots.back().span->stored_bytes();
  if (total_bytes > 2 * base_bytes && base_bytes <= available_bytes) return {};
  const ImageLayer& parent = snapshots.size() < kMaximumSnapshotDepth ? snapshots.front() : snapshots.back();
  const Gsn parent_gsn = from_proto(parent.span->last_gsn());
  return from_proto(parent.span->newest_read_gsn()) <= parent_gsn ? parent_gsn : Gsn();
}

}  // namespace tidemark::archive
