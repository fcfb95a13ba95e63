#include "coordinator/workflows/failover_steps.h"

#include <algorithm>
#include <variant>

#include "archive/archived_image.h"
#include "coordinator/archiving/archive_import.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/pairing/unsaved_content.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/stream_calls.h"
#include "coordinator/workflows/exclusion_holds.h"
#include "coordinator/workflows/failover.h"
#include "coordinator/workflows/failover_planner.h"
#include "coordinator/workflows/failover_result.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/journal_tails.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/possible_restore.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/write_stop.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

using namespace failover_step;

constexpr Duration kQuiesceTimeout = 15s;
constexpr Duration kDrainTimeout = 120s;

void record_abandoned_rollback(GroupDraft& draft) {
  const pb::Restore& restore = draft.spec->restore();
  if (restore.kind() != pb::Restore::KIND_ROLLBACK || restore.phase() != pb::Restore::PHASE_OVERWRITE ||
      !restore.volume_ids().empty())
    return;
  for (const StreamId stream_id : list_restored_streams(*draft.spec))
    (*draft.state.edit_value().mutable_abandoned_rollback_generations())[stream_id] = draft.spec->generation();
}

void remove_failover(GroupDraft& draft) {
  draft.state.edit_value().clear_failover();
  draft.spec.edit_value().set_is_quiesced(false);
  remove_pins(draft.retention.edit_value(), pb::PIN_OWNER_FAILOVER);
}

Task<Result<Point>> wait_for_drained_point(ReplicatedGroup& group, HostSet hosts) {
  const HostSet pending_hosts = co_await wait_for_hosts_to_apply_spec(group, hosts, kQuiesceTimeout);
  if (!pending_hosts.empty()) {
    co_return make_error(ErrorCode::kTimeout, "hosts={} did not confirm that they stopped writing",
                         format_names(pending_hosts));
  }
  const HostSet excluded_hosts = to_host_set(group.store.get_state()->failover().excluded_hosts());
  CO_ASSIGN_OR_RETURN(const Point point, co_await capture_point(group, excluded_hosts, kDrainTimeout));
  CO_RETURN_IF_ERROR(co_await confirm_write_stop(group));
  co_return point;
}

Task<Result<Point>> fail_drain_on_resumed_source(ReplicatedGroup& group) {
  co_return std::unexpected((co_await fail_on_resumed_source(group)).error());
}

// Excludes the streams that `step` does not serve from the specification's generation, and holds their content.
void exclude_streams(JournaledGroup& group, GroupDraft& draft, const ResolveCut& step) {
  bool has_exclusion = false;
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
    stream.set_is_excluded(false);
    if (!is_active(stream) || step.served.find_stream_gsn(stream.id())) continue;
    exclude_stream(stream, draft.spec->generation(), draft.state.edit_value());
    has_exclusion = true;
  }
  if (has_exclusion) hold_excluded_streams(group, draft, step.excluded_cut);
}

void hold_abandoned_cuts(JournaledGroup& group, GroupDraft& draft, const ResolveCut& step) {
  pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover();
  if (step.unserved_cut)
    intent.set_unserved_bookmark(hold_point(group, draft, {pb::HOLD_CAUSE_FAILOVER, *step.unserved_cut}));
  for (const Hold& hold : step.newer_holds)
    add_unique_element(*intent.mutable_newer_bookmarks(), hold_point(group, draft, hold));
  if (step.undo_cut) intent.set_undo_bookmark(hold_point(group, draft, {pb::HOLD_CAUSE_FAILOVER, *step.undo_cut}));
  if (!step.incomplete_cut) return;
  TailHold hold{.cause = "failover", .image_stream_ids = step.incomplete_cut->list_active_streams(*draft.spec).value()};
  for (const StreamId stream_id : hold.image_stream_ids)
    hold.kept_gsns[stream_id] = get_stream_gsn(step.incomplete_cut->get_gsns(), stream_id);
  if (const auto salvage_id = hold_journal_tails(group, draft, hold)) intent.add_salvage_ids(*salvage_id);
}

void serve_at_recovery_site(StoredGroup& group, GroupDraft& draft) {
  record_served_cut(draft, list_served_streams(*draft.spec));
  if (find_pin(*draft.retention, kFailbackBasePin) == nullptr) {
    set_pin(draft.retention.edit_value(), copy_pin(*find_pin(*draft.retention, kFailoverPin), kFailbackBasePin));
  }
  remove_failover(draft);
  remove_pin(draft.retention.edit_value(), kFloorPin);
  end_partial_rollback(draft);
  draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_RECOVERY);
  start_imported_archive(draft.spec.edit_value());
  assign_export_generations(group.runtime, draft.spec.edit_value());
  draft.state.edit_value().set_tail_rule(pb::CoordinatorState::TAIL_RULE_HEADS);
  draft.state.edit_value().set_served_generation(draft.spec->generation());
}

// Plans each step inside a transaction. apply_step adds the step's part of that, and run_step follows the commit.
class FailoverAttempt {
 public:
  explicit FailoverAttempt(ReplicatedGroup& group) : group_(group) {}

  Task<Result<Json>> run_steps() {
    while (!result_) {
      FailoverStep step;
      CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
        if (std::exchange(generation_, draft.spec->generation()) != draft.spec->generation()) progress_ = {};
        result_.reset();
        update_possible_restore(group_, draft);
        step = plan_failover_step(group_.get_snapshot(draft), progress_, group_.runtime.get_wall_time());
        std::visit([&](const auto& alternative) { apply_step(draft, alternative); }, step);
        return {};
      }));
      Task<Status> task =
          std::visit([this](auto& alternative) { return this->run_step(std::move(alternative)); }, step);
      CO_RETURN_IF_ERROR(co_await std::move(task));
    }
    co_return std::move(*result_);
  }

 private:
  static void apply_step(GroupDraft& /*draft*/, const auto& /*step*/) {}

  static void apply_step(GroupDraft& draft, const StartGeneration& step) {
    if (step.drained_gsn)
      *draft.state.edit_value().mutable_failover()->mutable_drained_gsn() = to_proto(*step.drained_gsn);
    start_failover_generation(draft);
  }

  void apply_step(GroupDraft& draft, const ResolveCut& step) {
    record_failed_over_writes(group_.get_snapshot(), draft);
    set_pin(draft.retention.edit_value(), step.served.build_pin(kFailoverPin));
    if (step.served.is_archived())
      archive::record_archived_failover(draft.spec.edit_value(), step.served.get_gsns().archived_point());
    pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover();
    intent.set_phase(pb::FailoverIntent::PHASE_BEGINNING);
    *intent.mutable_first_point() = to_proto(step.first_point);
    *intent.mutable_served_point() = to_proto(step.reported_point);
    intent.mutable_truncated_hosts()->Assign(step.truncated_hosts.begin(), step.truncated_hosts.end());
    intent.has_target_cut() ? release_newer_points(draft)
                            : record_newer_points(group_.copies.get_points(), draft, step.stream_ids);
    hold_abandoned_cuts(group_, draft, step);
    hold_point_with_removed_volumes(group_, draft, step.served.build_pin(kFailoverPin));
    end_replaced_exports(group_.copies, draft, step.served.get_gsns(), step.stream_ids);
    exclude_streams(group_, draft, step);
  }

  void apply_step(GroupDraft& draft, const ServeVolumes& /*step*/) {
    removed_volume_ = draft.state->failover().removed_volume();
    result_ = describe_failover(group_);
    serve_at_recovery_site(group_, draft);
    if (removed_volume_.empty()) {
      record_command_result(draft, result_->value());
    } else {
      // If the removal has become impossible, every volume is served again.
      result_ = finish_failed_over_removal(group_, draft, removed_volume_);
    }
  }

  static void apply_step(GroupDraft& draft, const CancelFailover& /*step*/) {
    if (draft.spec->is_quiesced()) record_write_stop_cancellation(draft);
    remove_failover(draft);
  }

  Task<Status> run_step(DrainSource step) {
    progress_.drained_point = co_await wait_for_first(wait_for_drained_point(group_, std::move(step.hosts)),
                                                      fail_drain_on_resumed_source(group_));
    co_return Status();
  }

  Task<Status> run_step(StartGeneration /*step*/) {
    generation_ = group_.store.get_spec()->generation();
    progress_ = {.has_started_generation = true};
    co_return Status();
  }

  Task<Status> run_step(FenceStreams step) {
    const HostSet excluded_hosts = to_host_set(group_.store.get_state()->failover().excluded_hosts());
    CO_RETURN_IF_ERROR(co_await fence_streams(group_, step.stream_ids));
    progress_.unfenced_hosts = excluded_hosts;
    if (!step.needs_summaries) co_return Status();
    CO_RETURN_IF_ERROR(co_await group_.copies.wait_for_summaries(excluded_hosts, kStepTimeout));
    const auto spec = group_.store.get_spec();
    HostSet unavailable_hosts;
    for (const pb::StreamSpec& stream : spec->streams()) {
      if (excluded_hosts.contains(stream.host()) && !group_.copies.is_served(stream.id()))
        unavailable_hosts.insert(stream.host());
    }
    if (unavailable_hosts == excluded_hosts) co_return Status();
    std::erase_if(step.optional_stream_ids, [&](StreamId stream_id) {
      const pb::StreamSpec* stream = find_stream(*spec, stream_id);
      return stream == nullptr || unavailable_hosts.contains(stream->host());
    });
    Status fenced = co_await fence_streams(group_, step.optional_stream_ids);
    if (fenced) fenced = co_await group_.copies.wait_for_summaries(unavailable_hosts, kStepTimeout);
    if (fenced) progress_.unfenced_hosts = unavailable_hosts;
    co_return Status();
  }

  Task<Status> run_step(UndoPartialRollback step) {
    return undo_partial_rollback(group_, std::move(step.unfenced_hosts));
  }

  static Task<Status> run_step(ResolveCut /*step*/) { co_return Status(); }

  Task<Status> run_step(BeginGeneration step) {
    CO_RETURN_IF_ERROR(co_await call_primaries(group_.appliance, std::move(step.requests), kStepTimeout));
    // The removal holds the generation's first point.
    if (!group_.store.get_state()->failover().removed_volume().empty())
      CO_RETURN_IF_ERROR(co_await group_.copies.refresh_summaries(list_served_streams(*group_.store.get_spec())));
    progress_.has_begun_generation = true;
    co_return Status();
  }

  Task<Status> run_step(ServeVolumes /*step*/) {
    if (!removed_volume_.empty()) co_return Status();
    Json result = result_.value().value();
    group_.record_event("failed_over", fmt::format("the recovery site serves point={} in generation={}",
                                                   result.at("point").get<std::string>(), generation_));
    result_ = co_await add_served_volumes(group_, std::move(result));
    co_return Status();
  }

  Task<Status> run_step(CancelFailover step) {
    if (!progress_.drained_point) {
      step.error.message += "; the group stays fenced: repeat the failover at another point";
      co_return std::unexpected(std::move(step.error));
    }
    TIDEMARK_PROBE("coordinator_planned_failover_cancelled");
    const std::string resumption = co_await describe_resumption(group_);
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the planned failover of group={} was cancelled: {}; {}; without --planned, "
                         "writes that have not reached the recovery site are left behind",
                         group_.get_name(), step.error.message, resumption);
  }

  ReplicatedGroup& group_;
  uint32_t generation_ = 0;  // Of `progress_`.
  FailoverProgress progress_;
  std::string removed_volume_;
  std::optional<Result<Json>> result_;
};

}  // namespace

void start_failover_generation(GroupDraft& draft) {
  carry_over_export_generations(draft.spec.edit_value());
  record_abandoned_rollback(draft);
  draft.state.edit_value().clear_switchover();
  remove_restore(draft);
  pb::GroupSpec& spec = draft.spec.edit_value();
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) {
    draft.state.edit_value().set_is_source_drained(draft.state->failover().has_drained_gsn());
    draft.state.edit_value().clear_has_failed_over_writes();
    release_newer_points(draft);
    draft.state.edit_value().mutable_newer_points()->set_source_generation(spec.generation());
    draft.state.edit_value().clear_resumption_spec_revision();
  }
  spec.set_generation(draft.get_next_generation());
  spec.set_serving_site(pb::SERVING_SITE_NONE);
  spec.set_is_quiesced(false);
  draft.state.edit_value().mutable_failover()->set_phase(choose_fenced_phase(*draft.state));
}

Task<Result<Json>> resume_failover(ReplicatedGroup& group) {
  FailoverAttempt attempt(group);
  co_return co_await attempt.run_steps();
}

}  // namespace tidemark::coordinator
