#include "coordinator/workflows/failover_planner.h"

#include <algorithm>

#include "base/check.h"
#include "coordinator/commands/exports.h"
#include "coordinator/points/final_cut.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/possible_restore.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

using namespace failover_step;
using Intent = pb::FailoverIntent;

HostSet get_excluded_hosts(const GroupSnapshot& group) { return to_host_set(group.state.failover().excluded_hosts()); }

FenceStreams plan_fence(const GroupSnapshot& group) {
  const HostSet excluded_hosts = get_excluded_hosts(group);
  FenceStreams step;
  for (const pb::StreamSpec& stream : group.spec.streams()) {
    if (is_required_at(stream, kMaximumGsn))
      (excluded_hosts.contains(stream.host()) ? step.optional_stream_ids : step.stream_ids).push_back(stream.id());
  }
  return step;
}

Result<ImageCut> select_newest_cut(const GroupSnapshot& group, const HostSet& excluded_hosts) {
  ASSIGN_OR_RETURN(ImageCut latest, ImageCut::select_latest(group, excluded_hosts));
  return ImageCut::select_final(group, std::move(latest));
}

// Returns the final cut with the excluded hosts that are fenced, if that costs the streams of `newest` no write.
ImageCut add_fenced_hosts(const GroupSnapshot& group, const ImageCut& newest, HostSet unfenced_hosts) {
  // Their part of the final cut can be partly restored.
  unfenced_hosts.merge(to_host_set(group.state.failover().hosts_without_undo()));
  const Result<ImageCut> complete = select_newest_cut(group, unfenced_hosts);
  const auto keeps_writes = [&](StreamId stream_id) {
    const Gsn last_write = from_proto(group.points.find_summary(stream_id)->last_write().gsn());
    return complete->find_stream_gsn(stream_id) >= std::min(get_stream_gsn(newest.get_gsns(), stream_id), last_write);
  };
  if (complete && complete->is_final() &&
      std::ranges::all_of(newest.list_active_streams(group.spec).value(), keeps_writes))
    return *complete;
  return newest.is_final() ? newest : ImageCut::select_offered(group, newest.get_point()).value_or(newest);
}

// `newest` is the final cut without the excluded hosts.
void plan_abandoned_cuts(const GroupSnapshot& group, const ImageCut& newest, const HostSet& unfenced_hosts,
                         ResolveCut& step) {
  const Intent& intent = group.state.failover();
  const ImageCut complete = add_fenced_hosts(group, newest, unfenced_hosts);
  if (intent.has_target_cut() && complete.get_point().gsn != step.served.get_point().gsn) step.undo_cut = complete;
  const auto has_excluded_writes = [&](StreamId stream_id) {
    return complete.get_gsns().overrides().contains(stream_id) && !step.served.find_stream_gsn(stream_id);
  };
  if (std::ranges::any_of(complete.get_stream_ids(), has_excluded_writes)) step.excluded_cut = complete;
  step.newer_holds = plan_newer_holds(group, newest);
  const std::vector<StreamId> truncated_ids = list_truncated_streams(
      group.points, group.retention, newest.get_base_gsn(), newest.list_active_streams(group.spec).value());
  if (!truncated_ids.empty() || !intent.undo_error().empty() ||
      !check_final_cut_is_certain(group, newest.get_excluded_hosts()))
    step.incomplete_cut = newest;
  if (!intent.has_target_cut()) step.truncated_hosts = list_stream_hosts(group.spec, truncated_ids);
}

// A planned failover serves every drained write, or nothing. `base_gsn` and `stream_ids` describe its cut.
Status check_drained_writes(const GroupSnapshot& group, Gsn base_gsn, const std::vector<StreamId>& stream_ids) {
  const Intent& intent = group.state.failover();
  if (!intent.has_drained_gsn() || (base_gsn >= from_proto(intent.drained_gsn()) &&
                                    list_omitted_volumes(group.spec, stream_ids, get_excluded_hosts(group)).empty()))
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the recovery site has lost point={} of group={} since the hosts drained, so only production has "
                    "every write, and --planned cannot succeed",
                    from_proto(intent.drained_gsn()), group.spec.name());
}

Result<ResolveCut> plan_generation(const GroupSnapshot& group, Result<ImageCut> served, WallTime now) {
  RETURN_IF_ERROR(served);
  ResolveCut step{.served = std::move(*served)};
  ASSIGN_OR_RETURN(step.stream_ids, step.served.list_active_streams(group.spec));
  RETURN_IF_ERROR(check_cut_is_readable(group.retention, step.served.get_gsns(), step.stream_ids));
  RETURN_IF_ERROR(check_drained_writes(group, step.served.get_base_gsn(), step.stream_ids));
  // The two sites' clocks differ, and the labels of one history should not run backwards.
  const WallTime newest_time = group.points.find_newest_label().value_or(Point{}).time;
  step.first_point = {get_next_gsn(get_generation_boundary(group.spec.generation())), std::max(now, newest_time + 1us)};
  // No bookmark has the address of a final cut that is served at once.
  const bool has_address = group.state.failover().has_target_cut() || !step.served.is_final();
  step.reported_point = has_address ? step.served.get_point() : step.first_point;
  if (!has_address) TIDEMARK_PROBE("coordinator_final_point_used");
  return step;
}

Result<ResolveCut> plan_resolution(const GroupSnapshot& group, const HostSet& unfenced_hosts, WallTime now) {
  const Intent& intent = group.state.failover();
  const HostSet excluded_hosts = get_excluded_hosts(group);
  const std::optional<ImageCut> newer =
      intent.has_target_cut() ? std::nullopt : select_newer_cut(group, excluded_hosts);
  if (newer && !has_writes_since_failover(group)) {
    TIDEMARK_PROBE("coordinator_newer_cut_served");
    return plan_generation(group, *newer, now);
  }
  if (!intent.has_target_cut()) RETURN_IF_ERROR(check_final_cut_is_certain(group, excluded_hosts));
  const Result<ImageCut> newest = select_newest_cut(group, excluded_hosts);
  Result<ImageCut> served = intent.has_target_cut()
                                ? ImageCut::select_stored(group, intent.target_cut(), kFailoverPin, excluded_hosts)
                                : newest;
  ASSIGN_OR_RETURN(ResolveCut step, plan_generation(group, std::move(served), now));
  if (newest) {
    plan_abandoned_cuts(group, *newest, unfenced_hosts, step);
  } else if (auto latest = ImageCut::select_latest(group, excluded_hosts)) {
    step.undo_cut = std::move(*latest);
  }
  if (!newer) return step;
  // A generation has one address, so this hold has only the offered part of `newer`.
  if (auto offered = ImageCut::select_latest(group, newer->get_excluded_hosts(), newer->get_base_gsn()))
    step.unserved_cut = std::move(*offered);
  return step;
}

// An old disk may have lost a fence, or the cut itself.
FailoverStep plan_beginning(const GroupSnapshot& group, const FailoverProgress& progress) {
  const Pin* pin = find_pin(group.retention, kFailoverPin);
  if (pin == nullptr || (pin->is_lost() && !progress.has_begun_generation)) {
    TIDEMARK_PROBE("coordinator_failover_target_lost");
    return CancelFailover{
        {ErrorCode::kPointNotOffered,
         fmt::format("the target of the failover of group={} was lost with a replaced disk", group.spec.name())}};
  }
  const std::vector<StreamId> stream_ids = list_served_streams(group.spec);
  if (const Status status = check_drained_writes(group, get_pin_point(*pin).gsn, stream_ids); !status)
    return CancelFailover{status.error()};
  if (!progress.unfenced_hosts) return FenceStreams{.stream_ids = stream_ids, .needs_summaries = false};
  if (progress.has_begun_generation) return ServeVolumes{};
  BeginGeneration step;
  for (const StreamId stream_id : stream_ids) {
    pb::BeginGeneration& request = step.requests.emplace_back();
    request.set_stream_id(stream_id);
    request.set_generation(group.spec.generation());
    *request.mutable_first_point() = group.state.failover().first_point();
    *request.mutable_target() = to_proto(get_stream_gsn(pin->cut(), stream_id));
    request.set_is_target_archived(pin->cut().is_archived());
  }
  return step;
}

}  // namespace

FailoverStep plan_failover_step(const GroupSnapshot& group, const FailoverProgress& progress, WallTime now) {
  switch (group.state.failover().phase()) {
    case Intent::PHASE_DRAINING:
      if (!progress.drained_point)
        return DrainSource{list_stream_hosts(group.spec, list_required_streams(group.spec, get_excluded_hosts(group)))};
      if (!*progress.drained_point) return CancelFailover{progress.drained_point->error()};
      return StartGeneration{progress.drained_point->value().gsn};
    case Intent::PHASE_STARTING:
      return StartGeneration{};
    case Intent::PHASE_UNDOING_ROLLBACK:
      // An interrupted attempt may have left records in the current generation.
      if (!progress.has_started_generation) return StartGeneration{};
      if (!progress.unfenced_hosts) return plan_fence(group);
      return UndoPartialRollback{*progress.unfenced_hosts};
    case Intent::PHASE_FENCING: {
      if (!progress.unfenced_hosts) return plan_fence(group);
      Result<ResolveCut> step = plan_resolution(group, *progress.unfenced_hosts, now);
      if (!step) return CancelFailover{step.error()};
      return std::move(*step);
    }
    case Intent::PHASE_BEGINNING:
      return plan_beginning(group, progress);
    default:
      return CancelFailover{
          {ErrorCode::kFailedPrecondition, fmt::format("group={} has no failover in progress", group.spec.name())}};
  }
}

Intent::Phase choose_fenced_phase(const pb::CoordinatorState& state) {
  const bool needs_undo =
      !state.partly_restored_volume_ids().empty() && !state.failover().has_undone_partial_rollback();
  return needs_undo ? Intent::PHASE_UNDOING_ROLLBACK : Intent::PHASE_FENCING;
}

std::vector<StreamId> list_required_streams(const pb::GroupSpec& spec, const HostSet& excluded_hosts) {
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_required_at(stream, kMaximumGsn) && !excluded_hosts.contains(stream.host()))
      stream_ids.push_back(stream.id());
  }
  return stream_ids;
}

}  // namespace tidemark::coordinator
