#include "coordinator/workflows/newer_points.h"

#include <algorithm>

#include "coordinator/commands/exports.h"
#include "coordinator/workflows/final_cut.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/partial_rollback.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

constexpr size_t kMaximumNewerHoldCount = 4;
// The cut that was last taken from production, with an override for each of its streams.
const std::string kServedPin = kNewerPinPrefix + "served";

// Hosts that fail together stop milliseconds apart, so it returns only the newest hold and those that add most history.
std::vector<Hold> plan_newer_holds(GroupContext& group, const pb::Cut& cut, const std::vector<StreamId>& stream_ids) {
  std::vector<StreamId> newer_ids = stream_ids;
  std::erase_if(newer_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    return summary == nullptr || from_proto(summary->last_write().gsn()) <= get_stream_gsn(cut, stream_id);
  });
  std::vector<Hold> candidates =
      plan_newest_holds(group, pb::HOLD_CAUSE_FAILOVER, list_stream_hosts(*group.store.get_spec(), newer_ids));
  std::ranges::sort(candidates, {}, [](const Hold& hold) { return hold.point.gsn; });
  std::multimap<Duration, Hold, std::greater<>> holds_by_added_time;
  WallTime previous_time;
  for (const Hold& hold : candidates) {
    const Duration added_time =
        &hold == &candidates.back() ? Duration::max() : hold.point.time - std::exchange(previous_time, hold.point.time);
    if (hold.point.gsn > from_proto(cut.point())) holds_by_added_time.emplace(added_time, hold);
  }
  std::vector<Hold> holds;
  for (const auto& [added_time, hold] : holds_by_added_time) {
    if (holds.size() < kMaximumNewerHoldCount) holds.push_back(hold);
  }
  return holds;
}

bool is_from_production(const pb::CoordinatorState& state, Gsn gsn) {
  const pb::CoordinatorState::NewerPoints& record = state.newer_points();
  return record.has_source_generation() && get_generation(gsn.term) <= record.source_generation();
}

// Pins each host's newest point, and the newest point without each number of the hosts that stopped first.
void pin_newer_points(GroupContext& group, GroupDraft& draft, Gsn served_gsn) {
  const OfferedPoints& points = group.copies.get_points();
  const auto pin_point = [&](Point point, const HostSet& excluded_hosts) {
    const std::string name = kNewerPinPrefix + format_gsn(point.gsn);
    if (point.gsn > served_gsn && find_pin(*draft.retention, name) == nullptr)
      set_pin(draft.retention.edit_value(), make_pin(name, point, excluded_hosts));
  };
  const HostSet hosts = list_stream_hosts(*draft.spec, points.list_streams_at(kMaximumGsn));
  std::multimap<Gsn, std::string> hosts_by_newest_gsn;
  for (const std::string& host : hosts) {
    const Point newest = points.find_latest_point(list_other_hosts(*draft.spec, host)).value_or(Point{});
    hosts_by_newest_gsn.emplace(newest.gsn, host);
  }
  HostSet stopped_hosts;
  for (const auto& [gsn, host] : hosts_by_newest_gsn) {
    stopped_hosts.insert(host);
    if (const std::optional<Point> point = points.find_latest_point(stopped_hosts)) pin_point(*point, stopped_hosts);
  }
  for (const Hold& hold : plan_newest_holds(group, pb::HOLD_CAUSE_FAILOVER, hosts))
    pin_point(hold.point, hold.excluded_hosts);
}

// Returns the GSN that ends the last generation in which a splitter wrote one of the streams.
Gsn find_production_end(const OfferedPoints& points) {
  Gsn end;
  for (const StreamId stream_id : points.list_streams_at(kMaximumGsn)) {
    if (const pb::StreamSummary* summary = points.find_summary(stream_id))
      end = std::max(end, get_production_end_gsn(*summary));
  }
  return end;
}

// Returns the final cut of production after `point`, without the floor, which the served cut contains.
Selection select_production_cut(const OfferedPoints& points, const GroupDraft& draft, Point point,
                                const HostSet& excluded_hosts, bool uses_sessions) {
  pb::CoordinatorState state;
  if (!uses_sessions) state.set_tail_rule(pb::CoordinatorState::TAIL_RULE_NONE);
  pb::Retention retention = *draft.retention;
  remove_pin(retention, kFloorPin);
  Selection selection{make_pin(kFailoverPin, point, excluded_hosts),
                      list_final_streams(points, state, retention, point.gsn, excluded_hosts)};
  *selection.pin.mutable_cut() = compute_final_cut(points, state, retention, point.gsn, selection.stream_ids);
  return selection;
}

// Adds the writes and the streams that only `served` has. The union of two consistent cuts is consistent.
void merge_served_cut(Selection& selection, const pb::Cut& served, const std::vector<StreamId>& served_ids) {
  pb::Cut& cut = *selection.pin.mutable_cut();
  for (const StreamId stream_id : served_ids) {
    const bool is_selected = std::ranges::count(selection.stream_ids, stream_id) > 0;
    if (!is_selected) selection.stream_ids.push_back(stream_id);
    if (!is_selected || get_stream_gsn(served, stream_id) > get_stream_gsn(cut, stream_id))
      (*cut.mutable_overrides())[stream_id] = to_proto(get_stream_gsn(served, stream_id));
  }
}

// Returns the hosts that have an excluded stream and no served one.
HostSet list_unserved_hosts(const pb::GroupSpec& spec) {
  const HostSet served_hosts = list_stream_hosts(spec, list_served_streams(spec));
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.is_excluded() && !served_hosts.contains(stream.host())) hosts.insert(stream.host());
  }
  return hosts;
}

}  // namespace

void hold_newer_points(GroupContext& group, GroupDraft& draft, const pb::Cut& cut,
                       const std::vector<StreamId>& stream_ids) {
  for (const Hold& hold : plan_newer_holds(group, cut, stream_ids)) {
    std::string name = hold_point(group, draft, hold);
    add_unique_element(*draft.state.edit_value().mutable_failover()->mutable_newer_bookmarks(), std::move(name));
  }
}

std::optional<Selection> select_newer_cut(GroupContext& group, const GroupDraft& draft, HostSet excluded_hosts) {
  const pb::CoordinatorState::NewerPoints& record = draft.state->newer_points();
  const Pin* served = find_pin(*draft.retention, record.has_source_generation() ? kServedPin : kFailbackBasePin);
  if (excluded_hosts.empty() || record.generation() == 0 || served == nullptr || served->is_lost()) return std::nullopt;
  const OfferedPoints& points = group.copies.get_points();
  // No generation has begun with the first failover's cut.
  if (is_from_production(*draft.state, points.find_latest_point(excluded_hosts).value_or(Point{}).gsn))
    return std::nullopt;
  std::vector<StreamId> served_ids = list_served_streams(*draft.spec);
  const HostSet served_hosts = list_stream_hosts(*draft.spec, served_ids);
  // The pin that stands for the served cut of version 0.4.0 does not show which exclusions it has applied already.
  const auto is_served = [&](const std::string& host) { return served_hosts.contains(host); };
  if (!record.has_source_generation() && std::ranges::none_of(excluded_hosts, is_served)) return std::nullopt;
  for (const std::string& host : list_unserved_hosts(*draft.spec)) {
    if (std::ranges::count(record.omitted_hosts(), host) == 0) excluded_hosts.insert(host);
  }
  std::erase_if(served_ids, [&](StreamId id) { return excluded_hosts.contains(find_stream(*draft.spec, id)->host()); });
  const auto is_recorded = [&](StreamId stream_id) { return served->cut().overrides().contains(stream_id); };
  if (record.has_source_generation() && !std::ranges::all_of(served_ids, is_recorded)) return std::nullopt;
  const std::optional<OfferedRange> range = points.find_range_at_or_before(find_production_end(points), excluded_hosts);
  if (!range || range->last.gsn < from_proto(served->cut().point())) return std::nullopt;
  // Trimming can have passed a session that only these exclusions make a part of the final cut.
  for (const bool uses_sessions : {record.has_valid_sessions(), false}) {
    Selection selection = select_production_cut(points, draft, range->last, excluded_hosts, uses_sessions);
    const auto has_newer_content = [&](StreamId stream_id) {
      const Gsn last_write = from_proto(points.find_summary(stream_id)->state_write_gsn());
      return std::ranges::count(served_ids, stream_id) == 0 ||
             std::min(last_write, get_stream_gsn(selection.pin.cut(), stream_id)) >
                 get_stream_gsn(served->cut(), stream_id);
    };
    if (std::ranges::none_of(selection.stream_ids, has_newer_content)) break;
    merge_served_cut(selection, served->cut(), served_ids);
    if (check_cut_is_readable(*draft.retention, selection.pin.cut(), selection.stream_ids)) return selection;
  }
  return std::nullopt;
}

bool has_writes_since_failover(GroupContext& group, const GroupDraft& draft) {
  // The revert record that begins a generation has this GSN.
  const Gsn first_gsn{get_generation_base(draft.state->newer_points().generation()), 1};
  return std::ranges::any_of(list_served_streams(*draft.spec), [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    return summary != nullptr && from_proto(summary->last_write().gsn()) > first_gsn;
  });
}

std::string describe_unserved_point(const std::string& group, const std::string& when, const HostSet& excluded_hosts) {
  return fmt::format(
      "the volumes keep what was written since the first failover, so they lack the newer writes of production; to "
      "serve those instead, run `failover {} --at {} {}`",
      group, when, format_exclusion_options(excluded_hosts));
}

std::string describe_unrecorded_newer_point(GroupContext& group, const HostSet& excluded_hosts) {
  if (group.store.get_spec()->serving_site() != pb::SERVING_SITE_RECOVERY ||
      group.store.get_state()->has_newer_points())
    return "";
  const OfferedPoints& points = group.copies.get_points();
  // Only an additional exclusion makes a newer point available than the previous failover could select.
  const std::optional<OfferedRange> common =
      points.find_range_at_or_before(find_production_end(points), list_unserved_hosts(*group.store.get_spec()));
  const std::optional<OfferedRange> newer = points.find_range_at_or_before(find_production_end(points), excluded_hosts);
  if (!newer || (common && newer->last.gsn <= common->last.gsn)) return "";
  const auto has_newer_write = [&](StreamId stream_id) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    return !common || summary == nullptr || from_proto(summary->state_write_gsn()) > common->last.gsn;
  };
  if (std::ranges::none_of(points.list_streams_at(newer->last.gsn, excluded_hosts), has_newer_write)) return "";
  return describe_unserved_point(group.get_name(), format_gsn(newer->last.gsn), excluded_hosts);
}

void record_newer_points(GroupContext& group, GroupDraft& draft, const Selection& served) {
  if (!draft.state->has_newer_points()) return;
  const Gsn served_gsn = from_proto(served.pin.cut().point());
  const bool is_first_cut =
      is_from_production(*draft.state, served_gsn) && find_pin(*draft.retention, kFailbackBasePin) == nullptr;
  pb::CoordinatorState::NewerPoints& record = *draft.state.edit_value().mutable_newer_points();
  if (is_first_cut || !has_writes_since_failover(group, draft)) record.set_generation(draft.spec->generation());
  if (!is_first_cut) return;
  record.set_has_valid_sessions(draft.state->tail_rule() == pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS &&
                                !has_partly_restored_volumes(*draft.state));
  record_served_cut(draft, served);
  pin_newer_points(group, draft, served_gsn);
}

void record_served_cut(GroupDraft& draft, const Selection& served) {
  if (!draft.state->has_newer_points() || !is_from_production(*draft.state, from_proto(served.pin.cut().point())))
    return;
  Pin pin = served.pin;
  pin.set_name(kServedPin);
  for (const StreamId stream_id : served.stream_ids)
    (*pin.mutable_cut()->mutable_overrides())[stream_id] = to_proto(get_stream_gsn(served.pin.cut(), stream_id));
  set_pin(draft.retention.edit_value(), std::move(pin));
  pb::CoordinatorState::NewerPoints& record = *draft.state.edit_value().mutable_newer_points();
  record.clear_omitted_hosts();
  const HostSet served_hosts = list_stream_hosts(*draft.spec, served.stream_ids);
  for (const std::string& host : list_active_hosts(*draft.spec)) {
    if (!served_hosts.contains(host) && std::ranges::count(served.pin.excluded_hosts(), host) == 0)
      record.add_omitted_hosts(host);
  }
}

void release_newer_points(GroupDraft& draft) {
  draft.state.edit_value().clear_newer_points();
  erase_elements(*draft.retention.edit_value().mutable_pins(),
                 [](const Pin& pin) { return pin.name().starts_with(kNewerPinPrefix); });
}

}  // namespace tidemark::coordinator
