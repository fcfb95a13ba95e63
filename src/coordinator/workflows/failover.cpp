#include "coordinator/workflows/failover.h"

#include <algorithm>

#include "coordinator/commands/arguments.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/stream_calls.h"
#include "coordinator/workflows/exclusion_holds.h"
#include "coordinator/workflows/failover_result.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/final_cut.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/journal_tails.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/write_stop.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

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

void record_abandoned_rollback(GroupDraft& draft) {
  const pb::Restore& restore = draft.spec->restore();
  if (restore.kind() != pb::Restore::KIND_ROLLBACK || restore.phase() != pb::Restore::PHASE_OVERWRITE ||
      !restore.volume_ids().empty())
    return;
  for (const StreamId stream_id : list_restored_streams(*draft.spec))
    (*draft.state.edit_value().mutable_abandoned_rollback_generations())[stream_id] = draft.spec->generation();
}

void commit_new_generation(GroupDraft& draft) {
  carry_over_export_generations(draft.spec.edit_value());
  record_abandoned_rollback(draft);
  remove_restore(draft);
  pb::GroupSpec& spec = draft.spec.edit_value();
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) {
    draft.state.edit_value().set_is_source_drained(draft.state->failover().is_draining());
    release_newer_points(draft);
    draft.state.edit_value().mutable_newer_points()->set_source_generation(spec.generation());
    draft.state.edit_value().clear_resumption_spec_revision();
  }
  spec.set_generation(spec.generation() + 1);
  spec.set_serving_site(pb::SERVING_SITE_NONE);
  spec.set_is_quiesced(false);
  draft.state.edit_value().mutable_failover()->set_is_draining(false);
}

void remove_failover(GroupDraft& draft) {
  draft.state.edit_value().clear_failover();
  draft.spec.edit_value().set_is_quiesced(false);
  remove_pin(draft.retention.edit_value(), kFailoverPin);
  remove_pin(draft.retention.edit_value(), kUndoPin);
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
  co_return co_await confirm_write_stop(group);
}

// By then the source site has aborted the write stop.
Task<Status> fail_on_source_silence(GroupContext& group) {
  const MonotonicTime start_time = group.runtime.get_monotonic_time();
  const auto get_remaining_time = [&] {
    return std::max(start_time, group.source_report_time) + kWriteStopTimeout - group.runtime.get_monotonic_time();
  };
  while (get_remaining_time() > Duration::zero()) co_await sleep_for(group.runtime, get_remaining_time());
  co_return make_error(ErrorCode::kTimeout, "the source site is unreachable");
}

Task<Status> drain_source(GroupContext& group) {
  const Status drained =
      co_await wait_for_first(wait_for_drained_hosts(group, get_excluded_hosts(*group.store.get_state())),
                              wait_for_first(fail_on_aborted_write_stop(group), fail_on_source_silence(group)));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    drained ? commit_new_generation(draft) : remove_failover(draft);
    if (!drained) record_write_stop_cancellation(draft);
    return {};
  }));
  if (drained) co_return Status{};
  TIDEMARK_PROBE("coordinator_planned_failover_cancelled");
  const std::string resumption = co_await describe_resumption(group);
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the planned failover of group={} was cancelled: {}; {}; without --planned, "
                       "writes that have not reached the recovery site are left behind",
                       group.get_name(), drained.error().message, resumption);
}

// Selects `target`, or else the final cut.
Result<Selection> select_cut(GroupContext& group, const GroupDraft& draft, const std::string& pin_name,
                             std::optional<Point> target, const HostSet& excluded_hosts) {
  const OfferedPoints& points = group.copies.get_points();
  const Point point = target.value_or(points.find_latest_point(excluded_hosts).value_or(Point{}));
  RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, excluded_hosts));
  Selection selection{make_pin(pin_name, point, excluded_hosts)};
  ASSIGN_OR_RETURN(selection.stream_ids, list_remaining_streams(group, point.gsn, excluded_hosts));
  if (!target) {
    for (const StreamId stream_id :
         list_final_streams(points, *draft.state, *draft.retention, point.gsn, excluded_hosts)) {
      if (std::ranges::count(selection.stream_ids, stream_id) == 0) selection.stream_ids.push_back(stream_id);
    }
    *selection.pin.mutable_cut() =
        compute_final_cut(points, *draft.state, *draft.retention, point.gsn, selection.stream_ids);
  }
  RETURN_IF_ERROR(check_cut_is_readable(*draft.retention, selection.pin.cut(), selection.stream_ids));
  return selection;
}

// Returns the final cut if it has acknowledged writes that are neither at an offered point nor in `served`.
std::optional<Selection> select_undo_cut(GroupContext& group, const GroupDraft& draft, const Selection& served,
                                         const HostSet& unfenced_hosts) {
  Result<Selection> undo = select_cut(group, draft, kUndoPin, std::nullopt, get_excluded_hosts(*draft.state));
  if (!undo) return std::nullopt;
  // It becomes the newest point, so it includes the excluded hosts only if that costs the others no write.
  Result<Selection> complete = select_cut(group, draft, kUndoPin, std::nullopt, unfenced_hosts);
  const auto keeps_writes = [&](StreamId stream_id) {
    const Gsn last_write = from_proto(group.copies.get_points().find_summary(stream_id)->last_write().gsn());
    return std::ranges::count(complete->stream_ids, stream_id) > 0 &&
           get_stream_gsn(complete->pin.cut(), stream_id) >=
               std::min(get_stream_gsn(undo->pin.cut(), stream_id), last_write);
  };
  if (complete && std::ranges::all_of(undo->stream_ids, keeps_writes)) undo = std::move(complete);
  const auto is_abandoned = [&](StreamId stream_id) {
    return undo->pin.cut().overrides().contains(stream_id) &&
           (draft.state->failover().has_target() || std::ranges::count(served.stream_ids, stream_id) == 0);
  };
  return std::ranges::any_of(undo->stream_ids, is_abandoned) ? std::optional(std::move(*undo)) : std::nullopt;
}

// Excludes the streams outside `included_ids` from the specification's generation, and holds their content.
void exclude_streams(GroupContext& group, GroupDraft& draft, const std::vector<StreamId>& included_ids) {
  pb::CoordinatorState& state = draft.state.edit_value();
  bool has_exclusion = false;
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
    stream.set_is_excluded(false);
    if (!is_active(stream) || std::ranges::count(included_ids, stream.id()) > 0) continue;
    exclude_stream(stream, draft.spec->generation(), state);
    has_exclusion = true;
  }
  if (has_exclusion) hold_excluded_streams(group, draft);
}

// Fixes the streams and the first point of the specification's generation.
void plan_generation(GroupContext& group, GroupDraft& draft, Selection selection) {
  end_replaced_exports(group, draft, selection.pin.cut(), selection.stream_ids);
  set_pin(draft.retention.edit_value(), std::move(selection.pin));
  pb::CoordinatorState& state = draft.state.edit_value();
  const uint32_t generation = draft.spec->generation();
  exclude_streams(group, draft, selection.stream_ids);
  // The two sites' clocks differ, and the labels of one history should not run backwards.
  const WallTime newest_time = group.copies.get_points().find_newest_label().value_or(Point{}).time;
  *state.mutable_failover()->mutable_first_point() =
      to_proto(Point{{get_generation_base(generation), 1}, std::max(group.runtime.get_wall_time(), newest_time + 1us)});
}

// The final cut omits the tails of all served streams if one of them has lost committed data.
void hold_omitted_tails(GroupContext& group, GroupDraft& draft, const Selection& served) {
  TailHold hold{.cause = "failover", .image_stream_ids = served.stream_ids};
  for (const StreamId stream_id : served.stream_ids)
    hold.kept_gsns[stream_id] = get_stream_gsn(served.pin.cut(), stream_id);
  if (const auto salvage_id = hold_journal_tails(group, draft, hold))
    draft.state.edit_value().mutable_failover()->add_salvage_ids(*salvage_id);
}

// Holds what the included streams have beyond the final cut.
void hold_writes_after_final_cut(GroupContext& group, GroupDraft& draft) {
  const Result<Selection> newest = select_cut(group, draft, kUndoPin, std::nullopt, get_excluded_hosts(*draft.state));
  if (!newest) return;
  hold_newer_points(group, draft, newest->pin.cut(), newest->stream_ids);
  if (!draft.state->failover().undo_error().empty() ||
      !list_truncated_streams(*draft.retention, from_proto(newest->pin.cut().point()), newest->stream_ids).empty())
    hold_omitted_tails(group, draft, *newest);
}

// Returns the newer cut of production that the failover's exclusions allow, unless that would take back a write.
std::optional<Selection> choose_newer_cut(GroupContext& group, GroupDraft& draft) {
  std::optional<Selection> newer = select_newer_cut(group, draft, get_excluded_hosts(*draft.state));
  if (!newer || !has_writes_since_failover(group, draft)) return newer;
  const std::string name = hold_point(
      group, draft, {pb::HOLD_CAUSE_FAILOVER, get_pin_point(newer->pin), to_host_set(newer->pin.excluded_hosts())});
  draft.state.edit_value().mutable_failover()->set_unserved_bookmark(name);
  return std::nullopt;
}

Status resolve_cut(GroupContext& group, GroupDraft& draft, const HostSet& unfenced_hosts) {
  pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover();
  const HostSet excluded_hosts = get_excluded_hosts(*draft.state);
  const auto target = intent.has_target() ? std::optional(from_proto(intent.target())) : std::nullopt;
  if (std::optional<Selection> newer = target ? std::nullopt : choose_newer_cut(group, draft)) {
    TIDEMARK_PROBE("coordinator_newer_cut_served");
    *intent.mutable_target() = to_proto(get_pin_point(newer->pin));
    record_newer_points(group, draft, *newer);
    plan_generation(group, draft, std::move(*newer));
    return {};
  }
  ASSIGN_OR_RETURN(Selection served, select_cut(group, draft, kFailoverPin, target, excluded_hosts));
  target ? release_newer_points(draft) : record_newer_points(group, draft, served);
  hold_writes_after_final_cut(group, draft);
  if (std::optional<Selection> undo = select_undo_cut(group, draft, served, unfenced_hosts)) {
    TIDEMARK_PROBE("coordinator_undo_generation_begun");
    intent.set_is_offering_undo_point(true);
    plan_generation(group, draft, std::move(*undo));
    return {};
  }
  const Point latest = *group.copies.get_points().find_latest_point(excluded_hosts);
  if (!target) {
    const HostSet hosts =
        list_stream_hosts(*draft.spec, list_truncated_streams(*draft.retention, latest.gsn, served.stream_ids));
    intent.mutable_truncated_hosts()->Assign(hosts.begin(), hosts.end());
    *intent.mutable_target() = to_proto(latest);
  } else if (target->gsn != latest.gsn) {
    const bool has_every_host = group.copies.get_points().is_offered(latest.gsn);
    intent.set_undo_bookmark(
        hold_point(group, draft, {pb::HOLD_CAUSE_FAILOVER, latest, has_every_host ? HostSet() : excluded_hosts}));
  }
  if (!served.pin.cut().overrides().empty()) TIDEMARK_PROBE("coordinator_final_point_used");
  plan_generation(group, draft, std::move(served));
  return {};
}

// A failover must not wait for the copies of an excluded host, whose loss may be the reason for the exclusion.
HostSet list_unavailable_excluded_hosts(GroupContext& group) {
  const auto spec = group.store.get_spec();
  const HostSet excluded_hosts = get_excluded_hosts(*group.store.get_state());
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (excluded_hosts.contains(stream.host()) && !group.copies.is_served(stream.id())) hosts.insert(stream.host());
  }
  return hosts;
}

Task<Status> fence_hosts(GroupContext& group, HostSet unfenced_hosts) {
  CO_RETURN_IF_ERROR(co_await fence_streams(group, list_included_streams(*group.store.get_spec(), unfenced_hosts)));
  co_return co_await group.copies.wait_for_summaries(unfenced_hosts, kStepTimeout);
}

// Returns the excluded hosts that it has not fenced.
Task<Result<HostSet>> fence_available_hosts(GroupContext& group) {
  const HostSet excluded_hosts = get_excluded_hosts(*group.store.get_state());
  CO_RETURN_IF_ERROR(co_await fence_hosts(group, excluded_hosts));
  HostSet unfenced_hosts = list_unavailable_excluded_hosts(group);
  if (unfenced_hosts != excluded_hosts && !co_await fence_hosts(group, unfenced_hosts)) unfenced_hosts = excluded_hosts;
  co_return unfenced_hosts;
}

// An interrupted attempt may have left records in the current generation.
Task<Status> fence_and_undo_partial_rollback(GroupContext& group) {
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([](GroupDraft& draft) -> Status {
    commit_new_generation(draft);
    return {};
  }));
  CO_ASSIGN_OR_RETURN(const HostSet unfenced_hosts, co_await fence_available_hosts(group));
  co_return co_await undo_partial_rollback(group, unfenced_hosts);
}

Task<Status> fence_and_resolve(GroupContext& group) {
  CO_ASSIGN_OR_RETURN(HostSet unfenced_hosts, co_await fence_available_hosts(group));
  // Their part of the final cut can be partly restored, so no undo point may include them.
  unfenced_hosts.merge(to_host_set(group.store.get_state()->failover().hosts_without_undo()));
  Status resolved;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    resolved = resolve_cut(group, draft, unfenced_hosts);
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

Task<Status> begin_generation(GroupContext& group, std::string pin_name) {
  const pb::Cut cut = find_pin(*group.store.get_retention(), pin_name)->cut();
  const auto spec = group.store.get_spec();
  pb::BeginGeneration request;
  request.set_generation(spec->generation());
  *request.mutable_first_point() = group.store.get_state()->failover().first_point();
  std::vector<pb::BeginGeneration> requests = address_to_streams(request, list_served_streams(*spec));
  for (pb::BeginGeneration& entry : requests)
    *entry.mutable_target() = to_proto(get_stream_gsn(cut, entry.stream_id()));
  CO_RETURN_IF_ERROR(co_await call_primaries(group.appliance, std::move(requests), kStepTimeout));
  co_return Status{};
}

// The cut is resolved again in the next generation, so after a failure the undo point is planned again, with the copies
// that are available then.
Task<Status> offer_undo_point(GroupContext& group) {
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  Status begun = co_await fence_streams(group, stream_ids);
  if (begun && !is_pin_lost(*group.store.get_retention(), kUndoPin)) begun = co_await begin_generation(group, kUndoPin);
  // A stream that the next generation does not fence must not report the point later than the others.
  if (begun) std::ignore = co_await group.copies.refresh_summaries(stream_ids);
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([](GroupDraft& draft) -> Status {
    commit_new_generation(draft);
    draft.state.edit_value().mutable_failover()->clear_is_offering_undo_point();
    draft.state.edit_value().mutable_failover()->clear_first_point();
    return {};
  }));
  co_return begun;
}

// Continues until the served cut is resolved, and its streams are fenced.
Task<Status> prepare_served_cut(GroupContext& group) {
  const auto get_intent = [&] { return group.store.get_state()->failover(); };
  if (has_partly_restored_volumes(*group.store.get_state()) && !get_intent().has_undone_partial_rollback())
    CO_RETURN_IF_ERROR(co_await fence_and_undo_partial_rollback(group));
  if (get_intent().has_first_point() && !get_intent().is_offering_undo_point())
    co_return co_await confirm_resolved_cut(group);
  while (!get_intent().has_first_point() || get_intent().is_offering_undo_point()) {
    CO_RETURN_IF_ERROR(
        co_await (get_intent().is_offering_undo_point() ? offer_undo_point(group) : fence_and_resolve(group)));
  }
  co_return Status{};
}

void serve_at_recovery_site(GroupContext& group, GroupDraft& draft) {
  record_served_cut(draft, {*find_pin(*draft.retention, kFailoverPin), list_served_streams(*draft.spec)});
  if (find_pin(*draft.retention, kFailbackBasePin) == nullptr) {
    Pin base = *find_pin(*draft.retention, kFailoverPin);
    base.set_name(kFailbackBasePin);
    set_pin(draft.retention.edit_value(), std::move(base));
  }
  remove_failover(draft);
  remove_pin(draft.retention.edit_value(), kFloorPin);
  end_partial_rollback(draft);
  draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_RECOVERY);
  assign_export_generations(group.runtime, draft.spec.edit_value());
  draft.state.edit_value().set_tail_rule(pb::CoordinatorState::TAIL_RULE_HEADS);
  draft.state.edit_value().set_served_generation(draft.spec->generation());
}

// If the removal has become impossible, every volume is served again.
Task<Result<Json>> serve_without_volume(GroupContext& group, std::string name) {
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(list_served_streams(*group.store.get_spec())));
  Result<Json> result;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    serve_at_recovery_site(group, draft);
    result = finish_failed_over_removal(group, draft, name);
    return {};
  }));
  co_return result;
}

}  // namespace

Task<Result<Json>> add_served_volumes(GroupContext& group, Json result) {
  // A point of a later term shows that every volume's writer has opened a range under the recovery site's sequencer.
  const uint32_t generation = group.store.get_spec()->generation();
  const uint64_t base_term = get_generation_base(generation);
  const bool has_point = co_await wait_until(group.runtime, group.changed, kServingTimeout, [&] {
    return group.copies.get_points().find_latest_point().value_or(Point{}).gsn.term > base_term;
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
std::optional<std::string> find_refused_stream(const GroupContext& group, const HostSet& excluded_hosts) {
  const auto spec = group.store.get_spec();
  if (!group.source_report || spec->serving_site() != pb::SERVING_SITE_SOURCE) return std::nullopt;
  for (const pb::SourceReport::Host& host : group.source_report->hosts()) {
    if (host.presence() != pb::SourceReport::PRESENCE_ATTACHED) continue;
    for (const pb::HostReport::Stream& report : host.report().streams()) {
      const pb::StreamSpec* stream = find_stream(*spec, report.id());
      if (report.state() == pb::STREAM_STATE_REFUSED && stream != nullptr && is_active(*stream) &&
          !stream->is_joining() && !excluded_hosts.contains(stream->host())) {
        return fmt::format("host={}: {}", stream->host(), report.problem());
      }
    }
  }
  return std::nullopt;
}

Task<Status> check_hosts_can_drain(GroupContext& group, HostSet excluded_hosts) {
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

Task<Result<FailoverPlan>> plan_failover(GroupContext& group, AdminRequest request) {
  FailoverPlan plan{.is_planned = request.has_flag("planned")};
  const std::string when = request.find_argument("at").value_or(kLatestPointName);
  if (plan.is_planned && when != kLatestPointName) {
    co_return make_error(ErrorCode::kInvalidArgument, "a planned failover keeps every write, so at={} does not apply",
                         when);
  }
  CO_ASSIGN_OR_RETURN(plan.excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  if (plan.is_planned) CO_RETURN_IF_ERROR(co_await check_hosts_can_drain(group, plan.excluded_hosts));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, when, plan.excluded_hosts));
  if (when != kLatestPointName) plan.target = resolved.point;
  plan.resolution = resolved;
  if (!plan.target) plan.resolution.warning += describe_unrecorded_newer_point(group, plan.excluded_hosts);
  co_return plan;
}

bool is_failover_finished(GroupContext& group, const FailoverPlan& plan) {
  const auto spec = group.store.get_spec();
  const HostSet served_hosts = list_stream_hosts(*spec, list_served_streams(*spec));
  const auto is_served = [&](const std::string& host) { return served_hosts.contains(host); };
  const GroupDraft draft = group.store.create_draft();
  return !plan.target && spec->serving_site() == pb::SERVING_SITE_RECOVERY &&
         std::ranges::none_of(plan.excluded_hosts, is_served) &&
         (has_writes_since_failover(group, draft) || !select_newer_cut(group, draft, plan.excluded_hosts)) &&
         std::ranges::all_of(list_served_streams(*spec), std::bind_front(has_generation_begun, std::ref(group)));
}

Status check_finished_failover(GroupContext& group, const FailoverPlan& plan) {
  if (!plan.is_planned) return {};
  const auto spec = group.store.get_spec();
  const auto is_left_behind = [&](const pb::StreamSpec& stream) {
    return stream.is_excluded() && !stream.is_joining() && !plan.excluded_hosts.contains(stream.host());
  };
  if (group.store.get_state()->is_source_drained() && std::ranges::none_of(spec->streams(), is_left_behind)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "group={} has already failed over without draining every host, so the served volumes may lack "
                    "writes of production; see `event list`, and `group status` for the URIs",
                    group.get_name());
}

Json describe_finished_failover(GroupContext& group, const FailoverPlan& plan) {
  // The newest point would hide how much that failover has lost. A failback that has begun has replaced its result.
  const Json stored = parse_json_object(group.store.get_state()->last_command().result_json()).value_or(Json::object());
  const auto retention = group.store.get_retention();
  const Pin* base = find_pin(*retention, kFailbackBasePin);
  Json result = stored.contains("point") && stored.contains("time")
                    ? Json{{"point", stored["point"]}, {"time", stored["time"]}}
                    : describe_point(base != nullptr ? get_pin_point(*base) : Point{});
  result["already_failed_over"] = true;
  if (const std::optional<Selection> newer = select_newer_cut(group, group.store.create_draft(), plan.excluded_hosts)) {
    result["warnings"].push_back(describe_unserved_point(group.get_name(), format_gsn(get_pin_point(newer->pin).gsn),
                                                         to_host_set(newer->pin.excluded_hosts())));
  }
  return result;
}

Status add_failover_intent(GroupContext& group, GroupDraft& draft, const AdminRequest& request,
                           const FailoverPlan& plan) {
  const std::optional<Point> latest = group.copies.get_points().find_latest_point(plan.excluded_hosts);
  const Point point = plan.target.value_or(latest.value_or(Point{}));
  RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, plan.excluded_hosts));
  RETURN_IF_ERROR(list_remaining_streams(group, point.gsn, plan.excluded_hosts));
  if (plan.is_planned) RETURN_IF_ERROR(check_source_is_replicating(*draft.spec, "a planned failover"));
  if (draft.state->has_failover()) TIDEMARK_PROBE("coordinator_failover_superseded");
  set_pin(draft.retention.edit_value(), make_pin(kFailoverPin, point, plan.excluded_hosts));
  record_command(draft, request, plan.resolution);
  // Until the drained cut has been served, a failover with other exclusions can resolve to an earlier one.
  if (plan.target || find_pin(*draft.retention, kFailbackBasePin) == nullptr)
    draft.state.edit_value().set_is_source_drained(false);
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
  if (plan.target) end_all_exports(draft.spec.edit_value());
  return {};
}

void repeat_failover(GroupContext& group, GroupDraft& draft) {
  pb::FailoverIntent intent = draft.state->failover();
  if (!draft.state->has_failover()) {
    const HostSet served_hosts = list_stream_hosts(*draft.spec, list_served_streams(*draft.spec));
    for (const std::string& host : list_active_hosts(*draft.spec)) {
      if (!served_hosts.contains(host)) intent.add_excluded_hosts(host);
    }
  }
  intent.set_id(group.runtime.generate_random());
  intent.clear_first_point();
  intent.clear_is_offering_undo_point();
  *draft.state.edit_value().mutable_failover() = std::move(intent);
  record_command(draft, AdminRequest());
  draft.state.edit_value().set_is_source_drained(false);
  commit_new_generation(draft);
}

void add_failover_after_loss(GroupContext& group, GroupDraft& draft) {
  if (!draft.state->has_failover()) repeat_failover(group, draft);
  end_all_exports(draft.spec.edit_value());
}

Task<Result<Json>> resume_failover(GroupContext& group) {
  if (group.store.get_state()->failover().is_draining()) CO_RETURN_IF_ERROR(co_await drain_source(group));
  CO_RETURN_IF_ERROR(co_await prepare_served_cut(group));
  Json result = describe_failover(group);
  CO_RETURN_IF_ERROR(co_await begin_generation(group, kFailoverPin));
  if (const std::string name = group.store.get_state()->failover().removed_volume(); !name.empty())
    co_return co_await serve_without_volume(group, name);
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    record_command_result(draft, result);
    serve_at_recovery_site(group, draft);
    return {};
  }));
  group.record_event("failed_over",
                     fmt::format("the recovery site serves point={} in generation={}",
                                 result.at("point").get<std::string>(), group.store.get_spec()->generation()));
  co_return co_await add_served_volumes(group, std::move(result));
}

}  // namespace tidemark::coordinator
