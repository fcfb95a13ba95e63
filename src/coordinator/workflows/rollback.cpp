#include "coordinator/workflows/rollback.h"

#include "coordinator/commands/command_record.h"
#include "coordinator/pairing/paired_rollback.h"
#include "coordinator/points/final_cut.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/retention/rollback_space.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/restore_callers.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/write_stop.h"
#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/sync_mode.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kRollbackAbsenceTimeout = 8s;
constexpr Duration kUndoPointTimeout = 15s;
constexpr Duration kDrainStallTimeout = 30s;
// An earlier coordinator would end the rollback without close_ranges.
constexpr uint16_t kOpenRangesClusterVersion = 5;

Status check_rollback_is_possible(const pb::GroupSpec& spec) {
  if (spec.restore().is_switchover()) return check_source_is_serving(spec, "a rollback");
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "group={} is failed over; `failover {} --at WHEN` returns the served volumes to a point, and "
                    "`failback` returns them to the source site",
                    spec.name(), spec.name());
}

bool is_synchronous(const SourceObservation& source) {
  return source.report && source.report->mode() != pb::MODE_ASYNC;
}

// Either every stream or none must acknowledge synchronously; see partial_rollback.h.
Status check_partial_rollback_is_possible(ReplicatedGroup& group) {
  if (!is_synchronous(group.source)) return {};
  const OfferedPoints& points = group.copies.get_points();
  const auto has_begun_session = [&](StreamId stream_id) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    return summary != nullptr &&
           std::ranges::count(summary->sync_sessions(), get_session_revision(*group.source.report),
                              &pb::SyncSession::revision) > 0;
  };
  if (group.source.report->mode() == pb::MODE_SYNC &&
      std::ranges::all_of(points.list_streams_at(kMaximumGsn), has_begun_session))
    return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the mode of group={} is sync_pending; wait until it is sync or async before a rollback of some volumes",
      group.get_name());
}

// Returns ascending ids.
Result<std::vector<VolumeId>> find_volume_ids(const pb::GroupSpec& spec, const std::vector<std::string>& names) {
  std::map<std::string, VolumeId> ids_by_name;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) ids_by_name[volume.name()] = volume.id();
    }
  }
  std::set<VolumeId> volume_ids;
  for (const std::string& name : names) {
    if (!ids_by_name.contains(name))
      return make_error(ErrorCode::kNotFound, "volume={:?} is not in group={}", name, spec.name());
    volume_ids.insert(ids_by_name.at(name));
  }
  return std::vector(volume_ids.begin(), volume_ids.end());
}

// Returns the streams of `volume_ids`, or those of every volume of `cut` that is still in the group if it is empty.
Result<std::vector<StreamId>> select_streams(const pb::GroupSpec& spec, const ImageCut& cut,
                                             const std::vector<VolumeId>& volume_ids) {
  ASSIGN_OR_RETURN(const std::vector<StreamId> available_ids, cut.list_active_streams(spec));
  std::vector<StreamId> selected_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (std::ranges::count(volume_ids, volume.id()) == 0) continue;
      if (std::ranges::count(available_ids, stream.id()) == 0) {
        return make_error(ErrorCode::kFailedPrecondition, "point={} lacks volume={}; choose another point",
                          cut.get_point().gsn, volume.name());
      }
      selected_ids.push_back(stream.id());
    }
  }
  return volume_ids.empty() ? available_ids : selected_ids;
}

// Returns ascending ids.
std::vector<VolumeId> list_active_volume_ids(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids) {
  std::vector<VolumeId> volume_ids;
  for (const StreamId stream_id : stream_ids) {
    for (const pb::VolumeSpec& volume : find_stream(spec, stream_id)->volumes()) {
      if (is_active(volume)) volume_ids.push_back(volume.id());
    }
  }
  std::ranges::sort(volume_ids);
  return volume_ids;
}

// Continues a suspended rollback, to `target`. A block that a host has overwritten is dirty, or in its stream's head.
Status replace_target(RestorableGroup& group, GroupDraft& draft, const ResolvedPoint& target,
                      const std::vector<VolumeId>& volume_ids) {
  const Point point = target.point;
  ASSIGN_OR_RETURN(const ImageCut cut, select_rollback_cut(group, draft, target));
  if (volume_ids.empty() && cut.reads_archive(group.copies.get_points())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the suspended rollback cannot continue to point={}, which needs the archive; first roll back to "
                      "a point of the journal, such as bookmark={}",
                      point.gsn, draft.state->restore().undo_bookmark());
  }
  ASSIGN_OR_RETURN(std::vector<StreamId> stream_ids, select_streams(*draft.spec, cut, volume_ids));
  // The hosts of the skipped streams have not stopped their clients.
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    return std::ranges::count(draft.spec->restore().skipped_stream_ids(), stream_id) > 0;
  });
  std::vector<StreamId> omitted_ids = list_restored_streams(*draft.spec);
  std::erase_if(omitted_ids, [&](StreamId stream_id) { return std::ranges::count(stream_ids, stream_id) > 0; });
  const HostSet omitted_hosts = list_stream_hosts(*draft.spec, omitted_ids);
  // After the loss of the target, no offered point may have those streams.
  if (stream_ids.empty() || (!omitted_ids.empty() && !is_pin_lost(*draft.retention, kRestorePin))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "point={} lacks volumes of hosts={} that the suspended rollback may have overwritten; choose a "
                      "later point, or first roll back to bookmark={}",
                      point.gsn, format_names(omitted_hosts), draft.state->restore().undo_bookmark());
  }
  for (const std::string& host : omitted_hosts)
    add_unique_element(*draft.state.edit_value().mutable_restore()->mutable_abandoned_hosts(), host);
  for (const PinId& id : {kRestorePin, kPreviousRestorePin}) remove_pin(draft.retention.edit_value(), id);
  add_restore(draft, draft.spec->restore().id(), pb::Restore::KIND_ROLLBACK, cut, stream_ids);
  draft.spec.edit_value().mutable_restore()->set_phase(pb::Restore::PHASE_OVERWRITE);
  draft.state.edit_value().mutable_restore()->set_is_suspended(false);
  draft.state.edit_value().mutable_restore()->clear_failure();
  return {};
}

// Returns kFailedPrecondition if a host has ended the current round with a permanent error.
Status check_host_failures(const ReplicatedGroup& group) {
  if (!group.source.report) return {};
  const auto spec = group.store.get_spec();
  for (const pb::SourceReport::Host& host : group.source.report->hosts()) {
    const pb::HostReport::RestoreProgress& progress = host.report().restore();
    if (progress.id() == spec->restore().id() && progress.round() == spec->restore().round() &&
        !progress.failure().empty())
      return make_error(ErrorCode::kFailedPrecondition, "host={} failed: {}", host.name(), progress.failure());
  }
  return {};
}

// Waits until every host has overwritten its volumes, or suspends or cancels the rollback.
Task<Status> finish_overwriting(ReplicatedGroup& group) {
  const Status status = co_await wait_for_first(
      wait_for_restore_round(group, [&] { return check_host_failures(group); }), fail_on_confirmed_abort(group));
  if (has_error_code(status, ErrorCode::kStaleEpoch)) {
    TIDEMARK_PROBE("coordinator_overwrite_cancelled");
    co_return co_await cancel_restore(group, status.error().message);
  }
  if (!has_error_code(status, ErrorCode::kFailedPrecondition)) co_return status;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    draft.state.edit_value().mutable_restore()->set_is_suspended(true);
    draft.state.edit_value().mutable_restore()->set_failure(status.error().message);
    return {};
  }));
  const std::string message = describe_suspended_rollback(group.store.get_state()->restore());
  group.record_event("rollback_suspended", message);
  co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, message});
}

// No host may replicate its restored blocks before all have closed their ranges. Otherwise a point could have one
// host's restored volumes and another's earlier ones.
Task<Status> close_ranges(ReplicatedGroup& group) {
  if (!group.store.get_spec()->restore().keeps_ranges_open()) co_return Status();
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([](GroupDraft& draft) -> Status {
    draft.spec.edit_value().mutable_restore()->clear_keeps_ranges_open();
    return {};
  }));
  co_return co_await finish_overwriting(group);
}

struct StreamProgress {
  Gsn covered_gsn;
  uint64_t received_bytes = 0;
  uint64_t backlog_bytes = 0;
};
using GroupProgress = std::map<StreamId, StreamProgress>;

GroupProgress sample_progress(ReplicatedGroup& group) {
  const OfferedPoints& points = group.copies.get_points();
  GroupProgress progress;
  for (const StreamId stream_id : points.list_streams_at(kMaximumGsn)) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    progress[stream_id] = {points.get_last_covered_gsn(stream_id),
                           summary == nullptr ? 0 : summary->written_bytes_total() + summary->resync_bytes_total(),
                           sum_unreplicated_bytes(group.source, {stream_id})};
  }
  return progress;
}

// Whether the stream that covers least has advanced, or one without new coverage has sent or compared something.
bool has_approached_point(const GroupProgress& previous, const GroupProgress& current) {
  Gsn previous_gsn = kMaximumGsn;
  Gsn current_gsn = kMaximumGsn;
  for (const auto& [stream_id, now] : current) {
    const auto entry = previous.find(stream_id);
    if (entry == previous.end()) continue;
    const StreamProgress& before = entry->second;
    if (now.covered_gsn == before.covered_gsn &&
        (now.received_bytes > before.received_bytes || now.backlog_bytes < before.backlog_bytes))
      return true;
    previous_gsn = std::min(previous_gsn, before.covered_gsn);
    current_gsn = std::min(current_gsn, now.covered_gsn);
  }
  return current_gsn > previous_gsn;
}

// Waits for a point that holds every write, as long as the streams approach one. Returns false if the operator has
// chosen to go on without one, and otherwise cancels the rollback if there is none.
Task<Result<bool>> wait_for_undo_point(ReplicatedGroup& group) {
  const auto can_cover = [](const pb::SourceReport::Host& host) {
    return host.presence() != pb::SourceReport::PRESENCE_SILENT && !has_refused_stream(host.report());
  };
  GroupProgress progress = sample_progress(group);
  MonotonicTime progress_time = group.runtime.get_monotonic_time();
  while (true) {
    const Result<Point> point = co_await capture_point(group, {}, kUndoPointTimeout);
    if (point || group.store.get_state()->restore().discards_unreplicated()) co_return point.has_value();
    TIDEMARK_PROBE("coordinator_undo_point_awaited");
    const GroupProgress previous = std::exchange(progress, sample_progress(group));
    const HostSet hosts =
        list_stream_hosts(*group.store.get_spec(), group.copies.get_points().list_streams_at(kMaximumGsn));
    const MonotonicTime now = group.runtime.get_monotonic_time();
    if (has_approached_point(previous, progress) && list_pending_hosts(group.source, hosts, can_cover).empty())
      progress_time = now;
    if (now - progress_time < kDrainStallTimeout) continue;
    const Status cancelled =
        co_await cancel_restore(group, fmt::format("the newest writes do not reach the recovery site, so nothing could "
                                                   "undo it ({}); --discard-unreplicated overwrites them for good",
                                                   point.error().message));
    co_return std::unexpected(cancelled.error());
  }
}

// Returns as wait_for_undo_point, once no host can resume its writes.
Task<Result<bool>> stop_hosts(ReplicatedGroup& group) {
  Status stopped =
      co_await wait_for_first(confirm_restore(group, kRollbackAbsenceTimeout), fail_on_aborted_write_stop(group));
  if (!has_error_code(stopped, ErrorCode::kStaleEpoch)) {
    CO_RETURN_IF_ERROR(stopped);
    CO_ASSIGN_OR_RETURN(const bool is_undo_complete, co_await wait_for_undo_point(group));
    using enum RollbackWrites::Backlog;
    const auto spec = group.store.get_spec();
    const bool awaits_resync = !spec->restore().volume_ids().empty() && is_synchronous(group.source);
    stopped = check_space_for_rollback(
        group, {list_restored_streams(*spec), awaits_resync, is_undo_complete ? kDrained : kUndrained});
    // A rollback to `latest` has no point yet, and restores no replicated block.
    if (stopped && awaits_resync && group.store.get_state()->restore().has_point())
      stopped = co_await check_space_for_restored_blocks(group);
    if (stopped) stopped = co_await confirm_write_stop(group);
    // The source site refuses a change of mode only once it knows of the rollback.
    if (stopped && !group.store.get_spec()->restore().volume_ids().empty())
      stopped = check_partial_rollback_is_possible(group);
    if (stopped) co_return is_undo_complete;
  }
  const Status cancelled = co_await cancel_restore(group, stopped.error().message);
  co_return std::unexpected(cancelled.error());
}

// Sets the point of a rollback to `latest`, whose hosts have stopped and drained, and returns its pin. Without a
// complete drain, the provisional target in kRestorePin applies if no later point has every restored stream.
Result<Pin> resolve_latest_target(JournaledGroup& group, GroupDraft& draft, bool is_drain_complete) {
  Pin pin = *find_pin(*draft.retention, kRestorePin);
  const Result<ImageCut> latest = ImageCut::select_latest(group.get_snapshot(draft));
  const auto has_stream = [&](StreamId stream_id) { return latest->find_stream_gsn(stream_id).has_value(); };
  if (latest && std::ranges::all_of(list_restored_streams(*draft.spec), has_stream)) {
    pin = latest->build_pin(kRestorePin);
  } else if (is_drain_complete) {
    return make_error(ErrorCode::kUnavailable, "group={} no longer offers the point with its last writes",
                      group.get_name());
  }
  *draft.state.edit_value().mutable_restore()->mutable_point() = to_proto(get_pin_point(pin));
  return pin;
}

// Bookmarks the state before the rollback, and lets the hosts overwrite it.
Task<Status> start_overwriting(ReplicatedGroup& group, bool is_undo_complete) {
  if (!is_undo_complete) TIDEMARK_PROBE("coordinator_undo_point_incomplete");
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  if (!is_undo_complete)
    CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(list_restored_streams(*group.store.get_spec())));
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    const OfferedPoints& points = group.copies.get_points();
    if (!points.list_unknown_streams().empty()) {
      return make_error(ErrorCode::kUnavailable, "a stream of group={} has a new history", group.get_name());
    }
    pb::RestoreIntent& intent = *draft.state.edit_value().mutable_restore();
    Pin target = *find_pin(*draft.retention, kRestorePin);
    if (!intent.has_point()) {
      ASSIGN_OR_RETURN(target, resolve_latest_target(group, draft, is_undo_complete));
    }
    if (const Result<ImageCut> latest = ImageCut::select_latest(group.get_snapshot())) {
      if (is_synchronous(group.source) && !draft.spec->restore().volume_ids().empty()) {
        begin_partial_rollback(points, draft, latest->get_point(), get_session_revision(*group.source.report));
      } else {
        advance_minimum_gsn_to_final_cut(draft.retention.edit_value(), points, *draft.state, latest->get_point());
      }
      intent.set_undo_bookmark(hold_point(group, draft, {pb::HOLD_CAUSE_ROLLBACK, *latest}));
      intent.set_is_undo_complete(is_undo_complete);
    }
    start_restore_round(draft, pb::Restore::PHASE_OVERWRITE, std::move(target));
    draft.spec.edit_value().mutable_restore()->set_keeps_ranges_open(
        !draft.spec->restore().volume_ids().empty() &&
        group.runtime.get_cluster_version().get_storage_version() >= kOpenRangesClusterVersion);
    return {};
  });
}

}  // namespace

std::string describe_suspended_rollback(const pb::RestoreIntent& intent) {
  if (intent.failure().empty()) return "the rollback has lost its target: run `rollback` to an earlier point";
  return fmt::format(
      "the rollback is suspended and its volumes stay closed, because {}; remove the cause and repeat `rollback`, or "
      "run "
      "it to another point or to bookmark={}, which undoes it",
      intent.failure(), intent.undo_bookmark());
}

Task<Result<ResolvedPoint>> plan_rollback(RestorableGroup& group, const PairedDirection& paired, AdminRequest request) {
  if (request.arguments.contains("volumes") && request.get_list_argument("volumes").empty())
    co_return make_error(ErrorCode::kInvalidArgument, "volumes is empty; omit it to roll back every volume");
  CO_RETURN_IF_ERROR(check_rollback_is_possible(*group.store.get_spec()));
  if (!group.store.get_spec()->has_restore()) CO_RETURN_IF_ERROR(check_automatic_hold_count(group.store));
  co_return co_await resolve_rollback_point(group, paired, request.get_argument("at"));
}

Status add_rollback_intent(RestorableGroup& group, const PairedDirection& paired, GroupDraft& draft,
                           const AdminRequest& request, const ResolvedPoint& target, uint64_t restore_id) {
  const Point point = target.point;
  const bool is_latest = request.get_argument("at") == kLatestPointName;
  RETURN_IF_ERROR(check_rollback_is_possible(*draft.spec));
  record_command(draft, request, target);
  ASSIGN_OR_RETURN(auto volume_ids, find_volume_ids(*draft.spec, request.get_list_argument("volumes")));
  if (volume_ids.empty() &&
      (draft.state->restore().has_implicit_volumes() || !draft.spec->restore().paired_volumes().empty()))
    volume_ids.assign(draft.spec->restore().volume_ids().begin(), draft.spec->restore().volume_ids().end());
  PairedImages paired_images;
  if (is_paired_target(target)) {
    ASSIGN_OR_RETURN(paired_images, select_paired_images(paired, *draft.spec, target, volume_ids));
    volume_ids.clear();
    for (const auto& [volume_id, image] : paired_images) volume_ids.push_back(volume_id);
  }
  if (draft.spec->has_restore() && !std::ranges::equal(draft.spec->restore().volume_ids(), volume_ids)) {
    return make_error(ErrorCode::kFailedPrecondition, "a rollback of other volumes of group={} has not finished",
                      group.get_name());
  }
  if (draft.state->restore().is_suspended()) {
    RETURN_IF_ERROR(replace_target(group, draft, target, volume_ids));
    set_paired_images(draft, point, paired_images);
    return {};
  }
  if (request.has_flag("discard_unreplicated"))
    draft.state.edit_value().mutable_restore()->set_discards_unreplicated(true);
  if (draft.spec->has_restore()) {
    const pb::RestoreIntent& pending = draft.state->restore();
    const bool has_same_target = pending.has_point() ? from_proto(pending.point().gsn()) == point.gsn : is_latest;
    if (has_same_target) return {};
  }
  RETURN_IF_ERROR(check_source_is_replicating(*draft.spec, "a rollback"));
  release_partial_rollback(group.copies.get_points(), draft);
  if (has_partly_restored_volumes(*draft.state)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "group={} is still resyncing its last rollback; wait for its next point", group.get_name());
  }
  ASSIGN_OR_RETURN(const ImageCut cut, select_rollback_cut(group, draft, target));
  ASSIGN_OR_RETURN(const auto stream_ids, select_streams(*draft.spec, cut, volume_ids));
  // No host can fetch the blocks that a revert record would leave missing, so they are resynced.
  if (volume_ids.empty() && cut.reads_archive(group.copies.get_points())) {
    volume_ids = list_active_volume_ids(*draft.spec, stream_ids);
    draft.state.edit_value().mutable_restore()->set_has_implicit_volumes(true);
  }
  if (!volume_ids.empty()) RETURN_IF_ERROR(check_partial_rollback_is_possible(group));
  RETURN_IF_ERROR(check_space_for_rollback(group, {stream_ids, !volume_ids.empty() && is_synchronous(group.source)}));
  add_restore(draft, restore_id, pb::Restore::KIND_ROLLBACK, cut, stream_ids);
  // `point` lacks the replication backlog; see resolve_latest_target.
  if (is_latest) draft.state.edit_value().mutable_restore()->clear_point();
  draft.spec.edit_value().mutable_restore()->mutable_volume_ids()->Assign(volume_ids.begin(), volume_ids.end());
  set_paired_images(draft, point, paired_images);
  set_restore_callers(draft, request);
  return {};
}

Task<Status> begin_rollback(RestorableGroup& group, const PairedDirection& paired, AdminRequest request,
                            ResolvedPoint target) {
  const uint64_t restore_id = group.runtime.generate_random();
  co_return co_await group.store.commit_command(request, [&](GroupDraft& draft) {
    return add_rollback_intent(group, paired, draft, request, target, restore_id);
  });
}

Task<Result<Json>> resume_rollback(ReplicatedGroup& group) {
  if (group.store.get_spec()->restore().phase() == pb::Restore::PHASE_PREPARE) {
    Result<bool> is_undo_complete = co_await stop_hosts(group);
    if (!is_undo_complete && !group.store.get_spec()->has_restore())
      is_undo_complete.error().message += "; " + co_await describe_resumption(group);
    CO_RETURN_IF_ERROR(is_undo_complete);
    CO_RETURN_IF_ERROR(co_await start_overwriting(group, *is_undo_complete));
  }
  CO_RETURN_IF_ERROR(co_await finish_overwriting(group));
  CO_RETURN_IF_ERROR(co_await close_ranges(group));
  const std::vector<StreamId> stream_ids = list_restored_streams(*group.store.get_spec());
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  const pb::RestoreIntent intent = group.store.get_state()->restore();
  const Point point = from_proto(intent.point());
  Json fields = describe_point(point);
  fields["undo_bookmark"] = intent.undo_bookmark();
  fields["undo_is_complete"] = intent.is_undo_complete();
  std::function<void(GroupDraft&)> update_final_cut = [&](GroupDraft& draft) {
    if (!draft.spec->restore().volume_ids().empty()) return;
    const OfferedPoints& points = group.copies.get_points();
    advance_minimum_gsn(draft.retention.edit_value(), points, points.find_latest_point().value_or(point), stream_ids);
  };
  if (has_partly_restored_volumes(*group.store.get_state())) {
    CO_ASSIGN_OR_RETURN(update_final_cut, co_await plan_partial_rollback_end(group));
  }
  const auto complete_rollback = [&](GroupDraft& draft) {
    update_final_cut(draft);
    for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
      if (std::ranges::count(stream_ids, stream.id()) > 0) stream.set_completed_rollback_id(draft.spec->restore().id());
    }
  };
  CO_ASSIGN_OR_RETURN(Json result, co_await finish_restore(group, std::move(fields), complete_rollback));
  const auto untouched_names = result.at("untouched_volumes").get<std::set<std::string>>();
  group.record_event("rolled_back",
                     fmt::format("production equals point={}{}; bookmark={} undoes it", point.gsn,
                                 untouched_names.empty() ? "" : ", except volumes=" + format_names(untouched_names),
                                 intent.undo_bookmark()));
  co_return result;
}

}  // namespace tidemark::coordinator
