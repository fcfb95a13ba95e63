#include "coordinator/workflows/newer_points.h"

#include <algorithm>

#include "coordinator/commands/exports.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

bool is_from_production(const pb::CoordinatorState& state, Gsn gsn) {
  return state.has_newer_points() && get_generation(gsn.term) <= state.newer_points().source_generation();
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

// Returns the final cut of production after `latest`, without the floor, which the served cut contains.
Result<ImageCut> select_production_cut(const GroupSnapshot& group, const ImageCut& latest) {
  const pb::CoordinatorState source_state;
  pb::Retention retention = group.retention;
  remove_pin(retention, kFloorPin);
  return ImageCut::select_final({group.spec, source_state, retention, group.points}, latest);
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

std::optional<ImageCut> select_newer_cut(const GroupSnapshot& group, HostSet excluded_hosts) {
  const pb::CoordinatorState::NewerPoints& record = group.state.newer_points();
  const Pin* served = find_pin(group.retention, kServedPin);
  if (excluded_hosts.empty() || record.generation() == 0 || served == nullptr || served->is_lost()) return std::nullopt;
  // No generation has begun with the first failover's cut.
  if (is_from_production(group.state, group.points.find_latest_point(excluded_hosts).value_or(Point{}).gsn))
    return std::nullopt;
  for (const std::string& host : list_unserved_hosts(group.spec)) {
    if (std::ranges::count(record.omitted_hosts(), host) == 0) excluded_hosts.insert(host);
  }
  std::vector<StreamId> served_ids = list_served_streams(group.spec);
  const size_t removed_count = std::erase_if(
      served_ids, [&](StreamId id) { return excluded_hosts.contains(find_stream(group.spec, id)->host()); });
  const auto is_recorded = [&](StreamId stream_id) { return served->cut().overrides().contains(stream_id); };
  if ((record.is_served_cut_estimated() && removed_count == 0) || !std::ranges::all_of(served_ids, is_recorded))
    return std::nullopt;
  const Result<ImageCut> latest = ImageCut::select_latest(group, excluded_hosts, find_production_end(group.points));
  if (!latest || latest->get_base_gsn() < from_proto(served->cut().point())) return std::nullopt;
  // Trimming can have passed a session that only these exclusions make a part of the final cut.
  ImageCut cut = record.has_valid_sessions() ? select_production_cut(group, *latest).value_or(*latest) : *latest;
  const auto has_newer_content = [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.points.find_summary(stream_id);
    return summary != nullptr &&
           (std::ranges::count(served_ids, stream_id) == 0 ||
            std::min(from_proto(summary->state_write_gsn()), get_stream_gsn(cut.get_gsns(), stream_id)) >
                get_stream_gsn(served->cut(), stream_id));
  };
  if (std::ranges::none_of(cut.list_active_streams(group.spec).value_or(std::vector<StreamId>()), has_newer_content))
    return std::nullopt;
  cut.merge_pinned_cut(group, *served, served_ids);
  return cut;
}

bool has_writes_since_failover(const GroupSnapshot& group) {
  const uint32_t generation =
      group.state.has_newer_points() ? group.state.newer_points().generation() : group.state.served_generation();
  // The revert record that begins a generation has this GSN.
  const Gsn first_gsn = get_next_gsn(get_generation_boundary(generation));
  return std::ranges::any_of(list_served_streams(group.spec), [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.points.find_summary(stream_id);
    return summary != nullptr && from_proto(summary->last_write().gsn()) > first_gsn;
  });
}

std::string describe_unserved_point(const std::string& group, const std::string& when, const HostSet& excluded_hosts) {
  return fmt::format(
      "the volumes keep what was written since the first failover, so they lack the newer writes of production; to "
      "serve those instead, run `failover {} --at {} {}`",
      group, when, format_exclusion_options(excluded_hosts));
}

Result<std::string> check_unrecorded_newer_point(const GroupSnapshot& group, const HostSet& excluded_hosts) {
  if (group.spec.serving_site() != pb::SERVING_SITE_RECOVERY || group.state.has_newer_points()) return "";
  const OfferedPoints& points = group.points;
  // Only an additional exclusion makes a newer point available than the previous failover could select.
  const Gsn end_gsn = find_production_end(points);
  const Gsn common_gsn = points.find_latest_point(list_unserved_hosts(group.spec), end_gsn).value_or(Point{}).gsn;
  const Gsn newer_gsn = points.find_latest_point(excluded_hosts, end_gsn).value_or(Point{}).gsn;
  const auto has_newer_write = [&](StreamId stream_id) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    return common_gsn.is_zero() || summary == nullptr || from_proto(summary->state_write_gsn()) > common_gsn;
  };
  if (newer_gsn <= common_gsn ||
      std::ranges::none_of(points.list_streams_at(newer_gsn, excluded_hosts), has_newer_write))
    return "";
  // Only a failover by version 0.3.0 leaves no such pin, nor a record of whether it had a target.
  if (find_pin(group.retention, kFailbackBasePin) != nullptr || has_writes_since_failover(group))
    return describe_unserved_point(group.spec.name(), format_gsn(newer_gsn), excluded_hosts);
  return make_error(ErrorCode::kFailedPrecondition,
                    "group={} has newer writes of production without hosts={} than it serves; add `--at {}` to serve "
                    "those, or `--at {}` to keep the served data",
                    group.spec.name(), format_names(excluded_hosts), newer_gsn,
                    points.find_latest_point(excluded_hosts).value_or(Point{}).gsn);
}

void record_newer_points(const OfferedPoints& points, GroupDraft& draft, const std::vector<StreamId>& stream_ids) {
  if (!draft.state->has_newer_points()) return;
  const bool is_first_cut =
      is_from_production(*draft.state, get_pin_point(*find_pin(*draft.retention, kFailoverPin)).gsn) &&
      find_pin(*draft.retention, kFailbackBasePin) == nullptr;
  pb::CoordinatorState::NewerPoints& record = *draft.state.edit_value().mutable_newer_points();
  if (is_first_cut || !has_writes_since_failover({*draft.spec, *draft.state, *draft.retention, points}))
    record.set_generation(draft.spec->generation());
  if (!is_first_cut) return;
  record.set_has_valid_sessions(draft.state->tail_rule() == pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS &&
                                draft.state->partly_restored_volume_ids().empty());
  record_served_cut(draft, stream_ids);
}

void record_served_cut(GroupDraft& draft, const std::vector<StreamId>& stream_ids) {
  Pin pin = copy_pin(*find_pin(*draft.retention, kFailoverPin), kServedPin);
  if (!is_from_production(*draft.state, get_pin_point(pin).gsn)) return;
  for (const StreamId stream_id : stream_ids)
    pin.mutable_cut()->mutable_overrides()->insert({stream_id, pin.cut().point()});
  pb::CoordinatorState::NewerPoints& record = *draft.state.edit_value().mutable_newer_points();
  record.clear_is_served_cut_estimated();
  record.clear_omitted_hosts();
  const HostSet served_hosts = list_stream_hosts(*draft.spec, stream_ids);
  for (const std::string& host : list_active_hosts(*draft.spec)) {
    if (!served_hosts.contains(host) && std::ranges::count(pin.excluded_hosts(), host) == 0)
      record.add_omitted_hosts(host);
  }
  set_pin(draft.retention.edit_value(), std::move(pin));
}

void release_newer_points(GroupDraft& draft) {
  draft.state.edit_value().clear_newer_points();
  remove_pin(draft.retention.edit_value(), kServedPin);
}

}  // namespace tidemark::coordinator
