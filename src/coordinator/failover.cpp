#include "coordinator/failover.h"

#include <algorithm>

#include "coordinator/arguments.h"
#include "coordinator/command_record.h"
#include "coordinator/exports.h"
#include "coordinator/fencing.h"
#include "coordinator/final_cut.h"
#include "coordinator/history_withdrawal.h"
#include "coordinator/host_progress.h"
#include "coordinator/point_resolver.h"
#include "coordinator/restore_steps.h"
#include "coordinator/stream_calls.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kQuiesceTimeout = 15s;
constexpr Duration kDrainTimeout = 120s;
constexpr Duration kServingTimeout = 60s;

HostSet get_excluded_hosts(const pb::CoordinatorState& state) { return to_host_set(state.failover().excluded_hosts()); }

std::vector<StreamId> list_included_streams(const pb::GroupSpec& spec, const HostSet& excluded_hosts) {
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_required_at(stream, kMaximumGsn) && !excluded_hosts.contains(stream.host()))
      stream_ids.push_back(stream.id());
  }
  return stream_ids;
}

// Returns the streams of the image at `point` that can still be served.
Result<std::vector<StreamId>> list_servable_streams(GroupContext& group, Gsn point, const HostSet& excluded_hosts) {
  const auto spec = group.store.get_spec();
  std::vector<StreamId> stream_ids = group.copies.get_points().list_streams_at(point, excluded_hosts);
  std::erase_if(stream_ids, [&](StreamId stream_id) { return !is_active(*find_stream(*spec, stream_id)); });
  if (stream_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "every volume of point={} has been removed from group={}; use `image open` to read it", point,
                      group.get_name());
  }
  return stream_ids;
}

void commit_new_generation(GroupDraft& draft) {
  remove_restore(draft);
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.set_generation(spec.generation() + 1);
  spec.set_serving_site(pb::SERVING_SITE_NONE);
  spec.set_is_quiesced(false);
  draft.state.edit_value().mutable_failover()->set_is_draining(false);
}

void remove_failover(GroupDraft& draft) {
  draft.state.edit_value().clear_failover();
  draft.spec.edit_value().set_is_quiesced(false);
  remove_pin(draft.retention.edit_value(), kFailoverPin);
}

Task<Status> wait_for_drained_hosts(GroupContext& group, HostSet excluded_hosts) {
  const auto spec = group.store.get_spec();
  const HostSet hosts = list_stream_hosts(*spec, list_included_streams(*spec, excluded_hosts));
  const HostSet pending_hosts = co_await wait_for_hosts_to_apply_spec(group, hosts, kQuiesceTimeout);
  if (!pending_hosts.empty()) {
    co_return make_error(ErrorCode::kTimeout, "hosts={} did not confirm that they stopped writing",
                         format_names(pending_hosts));
  }
  CO_RETURN_IF_ERROR(co_await capture_point(group, excluded_hosts, kDrainTimeout));
  co_return Status{};
}

Task<Status> drain_source(GroupContext& group) {
  const Status drained = co_await wait_for_drained_hosts(group, get_excluded_hosts(*group.store.get_state()));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    drained ? commit_new_generation(draft) : remove_failover(draft);
    return {};
  }));
  if (drained) co_return Status{};
  TIDEMARK_PROBE("coordinator_planned_failover_cancelled");
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "the planned failover of group={} was cancelled and production continues: {}; without --planned, "
      "writes that have not reached the recovery site are left behind",
      group.get_name(), drained.error().message);
}

// Fixes the cut, the streams that it includes and the first point of the new generation.
Status resolve_cut(GroupContext& group, GroupDraft& draft) {
  const OfferedPoints& points = group.copies.get_points();
  const HostSet excluded_hosts = get_excluded_hosts(*draft.state);
  const bool has_target = draft.state->failover().has_target();
  const std::optional<Point> latest = points.find_latest_point(excluded_hosts);
  const Point target = has_target ? from_proto(draft.state->failover().target()) : latest.value_or(Point{});
  RETURN_IF_ERROR(check_point_is_offered(group, target.gsn, excluded_hosts));
  ASSIGN_OR_RETURN(const std::vector<StreamId> stream_ids, list_servable_streams(group, target.gsn, excluded_hosts));
  Pin pin = make_pin(kFailoverPin, target, excluded_hosts);
  if (!has_target) {
    *pin.mutable_cut() = compute_final_cut(points, *draft.state, *draft.retention, target.gsn, stream_ids);
    const HostSet hosts =
        list_stream_hosts(*draft.spec, list_truncated_streams(*draft.retention, target.gsn, stream_ids));
    draft.state.edit_value().mutable_failover()->mutable_truncated_hosts()->Assign(hosts.begin(), hosts.end());
  }
  if (!pin.cut().overrides().empty()) TIDEMARK_PROBE("coordinator_final_point_used");
  RETURN_IF_ERROR(check_cut_is_readable(*draft.retention, pin.cut(), stream_ids));
  set_pin(draft.retention.edit_value(), std::move(pin));

  pb::CoordinatorState& state = draft.state.edit_value();
  const uint32_t generation = draft.spec->generation();
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
    stream.set_is_excluded(false);
    if (is_active(stream) && std::ranges::count(stream_ids, stream.id()) == 0)
      exclude_stream(stream, generation, state);
  }
  // The two sites' clocks differ, and the labels of one history should not run backwards.
  const WallTime time = std::max(group.runtime.get_wall_time(), points.find_newest_label().value_or(target).time + 1us);
  *state.mutable_failover()->mutable_target() = to_proto(target);
  *state.mutable_failover()->mutable_first_point() = to_proto(Point{{get_generation_base(generation), 1}, time});
  return {};
}

Task<Status> fence_and_resolve(GroupContext& group) {
  const HostSet excluded_hosts = get_excluded_hosts(*group.store.get_state());
  CO_RETURN_IF_ERROR(co_await fence_streams(group, list_included_streams(*group.store.get_spec(), excluded_hosts)));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries(excluded_hosts, kStepTimeout));
  Status resolved;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    resolved = resolve_cut(group, draft);
    if (!resolved) remove_failover(draft);
    return {};
  }));
  if (!resolved) resolved.error().message += "; the group stays fenced: repeat the failover at another point";
  co_return resolved;
}

// Continues a failover whose cut is resolved. An old disk may have lost a fence, or the cut itself.
Task<Status> confirm_resolved_cut(GroupContext& group) {
  if (!is_pin_lost(*group.store.get_retention(), kFailoverPin)) {
    co_return co_await fence_streams(group, list_served_streams(*group.store.get_spec()));
  }
  TIDEMARK_PROBE("coordinator_failover_target_lost");
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([](GroupDraft& draft) -> Status {
    remove_failover(draft);
    return {};
  }));
  co_return make_error(ErrorCode::kPointNotOffered,
                       "the target of the failover of group={} was lost with a replaced disk; the group stays fenced: "
                       "repeat the failover at another point",
                       group.get_name());
}

// False if an old disk lacks the stream's first batch of the generation.
bool has_generation_begun(GroupContext& group, StreamId stream_id) {
  const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
  return summary == nullptr || get_generation(summary->highest_gsn().term()) >= group.store.get_spec()->generation();
}

Task<Status> begin_generation(GroupContext& group, pb::Cut cut, Point first_point, Json result) {
  const auto spec = group.store.get_spec();
  pb::BeginGeneration request;
  request.set_generation(spec->generation());
  *request.mutable_first_point() = to_proto(first_point);
  std::vector<pb::BeginGeneration> requests = address_to_streams(request, list_served_streams(*spec));
  for (pb::BeginGeneration& entry : requests)
    *entry.mutable_target() = to_proto(get_stream_gsn(cut, entry.stream_id()));
  CO_RETURN_IF_ERROR(co_await call_primaries(group.appliance, std::move(requests), kStepTimeout));
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    record_command_result(draft, result);
    remove_failover(draft);
    remove_pin(draft.retention.edit_value(), kFloorPin);
    draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_RECOVERY);
    draft.state.edit_value().set_tail_rule(pb::CoordinatorState::TAIL_RULE_HEADS);
    draft.state.edit_value().set_served_generation(draft.spec->generation());
    return {};
  });
}

}  // namespace

Task<Json> add_served_volumes(GroupContext& group, Json result) {
  // A point of a later term shows that every volume's writer has opened a range under the recovery site's sequencer.
  const uint64_t base_term = get_generation_base(group.store.get_spec()->generation());
  const bool has_point = co_await wait_until(group.runtime, group.changed, kServingTimeout, [&] {
    return group.copies.get_points().find_latest_point().value_or(Point{}).gsn.term > base_term;
  });
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  const bool is_serving = has_point && co_await wait_for_primaries(group, stream_ids, kServingTimeout);
  if (!is_serving) result["warnings"].push_back("some volumes are not served yet; see `group status`");
  result["volumes"] = describe_served_volumes(group);
  result["excluded_volumes"] = list_volumes_outside(*group.store.get_spec(), stream_ids);
  co_return result;
}

Task<Result<FailoverPlan>> plan_failover(GroupContext& group, AdminRequest request) {
  FailoverPlan plan{.is_planned = request.has_flag("planned")};
  const std::string when = request.find_argument("at").value_or(kLatestPointName);
  if (plan.is_planned && when != kLatestPointName) {
    co_return make_error(ErrorCode::kInvalidArgument, "a planned failover keeps every write, so at={} does not apply",
                         when);
  }
  CO_ASSIGN_OR_RETURN(plan.excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, when, plan.excluded_hosts));
  if (when != kLatestPointName) plan.target = resolved.point;
  co_return plan;
}

Task<std::optional<Json>> find_finished_failover(GroupContext& group, FailoverPlan plan) {
  const auto spec = group.store.get_spec();
  const HostSet served_hosts = list_stream_hosts(*spec, list_served_streams(*spec));
  const auto is_served = [&](const std::string& host) { return served_hosts.contains(host); };
  if (plan.target || spec->serving_site() != pb::SERVING_SITE_RECOVERY ||
      std::ranges::any_of(plan.excluded_hosts, is_served) ||
      !std::ranges::all_of(list_served_streams(*spec), std::bind_front(has_generation_begun, std::ref(group)))) {
    co_return std::nullopt;
  }
  Json result = co_await add_served_volumes(group, Json::object());
  result.update(describe_point(group.copies.get_points().find_latest_point().value_or(Point{})));
  co_return result;
}

Task<Status> begin_failover(GroupContext& group, AdminRequest request, FailoverPlan plan) {
  co_return co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    const std::optional<Point> latest = group.copies.get_points().find_latest_point(plan.excluded_hosts);
    const Point point = plan.target.value_or(latest.value_or(Point{}));
    RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, plan.excluded_hosts));
    RETURN_IF_ERROR(list_servable_streams(group, point.gsn, plan.excluded_hosts));
    if (plan.is_planned) RETURN_IF_ERROR(check_source_is_replicating(*draft.spec, "a planned failover"));
    if (draft.state->has_failover()) TIDEMARK_PROBE("coordinator_failover_superseded");
    set_pin(draft.retention.edit_value(), make_pin(kFailoverPin, point, plan.excluded_hosts));
    record_command(draft, request.get_operation_id());
    pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover() = {};
    intent.set_id(group.runtime.generate_random());
    intent.mutable_excluded_hosts()->Add(plan.excluded_hosts.begin(), plan.excluded_hosts.end());
    if (plan.target) *intent.mutable_target() = to_proto(*plan.target);
    if (plan.is_planned) {
      intent.set_is_draining(true);
      draft.spec.edit_value().set_is_quiesced(true);
    } else {
      commit_new_generation(draft);
    }
    return {};
  });
}

Task<Result<Json>> resume_failover(GroupContext& group) {
  if (group.store.get_state()->failover().is_draining()) CO_RETURN_IF_ERROR(co_await drain_source(group));
  const bool is_resolved = group.store.get_state()->failover().has_first_point();
  CO_RETURN_IF_ERROR(co_await (is_resolved ? confirm_resolved_cut(group) : fence_and_resolve(group)));
  const pb::FailoverIntent intent = group.store.get_state()->failover();
  const pb::Cut cut = find_pin(*group.store.get_retention(), kFailoverPin)->cut();
  const Point point = from_proto(cut.overrides().empty() ? intent.target() : intent.first_point());
  Json result = describe_point(point);
  if (!intent.truncated_hosts().empty()) {
    result["warnings"].push_back(fmt::format(
        "volumes of hosts={} have restarted from an old disk, so the acknowledged writes after point={} are missing",
        format_names(to_host_set(intent.truncated_hosts())), point.gsn));
  }
  CO_RETURN_IF_ERROR(co_await begin_generation(group, cut, from_proto(intent.first_point()), result));
  group.record_event("failed_over", fmt::format("the recovery site serves point={} in generation={}", point.gsn,
                                                group.store.get_spec()->generation()));
  co_return co_await add_served_volumes(group, std::move(result));
}

}  // namespace tidemark::coordinator
