#include "coordinator/workflows/failover.h"

#include <algorithm>

#include "coordinator/commands/arguments.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/takeover_vote.h"
#include "coordinator/pairing/unsaved_content.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/failover_planner.h"
#include "coordinator/workflows/failover_result.h"
#include "coordinator/workflows/failover_steps.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/possible_restore.h"
#include "coordinator/workflows/restore_steps.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kServingTimeout = 60s;

// False if an old disk lacks the stream's first batch of the generation.
bool has_generation_begun(JournaledGroup& group, StreamId stream_id) {
  const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
  return summary == nullptr || get_generation(summary->highest_gsn().term()) >= group.store.get_spec()->generation();
}

// A full disk accepts only the first watermark of each writer, and those of two streams have no common point.
bool have_writers_begun_on_full_disk(JournaledGroup& group, uint64_t base_term) {
  bool has_full_disk = false;
  for (const StreamId stream_id : list_served_streams(*group.store.get_spec())) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    if (summary == nullptr || summary->highest_gsn().term() <= base_term) return false;
    const auto* report = group.copies.find_report(group.store.get_copy_set(stream_id)->primary());
    has_full_disk |= report != nullptr && report->reply.is_disk_full();
  }
  return has_full_disk;
}

}  // namespace

Task<Result<Json>> add_served_volumes(JournaledGroup& group, Json result) {
  // A point of a later term shows that every volume's writer has opened a range under the recovery site's sequencer.
  const uint32_t generation = group.store.get_spec()->generation();
  const uint64_t base_term = get_generation_base(generation);
  const bool has_point = co_await wait_until(group.runtime, group.changed, kServingTimeout, [&] {
    return group.copies.get_points().find_latest_point().value_or(Point{}).gsn.term > base_term ||
           have_writers_begun_on_full_disk(group, base_term);
  });
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  const bool is_serving = has_point && co_await wait_for_primaries(group, stream_ids, kServingTimeout);
  // The points of another generation show nothing about this one, and `result` does not describe its volumes.
  if (group.store.get_spec()->generation() != generation) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the failover of group={} was followed by another operation; see `group status` and `event list`",
        group.get_name());
  }
  if (!is_serving) {
    co_return make_error(ErrorCode::kTimeout,
                         "group={} is failed over, but some of its volumes are not served; `group status` has the "
                         "cause, and `failover` prints the volumes once that is repaired; {}",
                         group.get_name(), summarize_failover_result(result));
  }
  result["volumes"] = describe_served_volumes(group);
  result["excluded_volumes"] = list_volumes_outside(*group.store.get_spec(), stream_ids);
  co_return result;
}

// Returns the problem of a stream that can offer no point, so that a drain would only block the clients.
std::optional<std::string> find_refused_stream(const ReplicatedGroup& group, const HostSet& excluded_hosts) {
  const auto spec = group.store.get_spec();
  const auto problems = list_refused_streams(group.source, *spec, excluded_hosts);
  if (problems.empty() || spec->serving_site() != pb::SERVING_SITE_SOURCE) return std::nullopt;
  return problems.begin()->second;
}

Task<Status> check_hosts_can_drain(ReplicatedGroup& group, HostSet excluded_hosts) {
  constexpr Duration kReportTimeout = 5s;  // The last report can precede a repair.
  co_await wait_until(group.runtime, group.changed, kReportTimeout,
                      [&] { return !find_refused_stream(group, excluded_hosts); });
  const std::optional<std::string> problem = find_refused_stream(group, excluded_hosts);
  if (!problem) co_return Status();
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "a planned failover of group={} needs every volume; correct this, exclude the host, or omit --planned: {}",
      group.get_name(), *problem);
}

Status check_no_volume_is_joining(const pb::GroupSpec& spec, const HostSet& excluded_hosts) {
  const std::set<std::string> names = list_omitted_volumes(spec, list_required_streams(spec), excluded_hosts);
  if (names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a planned failover of group={} needs every volume, and volumes={} have not finished their initial "
                    "copy; wait for `volume add`, remove them, exclude their hosts, or omit --planned",
                    spec.name(), format_names(names));
}

Task<Result<FailoverPlan>> plan_failover(RestorableGroup& group, AdminRequest request) {
  FailoverPlan plan{.is_planned = request.has_flag("planned"),
                    .has_current_disks = request.has_flag("disks_not_restored")};
  const std::string when = request.find_argument("at").value_or(kLatestPointName);
  if (plan.is_planned && when != kLatestPointName) {
    co_return make_error(ErrorCode::kInvalidArgument, "a planned failover keeps every write, so at={} does not apply",
                         when);
  }
  CO_ASSIGN_OR_RETURN(plan.excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  if (plan.is_planned) CO_RETURN_IF_ERROR(co_await check_hosts_can_drain(group, plan.excluded_hosts));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_failover_point(group, when, plan.excluded_hosts));
  const bool is_archived = !group.copies.get_points().find_latest_point(plan.excluded_hosts);
  if (when != kLatestPointName || (is_archived && !plan.is_planned)) plan.target = resolved.point;
  plan.resolution = resolved;
  if (plan.target && group.store.get_spec()->serving_site() == pb::SERVING_SITE_RECOVERY)
    CO_RETURN_IF_ERROR(check_automatic_hold_count(group.store));
  if (plan.target) co_return plan;
  if (!plan.is_planned && !plan.has_current_disks)
    CO_RETURN_IF_ERROR(check_current_final_cut_is_certain(group, plan.excluded_hosts));
  if (plan.is_planned) plan.resolution.warning.clear();  // It serves a later point.
  CO_ASSIGN_OR_RETURN(const std::string warning,
                      check_unrecorded_newer_point(group.get_snapshot(), plan.excluded_hosts));
  if (!warning.empty() && !plan.resolution.warning.empty()) plan.resolution.warning += "; ";
  plan.resolution.warning += warning;
  co_return plan;
}

bool is_failover_finished(JournaledGroup& group, const FailoverPlan& plan) {
  const auto spec = group.store.get_spec();
  const HostSet served_hosts = list_stream_hosts(*spec, list_served_streams(*spec));
  const auto is_served = [&](const std::string& host) { return served_hosts.contains(host); };
  const GroupSnapshot snapshot = group.get_snapshot();
  return !plan.target && spec->serving_site() == pb::SERVING_SITE_RECOVERY &&
         std::ranges::none_of(plan.excluded_hosts, is_served) &&
         (has_writes_since_failover(snapshot) || !select_newer_cut(snapshot, plan.excluded_hosts)) &&
         std::ranges::all_of(list_served_streams(*spec), std::bind_front(has_generation_begun, std::ref(group)));
}

Status check_finished_failover(GroupStore& store, const FailoverPlan& plan) {
  if (!plan.is_planned) return {};
  const auto spec = store.get_spec();
  const auto is_left_behind = [&](const pb::StreamSpec& stream) {
    return is_active(stream) && stream.is_excluded() && !plan.excluded_hosts.contains(stream.host());
  };
  if (store.get_state()->is_source_drained() && std::ranges::none_of(spec->streams(), is_left_behind)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "group={} has already failed over without draining every host, so the served volumes may lack "
                    "writes of production; see `event list`, and `group status` for the URIs",
                    store.get_group_name());
}

Json describe_finished_failover(JournaledGroup& group, const FailoverPlan& plan) {
  // The newest point would hide how much that failover has lost. A failback that has begun has replaced its result.
  const Json stored = parse_json_object(group.store.get_state()->last_command().result_json()).value_or(Json::object());
  const auto retention = group.store.get_retention();
  const Pin* base = find_pin(*retention, kFailbackBasePin);
  Json result = stored.contains("point") && stored.contains("time")
                    ? Json{{"point", stored["point"]}, {"time", stored["time"]}}
                    : describe_point(base != nullptr ? get_pin_point(*base) : Point{});
  result["already_failed_over"] = true;
  if (const std::optional<ImageCut> newer = select_newer_cut(group.get_snapshot(), plan.excluded_hosts)) {
    result["warnings"].push_back(
        describe_unserved_point(group.get_name(), format_gsn(newer->get_base_gsn()), newer->get_excluded_hosts()));
  }
  return result;
}

Status add_failover_intent(RestorableGroup& group, GroupDraft& draft, const AdminRequest& request,
                           const FailoverPlan& plan) {
  RETURN_IF_ERROR(check_direction_is_active(*draft.spec, "a failover"));
  adopt_forced_takeover(group, draft);
  RETURN_IF_ERROR(check_no_paired_takeover(*draft.spec, *draft.state));
  if (!plan.target && precedes_failover(*draft.spec, *draft.state))
    RETURN_IF_ERROR(check_journal_is_current(group.get_snapshot(draft), plan.excluded_hosts));
  if (!plan.is_planned) record_newer_standby_hosts(group.get_snapshot(draft), draft);
  const std::optional<Point> latest = group.copies.get_points().find_latest_point(plan.excluded_hosts);
  const Point point = plan.target.value_or(latest.value_or(Point{}));
  ASSIGN_OR_RETURN(const ImageCut cut, select_cut(group, draft, point, plan.excluded_hosts));
  RETURN_IF_ERROR(cut.list_active_streams(*draft.spec));
  if (plan.is_planned) {
    RETURN_IF_ERROR(check_source_is_replicating(*draft.spec, "a planned failover"));
    RETURN_IF_ERROR(check_no_volume_is_joining(*draft.spec, plan.excluded_hosts));
  }
  if (plan.has_current_disks) draft.retention.edit_value().clear_possible_restore();
  if (draft.state->has_failover()) TIDEMARK_PROBE("coordinator_failover_superseded");
  set_pin(draft.retention.edit_value(), cut.build_pin(kFailoverPin));
  record_command(draft, request, plan.resolution);
  // Until the drained cut has been served, a failover with other exclusions can resolve to an earlier one.
  if (plan.target || find_pin(*draft.retention, kFailbackBasePin) == nullptr)
    draft.state.edit_value().set_is_source_drained(false);
  pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover() = {};
  *intent.mutable_latest_arrival() = to_proto(group.copies.get_latest_arrival());
  intent.set_id(group.runtime.generate_random());
  intent.mutable_excluded_hosts()->Add(plan.excluded_hosts.begin(), plan.excluded_hosts.end());
  if (plan.target) *intent.mutable_target_cut() = cut.encode();
  if (plan.is_planned) {
    intent.set_phase(pb::FailoverIntent::PHASE_DRAINING);
    draft.spec.edit_value().set_is_quiesced(true);
  } else {
    start_failover_generation(draft);
  }
  if (plan.target) end_all_exports(draft.spec.edit_value());
  return {};
}

void repeat_failover(StoredGroup& group, GroupDraft& draft) {
  pb::FailoverIntent intent = draft.state->failover();
  if (!draft.state->has_failover()) {
    const HostSet served_hosts = list_stream_hosts(*draft.spec, list_served_streams(*draft.spec));
    for (const std::string& host : list_active_hosts(*draft.spec)) {
      if (!served_hosts.contains(host)) intent.add_excluded_hosts(host);
    }
  }
  intent.set_id(group.runtime.generate_random());
  intent.clear_first_point();
  intent.clear_drained_gsn();
  *draft.state.edit_value().mutable_failover() = std::move(intent);
  record_command(draft, AdminRequest());
  draft.state.edit_value().set_is_source_drained(false);
  start_failover_generation(draft);
}

void add_failover_after_loss(StoredGroup& group, GroupDraft& draft) {
  if (!draft.state->has_failover()) repeat_failover(group, draft);
  end_all_exports(draft.spec.edit_value());
}

}  // namespace tidemark::coordinator
