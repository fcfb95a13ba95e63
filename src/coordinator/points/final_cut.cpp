#include "coordinator/points/final_cut.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "control/copy_restarts.h"

namespace tidemark::coordinator {
namespace {

// A session that is not among this many newest ones of its summary is pinned, well before the summary drops it.
constexpr int kUnpinnedSessionCount = 4;

PinId get_session_pin_id(uint32_t revision) {
  return {pb::PIN_OWNER_SESSION_END, fmt::format("revision-{}", revision)};
}

// Returns the revisions that the summary of some stream of `stream_ids` has.
std::set<uint32_t> list_revisions(const OfferedPoints& points, const std::vector<StreamId>& stream_ids) {
  std::set<uint32_t> revisions;
  for (const StreamId stream_id : stream_ids) {
    for (const pb::SyncSession& session : points.find_summary(stream_id)->sync_sessions())
      revisions.insert(session.revision());
  }
  return revisions;
}

// Returns the end of the stream's last session of `revision`, or nullopt if it has begun none.
std::optional<Gsn> find_session_end(const OfferedPoints& points, const pb::Retention& retention, StreamId stream_id,
                                    uint32_t revision) {
  const auto& sessions = points.find_summary(stream_id)->sync_sessions();
  const auto session = std::ranges::find(sessions, revision, &pb::SyncSession::revision);
  if (session != sessions.end()) return from_proto(session->end());
  if (sessions.empty() || sessions.begin()->revision() < revision) return std::nullopt;
  const Pin* pin = find_pin(retention, get_session_pin_id(revision));
  if (pin == nullptr || !pin->cut().overrides().contains(stream_id)) return std::nullopt;
  return get_stream_gsn(pin->cut(), stream_id);
}

// Returns 0 if there is none.
uint32_t find_newest_common_revision(const OfferedPoints& points, const pb::CoordinatorState& state,
                                     const pb::Retention& retention, const std::vector<StreamId>& stream_ids) {
  if (state.tail_rule() != pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS) return 0;
  for (const uint32_t revision : list_revisions(points, stream_ids) | std::views::reverse) {
    const auto has_begun = [&](StreamId id) { return find_session_end(points, retention, id, revision).has_value(); };
    if (std::ranges::all_of(stream_ids, has_begun)) return revision;
  }
  return 0;
}

// Whether the streams' writes after `latest` may depend on writes that are lost or withdrawn.
bool has_lost_dependencies(const OfferedPoints& points, const pb::CoordinatorState& state,
                           const pb::Retention& retention, Gsn latest, const std::vector<StreamId>& stream_ids) {
  const auto has_later_withdrawal = [&](StreamId stream_id) {
    const auto& withdrawn = points.find_summary(stream_id)->withdrawn();
    return !withdrawn.empty() && from_proto(withdrawn.rbegin()->last()) > latest;
  };
  return !list_truncated_streams(points, retention, latest, stream_ids).empty() ||
         !list_unconfirmed_dependencies(points, state, retention, latest, stream_ids).empty() ||
         std::ranges::any_of(stream_ids, has_later_withdrawal);
}

// Returns the stream's part of the final cut, or zero if it has neither a floor nor a session of `revision`.
Gsn get_final_gsn(const OfferedPoints& points, const pb::Retention& retention, StreamId stream_id, uint32_t revision) {
  const Gsn session_end = find_session_end(points, retention, stream_id, revision).value_or(Gsn());
  const Pin* floor = find_pin(retention, kFloorPin);
  if (floor == nullptr || !floor->cut().overrides().contains(stream_id)) return session_end;
  return std::max(session_end, get_stream_gsn(floor->cut(), stream_id));
}

// Returns the streams in the group that have a summary.
std::vector<StreamId> list_known_streams(const OfferedPoints& points, const HostSet& excluded_hosts) {
  std::vector<StreamId> stream_ids = points.list_streams_at(kMaximumGsn, excluded_hosts);
  std::erase_if(stream_ids, [&](StreamId stream_id) { return points.find_summary(stream_id) == nullptr; });
  return stream_ids;
}

std::set<StreamId> list_point_streams(const OfferedPoints& points, Gsn point) {
  const std::vector<StreamId> stream_ids = points.list_streams_at(point);
  return {stream_ids.begin(), stream_ids.end()};
}

}  // namespace

std::vector<StreamId> list_truncated_streams(const OfferedPoints& points, const pb::Retention& retention, Gsn latest,
                                             std::vector<StreamId> stream_ids) {
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    // A restore of the whole site also rewinds the adoptions, so only the hosts know of that loss.
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    return from_proto(get_adoption(retention, stream_id).highest_lost_gsn()) <= latest &&
           (summary == nullptr || from_proto(summary->history_loss_gsn()) <= latest);
  });
  return stream_ids;
}

std::vector<StreamId> list_unconfirmed_dependencies(const OfferedPoints& points, const pb::CoordinatorState& state,
                                                    const pb::Retention& retention, Gsn latest,
                                                    std::vector<StreamId> stream_ids) {
  const pb::Retention::PossibleRestore& restore = retention.possible_restore();
  if (!restore.may_have_later_writes() || get_generation(latest.term) > restore.generation()) return {};
  const uint32_t revision = find_newest_common_revision(points, state, retention, stream_ids);
  std::set<StreamId> writing_ids;
  for (const StreamId stream_id : stream_ids) {
    if (from_proto(points.find_summary(stream_id)->last_write().gsn()) > latest &&
        find_session_end(points, retention, stream_id, revision) > latest)
      writing_ids.insert(stream_id);
  }
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    const bool has_other_writer = writing_ids.size() > writing_ids.count(stream_id);
    return !has_other_writer || std::ranges::count(restore.unconfirmed_stream_ids(), stream_id) == 0;
  });
  return stream_ids;
}

std::vector<StreamId> list_final_streams(const OfferedPoints& points, const pb::CoordinatorState& state,
                                         const pb::Retention& retention, Gsn latest, const HostSet& excluded_hosts) {
  const std::set<StreamId> point_ids = list_point_streams(points, latest);
  std::vector<StreamId> stream_ids;
  std::vector<StreamId> later_ids;
  for (const StreamId stream_id : list_known_streams(points, excluded_hosts))
    (point_ids.contains(stream_id) ? stream_ids : later_ids).push_back(stream_id);
  if (has_lost_dependencies(points, state, retention, latest, stream_ids)) return stream_ids;
  const uint32_t revision = find_newest_common_revision(points, state, retention, stream_ids);
  for (const StreamId stream_id : later_ids) {
    if (find_session_end(points, retention, stream_id, revision) > latest &&
        !has_lost_dependencies(points, state, retention, latest, {stream_id})) {
      TIDEMARK_PROBE("coordinator_later_stream_included");
      stream_ids.push_back(stream_id);
    }
  }
  return stream_ids;
}

pb::Cut compute_final_cut(const OfferedPoints& points, const pb::CoordinatorState& state,
                          const pb::Retention& retention, Gsn latest, const std::vector<StreamId>& stream_ids) {
  pb::Cut cut = make_cut(latest);
  if (has_lost_dependencies(points, state, retention, latest, stream_ids)) return cut;
  const uint32_t revision = find_newest_common_revision(points, state, retention, stream_ids);
  const std::set<StreamId> point_ids = list_point_streams(points, latest);
  for (const StreamId stream_id : stream_ids) {
    if (point_ids.contains(stream_id) && from_proto(points.find_summary(stream_id)->last_write().gsn()) <= latest)
      continue;
    const Gsn end = get_final_gsn(points, retention, stream_id, revision);
    if (end > latest) (*cut.mutable_overrides())[stream_id] = to_proto(end);
  }
  return cut;
}

std::vector<Pin> compute_session_pins(const pb::Retention& retention, const OfferedPoints& points, Point latest,
                                      const pb::Cut& trim_cut) {
  const std::vector<StreamId> stream_ids = list_known_streams(points, {});
  std::vector<Pin> pins;
  for (const uint32_t revision : list_revisions(points, stream_ids)) {
    Pin pin = make_pin(get_session_pin_id(revision), latest);
    bool is_needed = false;
    for (const StreamId stream_id : stream_ids) {
      const std::optional<Gsn> end = find_session_end(points, retention, stream_id, revision);
      if (!end) continue;
      is_needed = is_needed || *end > latest.gsn;
      const auto& sessions = points.find_summary(stream_id)->sync_sessions();
      const bool is_old = std::ranges::count_if(sessions, [&](const pb::SyncSession& session) {
                            return session.revision() > revision;
                          }) >= kUnpinnedSessionCount;
      if (is_old || (*end > latest.gsn && *end < get_stream_gsn(trim_cut, stream_id)))
        (*pin.mutable_cut()->mutable_overrides())[stream_id] = to_proto(std::max(*end, latest.gsn));
    }
    if (is_needed && !pin.cut().overrides().empty()) pins.push_back(std::move(pin));
  }
  if (!pins.empty()) TIDEMARK_PROBE("coordinator_session_end_pinned");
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
  *floor.mutable_cut() =
      compute_final_cut(points, state, retention, latest.gsn, list_final_streams(points, state, retention, latest.gsn));
  if (!floor.cut().overrides().empty()) set_pin(retention, std::move(floor));
}

}  // namespace tidemark::coordinator
