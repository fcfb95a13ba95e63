#include "archive/span_graph.h"

#include <algorithm>

namespace tidemark::archive {
namespace {

constexpr size_t kLogsPerTier = 8;
constexpr size_t kMaximumMergedLogCount = 64;

Gsn get_after_gsn(const Span* span) { return from_proto(span->after_gsn()); }
Gsn get_last_gsn(const Span* span) { return from_proto(span->last_gsn()); }
Gsn get_revert_gsn(const Span::Revert& revert) { return from_proto(revert.gsn()); }

bool are_equal(const ImageLayer& left, const ImageLayer& right) {
  return left.span == right.span && left.gsns.after == right.gsns.after && left.gsns.last == right.gsns.last;
}

// `logs` are consecutive. A complete sequence gets no further log, so it becomes one.
std::vector<const Span*> select_logs_to_merge(std::span<const Span* const> logs, bool is_complete) {
  for (auto first = logs.begin(); first != logs.end();) {
    const auto last =
        is_complete ? logs.end()
                    : std::find_if(first, logs.end(), [&](const Span* log) { return log->tier() < (*first)->tier(); });
    const size_t count = last - first;
    if (count >= (is_complete ? 2 : kLogsPerTier)) return {first, first + std::min(count, kMaximumMergedLogCount)};
    first = last;
  }
  return {};
}

}  // namespace

size_t remove_spans(pb::ArchivedStream& stream, const std::function<bool(const Span&)>& predicate) {
  auto& spans = *stream.mutable_spans();
  const auto end = std::remove_if(spans.begin(), spans.end(), predicate);
  const size_t removed_count = spans.end() - end;
  spans.erase(end, spans.end());
  return removed_count;
}

std::vector<GsnInterval> merge_intervals(std::vector<GsnInterval> intervals) {
  std::ranges::sort(intervals, {}, &GsnInterval::after);
  std::vector<GsnInterval> merged;
  for (const GsnInterval& interval : intervals) {
    if (merged.empty() || merged.back().last < interval.after) merged.push_back(interval);
    merged.back().last = std::max(merged.back().last, interval.last);
  }
  return merged;
}

SpanGraph::SpanGraph(const pb::ArchivedStream& stream) {
  for (const Span& span : stream.spans()) {
    if (span.is_snapshot()) {
      snapshots_.emplace(get_last_gsn(&span), &span);
    } else {
      logs_.push_back(&span);
    }
  }
  std::ranges::sort(logs_, {}, get_last_gsn);
  for (const pb::LostHistory& history : stream.lost_histories())
    differing_intervals_.push_back({from_proto(history.after_gsn()), from_proto(history.last().gsn())});
  for (const pb::Point& end : stream.unverified_ends()) differing_intervals_.push_back({{}, from_proto(end.gsn())});
  if (std::ranges::any_of(stream.spans(), [](const Span& span) { return !span.damage().empty(); }))
    intact_graph_ = build_intact_graph();
}

std::shared_ptr<const SpanGraph> SpanGraph::build_intact_graph() const {
  SpanGraph graph;
  graph.differing_intervals_ = differing_intervals_;
  std::ranges::copy_if(logs_, std::back_inserter(graph.logs_), [](const Span* log) { return log->damage().empty(); });
  for (const auto& [gsn, snapshot] : snapshots_) {
    if (snapshot->damage().empty() && graph.is_readable(get_after_gsn(snapshot)))
      graph.snapshots_.emplace(gsn, snapshot);
  }
  return std::make_shared<const SpanGraph>(std::move(graph));
}

bool SpanGraph::may_differ_from_journal(Gsn gsn) const {
  return std::ranges::any_of(differing_intervals_,
                             [gsn](const GsnInterval& interval) { return interval.contains(gsn); });
}

const Span* SpanGraph::find_log(Gsn gsn) const {
  const auto log = std::ranges::lower_bound(logs_, gsn, {}, get_last_gsn);
  return log != logs_.end() && get_after_gsn(*log) < gsn ? *log : nullptr;
}

// Returns the newest snapshot in (after, last] that is exact under the log up to `replayed_gsn`.
const Span* SpanGraph::find_snapshot(Gsn after, Gsn last, Gsn replayed_gsn) const {
  for (auto entry = std::make_reverse_iterator(snapshots_.upper_bound(last));
       entry != snapshots_.rend() && entry->first > after; ++entry) {
    if (from_proto(entry->second->newest_read_gsn()) <= replayed_gsn) return entry->second;
  }
  return nullptr;
}

bool SpanGraph::advance_walk(Walk& walk, std::optional<Gsn> stop_gsn, std::vector<ImageLayer>& layers) const {
  const Gsn at = walk.at;
  const Span* log = find_log(at);
  const Span::Revert* revert = nullptr;
  Gsn after = get_previous_gsn(at);
  if (log != nullptr) {
    const auto later_revert = std::ranges::upper_bound(log->reverts(), at, {}, get_revert_gsn);
    if (later_revert != log->reverts().begin()) revert = &*std::prev(later_revert);
    after = revert == nullptr ? get_after_gsn(log) : get_previous_gsn(get_revert_gsn(*revert));
  }
  if (const Span* snapshot = stop_gsn ? nullptr : find_snapshot(after, at, walk.replayed_gsn)) {
    if (get_last_gsn(snapshot) < at) layers.push_back({log, {get_last_gsn(snapshot), at}});
    layers.push_back({snapshot, {{}, kMaximumGsn}});
    walk = {get_after_gsn(snapshot)};
  } else if (log != nullptr) {
    const Gsn next_gsn = std::max(after, stop_gsn.value_or(after));
    // The target of a revert that follows such an interval is the journal's image, which the archive may lack.
    const auto hides_target = [&](const GsnInterval& interval) {
      return interval.contains(from_proto(revert->target())) && interval.last < get_revert_gsn(*revert);
    };
    if (revert != nullptr && next_gsn == after && std::ranges::any_of(differing_intervals_, hides_target)) return false;
    walk.at = next_gsn;
    layers.push_back({log, {walk.at, at}});
    if (revert != nullptr && walk.at == after) walk = {from_proto(revert->target())};
  }
  return walk.at < at;
}

std::optional<std::vector<ImageLayer>> SpanGraph::find_layers(Gsn at) const {
  if (auto intact_layers = intact_graph_ ? intact_graph_->find_layers(at) : std::nullopt) return intact_layers;
  std::vector<ImageLayer> layers;
  for (Walk walk{at}; !walk.at.is_zero();) {
    if (!advance_walk(walk, std::nullopt, layers)) return std::nullopt;
  }
  return layers;
}

std::vector<ImageLayer> SpanGraph::list_differing_layers(Gsn left, Gsn right) const {
  if (intact_graph_ && intact_graph_->is_readable(left) && intact_graph_->is_readable(right))
    return intact_graph_->list_differing_layers(left, right);
  // The log between the two names only what was written, whereas a snapshot between them may have every block.
  std::vector<ImageLayer> layers;
  Walk older{std::min(left, right)};
  Walk newer{std::max(left, right)};
  while (older.at != newer.at && advance_walk(newer, older.at, layers)) {
    if (newer.at < older.at) std::swap(older, newer);
  }
  if (older.at == newer.at) return layers;

  layers = find_layers(left).value();
  std::vector<ImageLayer> right_layers = find_layers(right).value();
  while (!layers.empty() && !right_layers.empty() && are_equal(layers.back(), right_layers.back())) {
    layers.pop_back();
    right_layers.pop_back();
  }
  layers.insert(layers.end(), right_layers.begin(), right_layers.end());
  return layers;
}

// The images from one boundary up to the next, exclusive, consist of the same spans.
std::set<Gsn> SpanGraph::list_boundaries() const {
  std::set<Gsn> boundaries;
  for (const Span* log : logs_) {
    boundaries.insert({get_next_gsn(get_after_gsn(log)), get_next_gsn(get_last_gsn(log))});
    for (const Span::Revert& revert : log->reverts()) boundaries.insert(get_revert_gsn(revert));
  }
  for (const auto& [gsn, snapshot] : snapshots_) {
    boundaries.insert({gsn, get_next_gsn(gsn), from_proto(snapshot->newest_read_gsn())});
  }
  return boundaries;
}

std::vector<GsnInterval> SpanGraph::list_readable_intervals() const {
  std::vector<GsnInterval> intervals;
  bool was_readable = false;
  for (const Gsn boundary : list_boundaries()) {
    if (was_readable) intervals.back().last = get_previous_gsn(boundary);
    const bool is_boundary_readable = is_readable(boundary);
    if (is_boundary_readable && !was_readable) intervals.push_back({get_previous_gsn(boundary), boundary});
    was_readable = is_boundary_readable;
  }
  return intervals;
}

std::vector<GsnInterval> SpanGraph::list_superseded_intervals() const {
  std::vector<GsnInterval> intervals;
  for (const auto& [gsn, snapshot] : get_intact_graph().snapshots_) {
    if (snapshot->has_superseded_after_gsn())
      intervals.push_back({from_proto(snapshot->superseded_after_gsn()), get_previous_gsn(gsn)});
  }
  return intervals;
}

std::vector<GsnInterval> SpanGraph::list_gapless_intervals() const {
  std::vector<GsnInterval> intervals = list_readable_intervals();
  std::ranges::copy(list_superseded_intervals(), std::back_inserter(intervals));
  return merge_intervals(std::move(intervals));
}

std::set<SpanId> SpanGraph::compute_required_spans(Gsn floor_gsn, const std::set<Gsn>& kept_gsns) const {
  const std::vector<GsnInterval> superseded_intervals = list_superseded_intervals();
  const auto are_superseded = [&](Gsn first, Gsn last) {
    return std::ranges::any_of(superseded_intervals, [&](const GsnInterval& interval) {
      return interval.after < first && last <= interval.last;
    });
  };
  std::set<Gsn> gsns = list_boundaries();
  std::erase_if(gsns, [&](Gsn gsn) { return gsn < floor_gsn || are_superseded(gsn, gsn); });
  gsns.insert(floor_gsn);
  gsns.insert(kept_gsns.begin(), kept_gsns.end());
  std::set<SpanId> span_ids;
  for (const Gsn gsn : gsns) {
    for (const ImageLayer& layer : find_layers(gsn).value_or(std::vector<ImageLayer>())) {
      span_ids.insert(to_span_id(layer.span->id()));
    }
  }
  for (const Span* log : logs_) {
    const Gsn last_gsn = get_last_gsn(log);
    if (last_gsn >= floor_gsn && !are_superseded(get_next_gsn(get_after_gsn(log)), last_gsn))
      span_ids.insert(to_span_id(log->id()));
  }
  return span_ids;
}

// No merge passes a snapshot, since no image needs the logs on both sides and they expire at different times. The log
// that contains it stays alone, or it would keep the earlier ones from expiring. The logs of an earlier key stay as
// they are, so that this key still opens them.
std::vector<const Span*> SpanGraph::plan_merge(uint64_t key_id) const {
  std::vector<const Span*> sequence;
  for (size_t index = 0; index < logs_.size(); ++index) {
    const Span* log = logs_[index];
    if (log->frames().block().key_id() != key_id) {
      sequence.clear();
      continue;
    }
    const bool has_snapshot = find_snapshot(get_after_gsn(log), get_last_gsn(log), kMaximumGsn) != nullptr;
    if (!has_snapshot) sequence.push_back(log);
    const bool is_last = index + 1 == logs_.size();
    const bool is_complete = has_snapshot || (!is_last && get_after_gsn(logs_[index + 1]) != get_last_gsn(log));
    if (!is_complete && !is_last) continue;
    if (auto logs = select_logs_to_merge(sequence, is_complete); !logs.empty()) return logs;
    sequence.clear();
  }
  return {};
}

}  // namespace tidemark::archive
