#include "coordinator/workflows/final_cut.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "control/copy_restarts.h"

namespace tidemark::coordinator {
namespace {

// Returns 0 if there is none.
uint32_t find_newest_common_revision(const OfferedPoints& points, const std::vector<StreamId>& stream_ids) {
  std::map<uint32_t, size_t, std::greater<>> stream_counts;
  for (const StreamId stream_id : stream_ids) {
    for (const pb::SyncSession& session : points.find_summary(stream_id)->sync_sessions()) {
      ++stream_counts[session.revision()];
    }
  }
  for (const auto& [revision, stream_count] : stream_counts) {
    if (stream_count == stream_ids.size()) return revision;
  }
  return 0;
}

}  // namespace

std::vector<StreamId> list_truncated_streams(const pb::Retention& retention, Gsn latest,
                                             std::vector<StreamId> stream_ids) {
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    return from_proto(get_adoption(retention, stream_id).highest_lost_gsn()) <= latest;
  });
  return stream_ids;
}

pb::Cut compute_final_cut(const OfferedPoints& points, const pb::CoordinatorState& state,
                          const pb::Retention& retention, Gsn latest, const std::vector<StreamId>& stream_ids) {
  const bool uses_sessions = state.tail_rule() == pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS;
  const uint32_t revision = uses_sessions ? find_newest_common_revision(points, stream_ids) : 0;
  const Pin* floor = find_pin(retention, kFloorPin);
  pb::Cut cut;
  *cut.mutable_point() = to_proto(latest);
  if (!list_truncated_streams(retention, latest, stream_ids).empty()) return cut;
  // The other streams' later writes may depend on withdrawn ones.
  const auto has_later_withdrawal = [&](StreamId stream_id) {
    const auto& withdrawn = points.find_summary(stream_id)->withdrawn();
    return !withdrawn.empty() && from_proto(withdrawn.rbegin()->last()) > latest;
  };
  if (std::ranges::any_of(stream_ids, has_later_withdrawal)) return cut;
  for (const StreamId stream_id : stream_ids) {
    const pb::StreamSummary& summary = *points.find_summary(stream_id);
    if (from_proto(summary.last_write().gsn()) <= latest) continue;
    Gsn end = latest;
    if (floor != nullptr && floor->cut().overrides().contains(stream_id)) {
      end = std::max(end, get_stream_gsn(floor->cut(), stream_id));
    }
    for (const pb::SyncSession& session : summary.sync_sessions()) {
      if (session.revision() == revision) end = std::max(end, from_proto(session.end()));
    }
    if (end > latest) (*cut.mutable_overrides())[stream_id] = to_proto(end);
  }
  return cut;
}

std::vector<Pin> list_session_pins(const OfferedPoints& points, Point latest, const pb::Cut& trim_cut) {
  std::vector<Pin> pins;
  for (const StreamId stream_id : points.list_streams_at(latest.gsn)) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    if (summary == nullptr) continue;
    size_t pin_index = 0;
    for (const pb::SyncSession& session : summary->sync_sessions()) {
      const Gsn end = from_proto(session.end());
      if (end <= latest.gsn || end >= get_stream_gsn(trim_cut, stream_id)) continue;
      TIDEMARK_PROBE("coordinator_session_end_pinned");
      if (pin_index == pins.size()) pins.push_back(make_pin(kFinalPinPrefix + std::to_string(pin_index), latest));
      (*pins[pin_index++].mutable_cut()->mutable_overrides())[stream_id] = session.end();
    }
  }
  return pins;
}

void advance_minimum_gsn(pb::Retention& retention, const OfferedPoints& points, Point latest,
                         const std::vector<StreamId>& stream_ids) {
  if (stream_ids.empty()) return;
  const Pin* previous = find_pin(retention, kFloorPin);
  Pin floor = previous != nullptr ? *previous : make_pin(kFloorPin, latest);
  for (const StreamId stream_id : stream_ids) {
    if (const pb::StreamSummary* summary = points.find_summary(stream_id)) {
      (*floor.mutable_cut()->mutable_overrides())[stream_id] = summary->highest_gsn();
    }
  }
  set_pin(retention, std::move(floor));
}

void advance_minimum_gsn_to_final_cut(pb::Retention& retention, const OfferedPoints& points,
                                      const pb::CoordinatorState& state, Point latest) {
  Pin floor = make_pin(kFloorPin, latest);
  *floor.mutable_cut() = compute_final_cut(points, state, retention, latest.gsn, points.list_streams_at(latest.gsn));
  if (!floor.cut().overrides().empty()) set_pin(retention, std::move(floor));
}

void release_floor(pb::Retention& retention, Gsn latest) {
  const Pin* floor = find_pin(retention, kFloorPin);
  const auto is_contained = [&](const auto& entry) { return from_proto(entry.second) <= latest; };
  if (floor != nullptr && std::all_of(floor->cut().overrides().begin(), floor->cut().overrides().end(), is_contained)) {
    remove_pin(retention, kFloorPin);
  }
}

}  // namespace tidemark::coordinator
