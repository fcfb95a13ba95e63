#include "coordinator/pairing/site_conflict.h"

#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/unsaved_content.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/restore_steps.h"

namespace tidemark::coordinator {
namespace {

Status hold_failed_over_writes(JournaledGroup& group, GroupDraft& draft) {
  const GroupSnapshot snapshot = group.get_snapshot(draft);
  if (draft.state->tail_rule() != pb::CoordinatorState::TAIL_RULE_HEADS || !has_failed_over_writes(snapshot) ||
      !snapshot.points.find_latest_point())
    return {};
  ASSIGN_OR_RETURN(const ImageCut latest, ImageCut::select_latest(snapshot));
  hold_point(
      group, draft,
      {pb::HOLD_CAUSE_FAILOVER, ImageCut::select_final(snapshot, latest).value_or(latest), /*is_indefinite=*/true});
  return {};
}

// The hosts compare their volumes with the streams, as after a failback that has excluded them.
void serve_on_hosts(ReplicatedGroup& group, GroupDraft& draft) {
  remove_workflows(draft);
  end_partial_rollback(draft);
  release_newer_points(draft);
  remove_pin(draft.retention.edit_value(), kFailbackBasePin);
  if (draft.spec->pairing().is_standby()) record_activation(group, draft);
  draft.state.edit_value().set_tail_rule(pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS);
  draft.state.edit_value().clear_new_salvage_ids();
  draft.state.edit_value().clear_has_failed_over_writes();
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.set_generation(draft.get_next_generation());
  spec.set_serving_site(pb::SERVING_SITE_SOURCE);
  end_all_exports(spec);
  for (pb::StreamSpec& stream : *spec.mutable_streams()) stream.clear_is_excluded();
}

Task<Status> commit_acceptance(ReplicatedGroup& group, uint64_t takeover_id) {
  if (!is_takeover_pending(*group.store.get_spec(), takeover_id)) co_return Status();
  CO_RETURN_IF_ERROR(co_await resume_production(
      group, [&](GroupDraft& draft) { resolve_takeover(draft.spec.edit_value(), takeover_id); }));
  TIDEMARK_PROBE("coordinator_takeover_accepted");
  group.record_event("takeover_accepted", "the hosts at the source site keep their writes, and replicate them again");
  co_return Status();
}

Status check_site_conflict_exists(ReplicatedGroup& group, const PairedDirection& paired) {
  if (has_site_conflict(collect_role_facts(group, paired))) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "group={} has no hosts at the recovery site, and the sites are not in conflict; `failover` serves it "
      "there",
      group.get_name());
}

Status apply_rejection(ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  const RoleFacts facts = collect_role_facts(group, paired);
  if (!has_site_conflict(facts)) return {};
  if (facts.has_takeover) resolve_takeover(draft.spec.edit_value(), group.source.report->takeover_id());
  // What a failback has saved precedes the takeover.
  remove_restore(draft);
  if (!facts.is_standby) return {};
  draft.state.edit_value().mutable_pair()->clear_has_late_writes();
  draft.state.edit_value().mutable_pair()->clear_demotion_elapsed_us();
  draft.spec.edit_value().set_generation(draft.get_next_generation());
  draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_NONE);
  return {};
}

// `command` is logged in the same transaction, so its repetition neither omits the rejection nor causes another one.
Task<Status> commit_rejection(ReplicatedGroup& group, const PairedDirection& paired,
                              std::optional<AdminRequest> command) {
  const GroupStore::Change change = [&](GroupDraft& draft) -> Status {
    if (command) RETURN_IF_ERROR(check_site_conflict_exists(group, paired));
    return apply_rejection(group, paired, draft);
  };
  CO_RETURN_IF_ERROR(
      co_await (command ? group.store.commit_command(*command, change) : group.store.commit_change(change)));
  TIDEMARK_PROBE("coordinator_remote_writes_rejected");
  group.record_event("takeover_rejected", "the hosts at the source site are fenced, and a failback saves their writes");
  co_return Status();
}

// The elapsed time stops while the group has no coordinator, and the age of the other direction's activation is lost
// with its splitters. Without that age, only the wall clock includes an outage of the whole site.
Duration estimate_demotion_age(const ReplicatedGroup& group, const PairedDirection& paired, const GroupDraft& draft) {
  const pb::PairState& pair = draft.state->pair();
  const Duration elapsed_age = group.store.get_elapsed_time() - Duration(pair.demotion_elapsed_us());
  if (!paired.state || get_pair_epoch(paired.spec) != get_pair_epoch(*draft.spec) - 1) return elapsed_age;
  if (paired.state->activation_age_us() != 0 || !pair.has_demotion_time_us())
    return std::max(elapsed_age, Duration(paired.state->activation_age_us()));
  return std::max(elapsed_age, group.runtime.get_wall_time() - to_wall_time(pair.demotion_time_us()));
}

// The other direction has its hosts at this site.
AdminRequest address_paired_hosts(AdminRequest request) {
  request.arguments["site"] = get_site_name(Site::kSource);
  return request;
}

}  // namespace

Task<Status> resume_production(ReplicatedGroup& group, std::function<void(GroupDraft&)> amend_draft) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(list_served_streams(*group.store.get_spec())));
  CO_RETURN_IF_ERROR(check_no_archive_fetch(group));
  const bool is_fenced = group.store.get_spec()->serving_site() != pb::SERVING_SITE_SOURCE;
  if (is_fenced) {
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([](GroupDraft& draft) -> Status {
      remove_workflows(draft);
      draft.spec.edit_value().set_generation(draft.get_next_generation());
      draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_NONE);
      return {};
    }));
    CO_RETURN_IF_ERROR(co_await fence_streams(group, list_served_streams(*group.store.get_spec())));
  }
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    if (is_fenced) RETURN_IF_ERROR(hold_failed_over_writes(group, draft));
    serve_on_hosts(group, draft);
    amend_draft(draft);
    return {};
  });
}

void record_late_writes(const ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  const pb::PairState& pair = draft.state->pair();
  if (!group.source.earliest_report_time || !pair.has_demotion_elapsed_us() || pair.has_late_writes()) return;
  const Duration demotion_age = estimate_demotion_age(group, paired, draft);
  const Duration report_age = group.runtime.get_monotonic_time() - *group.source.earliest_report_time;
  const auto has_late_write = [&](const pb::SourceReport::Host& host) {
    return host.report().has_last_write_age_us() &&
           Duration(host.report().last_write_age_us() + host.silence_us()) + report_age < demotion_age;
  };
  if (std::ranges::any_of(group.source.report->hosts(), has_late_write))
    draft.state.edit_value().mutable_pair()->set_has_late_writes(true);
}

Task<ReplyResult<pb::AcceptTakeover>> accept_takeover(ReplicatedGroup& group, WorkflowRunner& workflows,
                                                      uint64_t takeover_id) {
  if (!is_takeover_pending(*group.store.get_spec(), takeover_id)) co_return pb::AcceptTakeover::Reply();
  // Only the failed-over writer can end a fetch.
  CO_RETURN_IF_ERROR(check_no_archive_fetch(group));
  CO_RETURN_IF_ERROR(co_await workflows.interrupt_workflow("a takeover", commit_acceptance(group, takeover_id)));
  co_return pb::AcceptTakeover::Reply();
}

Task<ReplyResult<pb::RejectRemoteWrites>> reject_remote_writes(ReplicatedGroup& group, const PairedDirection& paired,
                                                               WorkflowRunner& workflows) {
  if (has_site_conflict(collect_role_facts(group, paired)))
    CO_RETURN_IF_ERROR(
        co_await workflows.interrupt_workflow("a takeover", commit_rejection(group, paired, std::nullopt)));
  co_return pb::RejectRemoteWrites::Reply();
}

void demote_superseded_direction(JournaledGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  if (const Result<ImageCut> latest = ImageCut::select_latest(group.get_snapshot(draft))) {
    if (is_in_pair_epoch(latest->get_base_gsn(), *draft.spec))
      hold_point(group, draft, {pb::HOLD_CAUSE_FAILOVER, *latest, /*is_indefinite=*/true});
    if (find_pin(*draft.retention, kFailbackBasePin) == nullptr)
      set_pin(draft.retention.edit_value(), latest->build_pin(kFailbackBasePin));
  }
  demote_direction(draft, get_pair_epoch(paired.spec) + 1, /*are_hosts_drained=*/false);
  stop_following(draft);
}

Task<Result<CommandPlan>> describe_takeover_plan(ReplicatedGroup& group, const PairedDirection& paired,
                                                 AdminRequest request) {
  if (group.store.get_spec()->has_pairing())
    co_return co_await fetch_paired_plan(group, address_paired_hosts(std::move(request)));
  CO_RETURN_IF_ERROR(check_site_conflict_exists(group, paired));
  co_return CommandPlan{
      {fmt::format("Group {} continues with its failed-over volumes. The hosts stop accepting writes, "
                   "and a failback moves theirs to a salvage image.",
                   group.get_name())}};
}

Task<Result<Json>> take_over_group(ReplicatedGroup& group, const PairedDirection& paired, WorkflowRunner& workflows,
                                   AdminRequest request) {
  if (group.store.get_spec()->has_pairing())
    co_return co_await forward_to_paired_direction(group, address_paired_hosts(std::move(request)));
  if (!group.store.get_commands().contains_command(request)) {
    // A refused command must not interrupt a workflow.
    CO_RETURN_IF_ERROR(group.store.get_commands().check_command(request));
    CO_RETURN_IF_ERROR(check_site_conflict_exists(group, paired));
    CO_RETURN_IF_ERROR(co_await workflows.interrupt_workflow("a takeover", commit_rejection(group, paired, request)));
  }
  co_return Json{{"group", group.get_name()}, {"production_site", get_site_name(Site::kRecovery)}};
}

bool is_in_site_conflict(ReplicatedGroup& group, const PairedDirection& paired) {
  return has_site_conflict(collect_role_facts(group, paired)) || (paired.state && paired.state->has_site_conflict());
}

std::string describe_site_conflict(const std::string& group) {
  return fmt::format(
      "both sites may have accepted writes that the other lacks, and nothing is replicated or overwritten; choose the "
      "data to keep with `tidemark group takeover {} --site SITE`",
      group);
}

}  // namespace tidemark::coordinator
