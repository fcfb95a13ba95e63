#include "coordinator/pairing/roles.h"

#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/lost_switchover.h"
#include "coordinator/pairing/unsaved_content.h"
#include "coordinator/workflows/failback.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/restore_steps.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// The source site's report of an activation saves the hosts a comparison, so it is awaited this long.
constexpr Duration kActivationReportTimeout = 1s;

bool has_covered_epoch(const GroupSnapshot& group, const pb::StreamSpec* stream) {
  const Gsn gsn = group.points.get_last_covered_gsn(stream->id());
  return !gsn.is_zero() && is_in_pair_epoch(gsn, group.spec);
}

bool is_activation_reported(const ReplicatedGroup& group) {
  return group.source.report && group.source.report->has_activation() &&
         group.source.report->activation().epoch() == get_pair_epoch(*group.store.get_spec());
}

// A standby host opens no range, so a range proves the activation even if its site has been lost since.
bool is_activated(ReplicatedGroup& group) {
  if (is_source_reported_active(group)) return true;
  const GroupSnapshot snapshot = group.get_snapshot();
  return group.runtime.get_monotonic_time() > group.source.report_time + kActivationReportTimeout &&
         std::ranges::any_of(list_followed_streams(snapshot.spec), std::bind_front(has_covered_epoch, snapshot));
}

bool are_hosts_fenced(const SourceObservation& source, const pb::GroupSpec& spec) {
  const auto is_fenced = [&](const pb::SourceReport::Host& host) {
    return host.presence() == pb::SourceReport::PRESENCE_ATTACHED &&
           host.report().spec_revision() >= spec.history().generation_revision();
  };
  return list_pending_hosts(source, list_stream_hosts(spec, list_served_streams(spec)), is_fenced).empty();
}

}  // namespace

bool is_source_reported_active(const ReplicatedGroup& group) {
  if (is_activation_reported(group)) return true;
  const uint32_t epoch = get_pair_epoch(*group.store.get_spec());
  const auto is_serving = [&](const pb::SourceReport::Host& host) {
    return host.report().active_pair_epoch() == epoch && get_pair_epoch(host.report().generation()) <= epoch;
  };
  return group.source.report && std::ranges::any_of(group.source.report->hosts(), is_serving);
}

RoleFacts collect_role_facts(ReplicatedGroup& group, const PairedDirection& paired) {
  const GroupSnapshot snapshot = group.get_snapshot();
  const pb::GroupSpec& spec = snapshot.spec;
  const pb::CoordinatorState& state = snapshot.state;
  RoleFacts facts{.epoch = get_pair_epoch(spec),
                  .is_standby = spec.pairing().is_standby(),
                  .serving_site = spec.serving_site(),
                  .has_workflow = state.has_failover() || state.has_switchover() ||
                                  (spec.has_restore() && !state.restore().is_suspended()),
                  .has_takeover = group.source.report && is_takeover_pending(spec, group.source.report->takeover_id()),
                  .has_late_writes = state.pair().has_late_writes()};
  facts.has_journal_writes =
      facts.has_takeover && (!snapshot.points.list_unknown_streams().empty() || has_failed_over_writes(snapshot));
  facts.is_activated = facts.is_standby && is_activated(group);
  // record_late_writes needs the report's age.
  facts.are_hosts_fenced =
      facts.is_standby && group.source.earliest_report_time && are_hosts_fenced(group.source, spec);
  if (paired.state && paired.state->is_active()) {
    facts.paired_active_epoch = get_pair_epoch(paired.spec);
    facts.has_paired_point = paired.state->has_point();
    facts.awaits_source_spec = paired.spec.pairing().is_standby() && !group.source.report;
  }
  add_host_role_facts(group, facts);
  return facts;
}

std::optional<Point> find_current_point(const GroupSnapshot& group) {
  const std::optional<Point> latest = group.points.find_latest_point();
  return latest && !group.spec.pairing().is_standby() && is_in_pair_epoch(latest->gsn, group.spec) ? latest
                                                                                                   : std::nullopt;
}

Status check_journal_is_current(const GroupSnapshot& group, const HostSet& excluded_hosts) {
  const std::optional<Point> latest = group.points.find_latest_point(excluded_hosts);
  if (!latest || is_in_pair_epoch(latest->gsn, group.spec)) return {};
  // The final cut then extends to these sessions.
  const auto has_current_session = [&](const pb::StreamSpec* stream) {
    const pb::StreamSummary* summary = group.points.find_summary(stream->id());
    return excluded_hosts.contains(stream->host()) ||
           (summary != nullptr && !summary->sync_sessions().empty() &&
            is_in_pair_epoch(from_proto(summary->sync_sessions().rbegin()->end()), group.spec));
  };
  if (std::ranges::all_of(list_followed_streams(group.spec), has_current_session)) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "group={0} has offered no point since its last change of sites, and point={1} is from {2}; `group "
      "takeover {0} --site recovery` resumes on that site's disks, which are newer; `failover {0} --at {1}` "
      "serves that point instead, and rules out the takeover",
      group.spec.name(), latest->gsn, format_time(latest->time));
}

Result<pb::Cut> select_heads(const GroupSnapshot& group) {
  pb::Cut cut = make_cut(get_generation_boundary(group.spec.generation()));
  for (const StreamId stream_id : list_served_streams(group.spec)) {
    const pb::StreamSummary* summary = group.points.find_summary(stream_id);
    if (summary == nullptr || get_generation(summary->position().epoch()) < group.spec.generation()) {
      return make_error(ErrorCode::kUnavailable, "stream={:x} is not fenced in generation={}", stream_id,
                        group.spec.generation());
    }
    (*cut.mutable_overrides())[stream_id] = summary->highest_gsn();
  }
  return cut;
}

void remove_workflows(GroupDraft& draft) {
  remove_restore(draft);
  draft.spec.edit_value().clear_is_quiesced();
  draft.state.edit_value().clear_failover();
  draft.state.edit_value().clear_switchover();
  remove_pins(draft.retention.edit_value(), pb::PIN_OWNER_FAILOVER);
}

void demote_direction(GroupDraft& draft, uint32_t epoch, bool are_hosts_drained) {
  remove_workflows(draft);
  end_partial_rollback(draft);
  release_newer_points(draft);
  draft.state.edit_value().clear_resumption_spec_revision();
  draft.state.edit_value().clear_newer_standby_hosts();
  pb::GroupSpec& spec = draft.spec.edit_value();
  end_all_exports(spec);
  spec.mutable_pairing()->set_is_standby(true);
  spec.mutable_settings()->clear_is_paused();
  spec.set_generation(std::max(spec.generation(), get_first_generation(epoch)));
  spec.set_generation(draft.get_next_generation());
  spec.set_serving_site(are_hosts_drained ? pb::SERVING_SITE_SOURCE : pb::SERVING_SITE_NONE);
}

void record_activation(ReplicatedGroup& group, GroupDraft& draft) {
  draft.spec.edit_value().mutable_pairing()->clear_is_standby();
  draft.state.edit_value().clear_switchover();
  draft.state.edit_value().clear_pair();
  const pb::Activation& activation =
      is_activation_reported(group) ? group.source.report->activation() : pb::Activation::default_instance();
  restart_following(draft, group.runtime.generate_random(), activation.seeded_gsns());
}

Status begin_host_restore(JournaledGroup& group, GroupDraft& draft) {
  draft.state.edit_value().mutable_pair()->clear_demotion_elapsed_us();
  if (draft.spec->has_restore()) return reactivate_failback(group, draft, /*discards_unsaved_content=*/false);
  Pin pin = make_pin(kRestorePin, group.copies.get_points().find_newest_label().value_or(Point{}));
  ASSIGN_OR_RETURN(*pin.mutable_cut(), select_heads(group.get_snapshot(draft)));
  add_restore(draft, group.runtime.generate_random(), pb::Restore::KIND_FAILBACK, std::move(pin),
              list_served_streams(*draft.spec));
  return {};
}

}  // namespace tidemark::coordinator
