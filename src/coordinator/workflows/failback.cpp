#include "coordinator/workflows/failback.h"

#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/exports.h"
#include "coordinator/commands/images.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/retention/disk_space.h"
#include "coordinator/spec_recovery.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/host_replacement.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/restore_callers.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/salvage_images.h"

namespace tidemark::coordinator {
namespace {

// The source site may just have been started.
constexpr Duration kFailbackAbsenceTimeout = 30s;
// A splitter may have started just before a command to discard its disks. Without its report, they are saved.
constexpr Duration kHostReportDelay = 300ms;
constexpr Duration kSourceReportTimeout = 2s;
// The copy rounds end when one leaves less than this to the cutover, or after kMaximumCopyRounds.
constexpr uint64_t kCutoverBytes = 64 * kMebibyte;
constexpr int kMaximumCopyRounds = 8;

// Returns the newest point of the served volumes.
Result<ImageCut> select_served_cut(JournaledGroup& group) {
  Result<ImageCut> latest = ImageCut::select_latest(group.get_snapshot());
  if (latest && get_generation(latest->get_base_gsn().term) == group.store.get_spec()->generation()) return latest;
  return make_error(ErrorCode::kUnavailable, "group={} offers no point of its failed-over volumes yet",
                    group.get_name());
}

uint64_t sum_written_bytes(JournaledGroup& group) {
  uint64_t written_bytes = 0;
  for (const StreamId stream_id : list_served_streams(*group.store.get_spec())) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    if (summary != nullptr) written_bytes += summary->written_bytes_total();
  }
  return written_bytes;
}

Json describe_new_salvages(const pb::CoordinatorState& state) {
  return {{"salvages", std::vector(state.new_salvage_ids().begin(), state.new_salvage_ids().end())}};
}

// Ends the command with `reason`. The cutover is only suspended, because no site serves the volumes without it.
Task<Status> stop_failback(StoredGroup& group, std::string reason) {
  TIDEMARK_PROBE("coordinator_failback_stopped");
  const bool is_cutting_over = group.store.get_spec()->serving_site() == pb::SERVING_SITE_NONE;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    is_cutting_over ? draft.state.edit_value().mutable_restore()->set_is_suspended(true) : remove_restore(draft);
    return {};
  }));
  const std::string message = fmt::format(
      "the failback of group={} has stopped without losing data, and {} serves the volumes: {}; then run "
      "`failback` again",
      group.get_name(), is_cutting_over ? "no site" : "the recovery site", reason);
  group.record_event("failback_stopped", message);
  co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, message});
}

// Starts a round with the same cuts.
void change_phase(GroupDraft& draft, pb::Restore::Phase phase) {
  pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
  restore.set_phase(phase);
  restore.set_round(restore.round() + 1);
}

// Returns the phase that a PHASE_SAVE round precedes or has interrupted. Only the last round's cut has the heads.
pb::Restore::Phase get_copy_phase(const pb::GroupSpec& spec) {
  return spec.restore().cut().overrides().empty() ? pb::Restore::PHASE_COPY : pb::Restore::PHASE_OVERWRITE;
}

// The operator's consent to discard lasts for this one round.
Status add_save_round(JournaledGroup& group, GroupDraft& draft, bool discards_unsaved_content) {
  change_phase(draft, pb::Restore::PHASE_SAVE);
  pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
  restore.set_discards_unsaved_content(discards_unsaved_content);
  restore.clear_salvage_id();
  restore.clear_salvage_base();
  return discards_unsaved_content ? Status() : add_salvage_image(group, draft);
}

Task<Status> start_save_round(JournaledGroup& group) {
  const Status status = co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    const pb::Restore& restore = draft.spec->restore();
    const bool is_before_copy =
        restore.phase() == pb::Restore::PHASE_PREPARE || restore.phase() == pb::Restore::PHASE_SAVE;
    return add_save_round(group, draft, is_before_copy && restore.discards_unsaved_content());
  });
  if (!has_error_code(status, ErrorCode::kLimitExceeded)) co_return status;
  co_return co_await stop_failback(group, status.error().message);
}

// Returns the sum of what the hosts report for the current round, with the first refusal.
pb::HostReport::RestoreProgress sum_round_progress(const ReplicatedGroup& group) {
  pb::HostReport::RestoreProgress total;
  if (!group.source.report) return total;
  const auto spec = group.store.get_spec();
  for (const pb::SourceReport::Host& host : group.source.report->hosts()) {
    const pb::HostReport::RestoreProgress& progress = host.report().restore();
    if (progress.id() != spec->restore().id() || progress.round() != spec->restore().round()) continue;
    total.set_saved_bytes(total.saved_bytes() + progress.saved_bytes());
    if (progress.has_unsaved_content()) total.set_has_unsaved_content(true);
    if (total.refusal().empty() && !progress.refusal().empty()) {
      total.set_refusal(fmt::format("host={} refused: {}", host.name(), progress.refusal()));
    }
    if (total.refusal().empty() && !progress.failure().empty()) {
      total.set_refusal(fmt::format(
          "host={} failed: {}; repair or replace that storage{}", host.name(), progress.failure(),
          spec->restore().phase() == pb::Restore::PHASE_SAVE ? ", or overwrite it unsaved with --discard-unreplicated"
                                                             : ""));
    }
  }
  return total;
}

// Returns kFailedPrecondition if the round cannot finish, or kUnsavedContent if a new salvage image is needed.
Status check_round(const ReplicatedGroup& group) {
  const pb::HostReport::RestoreProgress progress = sum_round_progress(group);
  const auto spec = group.store.get_spec();
  const bool is_saving = spec->restore().phase() == pb::Restore::PHASE_SAVE && spec->restore().has_salvage_base();
  if (const Status space = check_space_for_pin(group.copies); is_saving && progress.saved_bytes() > 0 && !space) {
    return make_error(ErrorCode::kFailedPrecondition, "there is no room for a salvage image: {}",
                      space.error().message);
  }
  if (!progress.refusal().empty()) return std::unexpected(Error{ErrorCode::kFailedPrecondition, progress.refusal()});
  if (progress.has_unsaved_content() ||
      (is_saving && get_image(group.appliance, spec->restore().salvage_id())->is_revoked())) {
    return make_error(ErrorCode::kUnsavedContent, "group={} needs a new salvage image", group.get_name());
  }
  return {};
}

// Returns when every host has copied the current cut, after any PHASE_SAVE rounds that this takes.
Task<Status> finish_copy_round(ReplicatedGroup& group) {
  while (true) {
    Status status = co_await wait_for_restore_round(group, [&] { return check_round(group); });
    const bool is_saving = group.store.get_spec()->restore().phase() == pb::Restore::PHASE_SAVE;
    if (status && is_saving) status = check_round(group);
    if (has_error_code(status, ErrorCode::kFailedPrecondition)) {
      co_return co_await stop_failback(group, status.error().message);
    }
    if (has_error_code(status, ErrorCode::kUnsavedContent)) {
      TIDEMARK_PROBE("coordinator_save_round_repeated");
      CO_RETURN_IF_ERROR(co_await start_save_round(group));
      continue;
    }
    if (!status || !is_saving) co_return status;
    uint64_t saved_bytes = sum_round_progress(group).saved_bytes();
    const uint32_t round = group.store.get_spec()->restore().round();
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      if (draft.spec->restore().round() != round) {  // Another `failback` command has started a round.
        saved_bytes = 0;
        return {};
      }
      change_phase(draft, get_copy_phase(*draft.spec));
      draft.spec.edit_value().mutable_restore()->clear_discards_unsaved_content();
      return draft.spec->restore().has_salvage_base() ? complete_salvage_image(group.appliance, draft, saved_bytes)
                                                      : Status();
    }));
    if (saved_bytes == 0) continue;
    group.record_event("salvage_created", fmt::format("salvage={} holds saved_bytes={} of the production volumes",
                                                      group.store.get_spec()->restore().salvage_id(), saved_bytes));
  }
}

Task<Status> run_copy_rounds(ReplicatedGroup& group) {
  // A host relies on the previous round's pin until it has finished the current round.
  CO_RETURN_IF_ERROR(co_await finish_copy_round(group));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  for (int round_index = 0; round_index < kMaximumCopyRounds; ++round_index) {
    const uint64_t initial_written_bytes = sum_written_bytes(group);
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      ASSIGN_OR_RETURN(const ImageCut cut, select_served_cut(group));
      start_restore_round(draft, pb::Restore::PHASE_COPY, cut.build_pin(kRestorePin));
      return {};
    }));
    CO_RETURN_IF_ERROR(co_await finish_copy_round(group));
    if (sum_written_bytes(group) < initial_written_bytes + kCutoverBytes) break;
    TIDEMARK_PROBE("coordinator_failback_round_repeated");
  }
  co_return Status{};
}

// Suspends the failback, unless a later command has asked for the cutover. Returns nullopt in that case.
Task<Result<std::optional<Json>>> finish_preparation(ReplicatedGroup& group) {
  std::optional<Json> result;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    result.reset();
    if (!draft.state->restore().is_preparation()) return {};
    result = describe_new_salvages(*draft.state);
    result->update({{"prepared", true},
                    {"bytes_transferred", sum_restore_progress(group.source, *draft.spec).transferred_bytes()}});
    draft.state.edit_value().mutable_restore()->set_is_suspended(true);
    record_command_result(draft, *result);
    return {};
  }));
  if (result) group.record_event("failback_prepared", "`failback` now copies only later changes");
  co_return result;
}

Task<Status> stop_serving(JournaledGroup& group) {
  CO_ASSIGN_OR_RETURN(const ClientList clients, co_await list_failed_over_clients(group));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    if (draft.state->restore().is_preparation())
      return make_error(ErrorCode::kConflict, "a later command only prepares the failback of group={}",
                        group.get_name());
    if (!clients.empty()) {
      draft.state.edit_value().mutable_restore()->set_is_suspended(true);
    } else {
      draft.spec.edit_value().set_generation(draft.get_next_generation());
      draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_NONE);
    }
    return {};
  }));
  if (clients.empty()) co_return Status{};
  TIDEMARK_PROBE("coordinator_cutover_refused");
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the cutover of group={} is refused: clients are connected to its volumes at the "
                       "recovery site: {}; the data so far is copied, so disconnect them and run `failback` again",
                       group.get_name(), format_clients(clients));
}

Task<Status> start_last_round(JournaledGroup& group) {
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  CO_RETURN_IF_ERROR(co_await fence_streams(group, stream_ids));
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    Pin pin = *find_pin(*draft.retention, kRestorePin);
    for (const StreamId stream_id : stream_ids) {
      const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
      (*pin.mutable_cut()->mutable_overrides())[stream_id] =
          summary == nullptr ? pin.cut().point() : summary->highest_gsn();
    }
    start_restore_round(draft, pb::Restore::PHASE_OVERWRITE, std::move(pin));
    return {};
  });
}

void serve_at_source(GroupDraft& draft) {
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.set_serving_site(pb::SERVING_SITE_SOURCE);
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (std::ranges::count(spec.restore().skipped_stream_ids(), stream.id()) == 0) {
      stream.set_restore_generation(spec.generation());
    }
    stream.set_is_excluded(false);
  }
  remove_pin(draft.retention.edit_value(), kFailbackBasePin);
  release_newer_points(draft);
  draft.state.edit_value().clear_new_salvage_ids();
  draft.state.edit_value().clear_has_failed_over_writes();
}

// `volume remove` is the remedy for any other volume that its host has released. Returns only with an error.
Task<Status> reclaim_last_volume(ReplicatedGroup& group) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      const VolumeId volume_id = find_released_last_volume(group.source, *draft.spec);
      if (volume_id != 0 && draft.spec->has_restore() && draft.spec->restore().reclaimed_volume_id() == 0)
        draft.spec.edit_value().mutable_restore()->set_reclaimed_volume_id(volume_id);
      return {};
    }));
    co_await group.changed.wait();
  }
}

// A consent can reach a host late, so it names the disks that the hosts had open before it.
void record_discarded_disks(const SourceObservation& source, pb::Restore& restore) {
  restore.clear_discarded_disk_set_ids();
  if (!source.report || !restore.discards_unsaved_content()) return;
  for (const pb::SourceReport::Host& host : source.report->hosts())
    restore.add_discarded_disk_set_ids(host.report().disk_set_id());
}

}  // namespace

// Hosts do not continue a round that they have refused, nor notice a change within one.
Status reactivate_failback(JournaledGroup& group, GroupDraft& draft, bool discards_unsaved_content) {
  const pb::Restore restore = draft.spec->restore();
  const bool was_suspended = draft.state->restore().is_suspended();
  draft.state.edit_value().mutable_restore()->set_is_suspended(false);
  if (restore.phase() == pb::Restore::PHASE_PREPARE) {
    draft.spec.edit_value().mutable_restore()->set_discards_unsaved_content(discards_unsaved_content);
    return {};
  }
  const bool is_discarding = restore.phase() == pb::Restore::PHASE_SAVE && restore.discards_unsaved_content();
  if (discards_unsaved_content || is_discarding) return add_save_round(group, draft, discards_unsaved_content);
  if (was_suspended) change_phase(draft, restore.phase());
  return {};
}

Status check_failback_is_possible(const pb::GroupSpec& spec) {
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) {
    return make_error(ErrorCode::kFailedPrecondition, "group={} is not failed over, so there is nothing to fail back",
                      spec.name());
  }
  if (spec.serving_site() == pb::SERVING_SITE_NONE && !spec.has_restore()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the failover of group={} has not finished; wait for it or repeat it before the failback",
                      spec.name());
  }
  return {};
}

Task<Status> begin_failback(ReplicatedGroup& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  const bool discards_unsaved_content = request.has_flag("discard_unreplicated");
  if (discards_unsaved_content) {
    const MonotonicTime minimum_report_time = group.runtime.get_monotonic_time() + kHostReportDelay;
    co_await wait_until(group.runtime, group.changed, kSourceReportTimeout + group.source.extra_report_interval,
                        [&] { return group.source.report_time > minimum_report_time; });
  }
  CO_ASSIGN_OR_RETURN(const HostReplacement replacement, co_await plan_host_replacement(group, request));
  const uint64_t restore_id = group.runtime.generate_random();
  co_return co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(check_failback_is_possible(*draft.spec));
    RETURN_IF_ERROR(check_no_archive_fetch(group));
    record_command(draft, request);
    if (request.has_flag("prepare") && draft.spec->has_restore() &&
        draft.spec->serving_site() == pb::SERVING_SITE_NONE) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the cutover of group={} has begun; run `failback` without --prepare", group.get_name());
    }
    draft.state.edit_value().mutable_restore()->set_is_preparation(request.has_flag("prepare"));
    RETURN_IF_ERROR(replace_hosts(group, draft, replacement));
    if (draft.spec->has_restore()) {
      set_restore_callers(draft, request);
      RETURN_IF_ERROR(reactivate_failback(group, draft, discards_unsaved_content));
      record_discarded_disks(group.source, *draft.spec.edit_value().mutable_restore());
      return {};
    }
    ASSIGN_OR_RETURN(const ImageCut cut, select_served_cut(group));
    add_restore(draft, restore_id, pb::Restore::KIND_FAILBACK, cut, list_served_streams(*draft.spec));
    draft.spec.edit_value().mutable_restore()->set_discards_unsaved_content(discards_unsaved_content);
    record_discarded_disks(group.source, *draft.spec.edit_value().mutable_restore());
    set_restore_callers(draft, request);
    return {};
  });
}

Task<Result<Json>> resume_failback(ReplicatedGroup& group) {
  const auto get_phase = [&] { return group.store.get_spec()->restore().phase(); };
  if (get_phase() == pb::Restore::PHASE_PREPARE) {
    CO_RETURN_IF_ERROR(
        co_await wait_for_first(confirm_restore(group, kFailbackAbsenceTimeout), reclaim_last_volume(group)));
    // The salvage image needs the sizes that the hosts have reported with their confirmations.
    CO_RETURN_IF_ERROR(co_await adopt_host_changes(group));
    CO_RETURN_IF_ERROR(co_await start_save_round(group));
  }
  if (group.store.get_spec()->serving_site() == pb::SERVING_SITE_RECOVERY) {
    CO_RETURN_IF_ERROR(co_await run_copy_rounds(group));
    CO_ASSIGN_OR_RETURN(std::optional<Json> preparation, co_await finish_preparation(group));
    if (preparation) co_return std::move(*preparation);
    CO_RETURN_IF_ERROR(co_await stop_serving(group));
  }
  if (get_copy_phase(*group.store.get_spec()) == pb::Restore::PHASE_COPY) {
    if (get_phase() == pb::Restore::PHASE_SAVE) CO_RETURN_IF_ERROR(co_await finish_copy_round(group));
    CO_RETURN_IF_ERROR(co_await start_last_round(group));
  }
  CO_RETURN_IF_ERROR(co_await finish_copy_round(group));
  Json fields = describe_new_salvages(*group.store.get_state());
  CO_ASSIGN_OR_RETURN(Json result, co_await finish_restore(group, std::move(fields), serve_at_source));
  group.record_event("failed_back",
                     fmt::format("the source site serves generation={}", group.store.get_spec()->generation()));
  co_return result;
}

}  // namespace tidemark::coordinator
