#include "coordinator/pairing/pair_driver.h"

#include "base/log.h"
#include "control/pairing/paired_request.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/lost_switchover.h"
#include "coordinator/pairing/paired_rollback.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/site_conflict.h"
#include "coordinator/pairing/standby_definition.h"
#include "coordinator/pairing/takeover_vote.h"
#include "coordinator/source_mode.h"
#include "coordinator/workflows/fencing.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kPairExchangeInterval = 100ms;
constexpr Duration kSwitchoverExchangeInterval = 10ms;
// Each round is an etcd transaction, and a sync of each written standby volume.
constexpr Duration kRoundInterval = 1s;
// Points that stop for longer indicate a fault, to which the standby hosts do not contribute.
constexpr Duration kStalledPointAge = 3s;
constexpr Duration kUnpairedInterval = 1s;
constexpr Duration kDefinitionCheckInterval = 200ms;
constexpr Duration kDefinitionRetryDelay = 1s;
constexpr Duration kRoleRetryDelay = 200ms;
// A failback that a host has refused is repeated after this time.
constexpr Duration kRestoreRetryDelay = 10s;
constexpr const char* kLostSwitchoverCause = "a switchover since the backup";

}  // namespace

PairDriver::PairDriver(RestorableGroup& group, PairedDirection& paired, ActivityTracker& activity,
                       WorkflowRunner& workflows)
    : group_(group), paired_(paired), activity_(activity), workflows_(workflows) {
  tasks_.spawn(maintain_role());
  if (group.appliance.config.paired_appliances.empty()) return;
  tasks_.spawn(exchange_continuously());
  tasks_.spawn(maintain_definition());
}

bool PairDriver::should_throttle_standbys() {
  if (group_.store.get_state()->has_switchover() || group_.store.get_spec()->serving_site() != pb::SERVING_SITE_SOURCE)
    return false;
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  const std::optional<Point> point = find_current_point(group_.get_snapshot());
  const std::optional<Duration> point_age = group_.copies.get_point_age();
  if (point && group_.source.report && point_age && *point_age < kStalledPointAge) {
    queueing_.record_sample(now, group_.runtime.get_wall_time() - point->time,
                            Duration(group_.source.report->lag_us()));
  }
  return queueing_.is_queueing(now);
}

pb::ExchangePairState PairDriver::build_request() {
  const GroupSnapshot snapshot = group_.get_snapshot();
  const pb::GroupSpec& spec = snapshot.spec;
  pb::ExchangePairState request;
  request.set_group(spec.name());
  request.set_pair_id(spec.pairing().id());
  request.set_known_group_id(paired_.spec.id());
  request.set_known_spec_revision(paired_.spec.revision());
  request.set_order_revision(group_.store.get_retention().revision);
  *request.mutable_order() = build_follow_order(snapshot);
  for (const uint64_t disk_id : paired_.discarded_disk_ids) request.mutable_order()->add_discarded_disk_ids(disk_id);
  request.mutable_order()->set_is_throttled(should_throttle_standbys());
  for (const pb::StreamSpec& stream : spec.streams()) {
    const std::string primary = group_.store.get_copy_set(stream.id())->primary();
    const auto record = group_.appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + primary);
    if (record.exists()) (*request.mutable_order()->mutable_primary_addresses())[stream.id()] = record->address();
  }
  if (snapshot.state.pair().has_granted_activation())
    *request.mutable_activation() = snapshot.state.pair().granted_activation();
  pb::ExchangePairState::Summary& summary = *request.mutable_summary();
  summary.set_is_failed_over(!spec.pairing().is_standby() && spec.serving_site() != pb::SERVING_SITE_SOURCE);
  summary.set_has_checked_late_writes(spec.pairing().is_standby() && !snapshot.state.pair().has_demotion_elapsed_us());
  summary.set_paired_takeover_id(snapshot.state.paired_takeover_id());
  if (!spec.pairing().is_standby()) summary.set_mode(get_source_mode(group_, paired_));
  summary.set_has_site_conflict(has_site_conflict(collect_role_facts(group_, paired_)));
  if (const std::optional<Point> point = find_current_point(snapshot))
    *summary.mutable_latest_point() = to_proto(*point);
  return request;
}

Task<Status> PairDriver::exchange_state() {
  const pb::ExchangePairState request = build_request();
  CO_ASSIGN_OR_RETURN(auto reply, co_await group_.appliance.paired.call(request, kPairExchangeTimeout));
  if (reply.has_spec()) paired_.spec = std::move(*reply.mutable_spec());
  paired_.state = std::move(reply);
  group_.changed.notify_all();
  co_return co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    if (!draft.spec->has_pairing()) return {};
    update_takeover_vote(paired_, request.summary().paired_takeover_id(), draft);
    adopt_forced_takeover(group_, draft);
    maintain_following(draft);
    return {};
  });
}

void PairDriver::maintain_following(GroupDraft& draft) {
  update_paired_rollback_pin(group_, paired_, draft);
  PairedDirection& paired = paired_;
  if (draft.spec->pairing().is_standby()) {
    // Until then, a host of the activated direction may have to copy the cut again.
    if (draft.state->pair().follow_id() != 0 && paired.state->is_active() && paired.state->has_point())
      stop_following(draft);
    return;
  }
  if (assigned_spec_revision_ != draft.spec->revision()) {
    if (pb::GroupSpec spec = *draft.spec; assign_paired_hosts(spec)) {
      draft.spec.edit_value() = std::move(spec);
    } else {
      assigned_spec_revision_ = spec.revision();
    }
  }
  if (draft.state->pair().follow_id() == 0 || is_follow_base_lost(group_.get_snapshot(draft)))
    return restart_following(draft, group_.runtime.generate_random());
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  if (now < next_round_time_ && !draft.state->has_switchover()) return;
  const std::optional<Point> latest = find_current_point(group_.get_snapshot(draft));
  const pb::SwitchoverIntent switchover = draft.state->switchover();
  // Every point after a drained one has the same content, and trimming keeps only the latest readable.
  const bool copies_heads = switchover.has_cut() && !switchover.is_planned();
  if (!copies_heads && !latest) return;
  const bool had_targets = !get_follow_targets(*draft.retention).overrides().empty();
  const StandbyProgress progress(*paired.state, draft.state->pair().follow_id());
  if (!advance_follow_targets(draft, group_.copies.get_points(), progress,
                              copies_heads ? switchover.cut() : make_cut(latest->gsn)))
    return;
  next_round_time_ = now + kRoundInterval;
  if (had_targets) paired.target_time = now;
}

Task<> PairDriver::exchange_continuously() {
  PairedDirection& paired = paired_;
  while (true) {
    if (!group_.store.get_spec()->has_pairing()) {
      paired.state.reset();
      paired.spec.Clear();
      co_await group_.appliance.mirror.get_change_signal(group_.get_name()).wait();
      continue;
    }
    const MonotonicTime previous_round_time = next_round_time_;
    if (const Status status = co_await exchange_state(); !status) {
      paired.state.reset();
      paired.exchange_error = status.error().message;
    }
    if (next_round_time_ != previous_round_time) continue;
    const bool is_urgent = paired.state && group_.store.get_state()->has_switchover();
    co_await wait_for_signal(group_.runtime, paired.exchange_requested,
                             is_urgent ? kSwitchoverExchangeInterval : kPairExchangeInterval);
  }
}

Task<Status> PairDriver::commit_role_step(RoleStep step, GroupStore::Change change) {
  co_return co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    if (plan_role_step(collect_role_facts(group_, paired_)) == step) return change(draft);
    return make_error(ErrorCode::kConflict, "the role of group={} has changed", group_.get_name());
  });
}

Task<Status> PairDriver::run_role_step(RoleStep step) {
  switch (step) {
    case RoleStep::kNone:
      break;
    case RoleStep::kDemote:
      TIDEMARK_PROBE("coordinator_superseded_direction_demoted");
      // The hosts are fenced even if a stream stays unavailable.
      std::ignore = co_await group_.copies.wait_for_summaries({}, kCopyTimeout);
      CO_RETURN_IF_ERROR(check_no_archive_fetch(group_));
      co_return co_await workflows_.interrupt_workflow("a takeover", commit_role_step(step, [this](GroupDraft& draft) {
                                                         demote_superseded_direction(group_, paired_, draft);
                                                         return Status();
                                                       }));
    case RoleStep::kRecordActivation:
      co_return co_await commit_role_step(step, [this](GroupDraft& draft) {
        record_activation(group_, draft);
        if (!is_source_reported_active(group_)) begin_mode_inheritance(draft);
        record_source_mode(group_, paired_, draft);
        return Status();
      });
    case RoleStep::kAcceptTakeover:
      CO_RETURN_IF_ERROR(co_await accept_takeover(group_, workflows_, group_.source.report->takeover_id()));
      break;
    case RoleStep::kRestoreHosts:
      if (group_.runtime.get_monotonic_time() < next_restore_time_) break;
      CO_RETURN_IF_ERROR(co_await fence_streams(group_, list_served_streams(*group_.store.get_spec())));
      CO_RETURN_IF_ERROR(co_await commit_role_step(step, [this](GroupDraft& draft) {
        record_late_writes(group_, paired_, draft);
        return draft.state->pair().has_late_writes() ? Status() : begin_host_restore(group_, draft);
      }));
      next_restore_time_ = group_.runtime.get_monotonic_time() + kRestoreRetryDelay;
      break;
    case RoleStep::kAdoptActiveHosts:
      CO_RETURN_IF_ERROR(check_no_archive_fetch(group_));
      co_return co_await workflows_.interrupt_workflow(kLostSwitchoverCause, adopt_active_hosts(group_));
    case RoleStep::kAdoptStandbyHosts:
      co_return co_await workflows_.interrupt_workflow(kLostSwitchoverCause,
                                                       commit_role_step(step, [this](GroupDraft& draft) {
                                                         adopt_standby_hosts(group_, draft);
                                                         return Status();
                                                       }));
  }
  co_return Status();
}

Task<> PairDriver::maintain_role() {
  while (true) {
    if (group_.store.get_spec()->has_pairing()) {
      co_await wait_for_signal(group_.runtime, group_.changed, kRoleRetryDelay);
    } else {
      co_await group_.changed.wait();
      // A backup can precede the pairing.
      RoleFacts facts;
      add_host_role_facts(group_, facts);
      if (!group_.source.report || (group_.source.report->takeover_id() == 0 && !facts.are_hosts_ahead)) continue;
    }
    Status status;
    if (group_.store.get_state()->pair().has_demotion_elapsed_us()) {
      status = co_await group_.store.commit_change([this](GroupDraft& draft) -> Status {
        record_late_writes(group_, paired_, draft);
        return {};
      });
    }
    if (status) status = co_await run_role_step(plan_role_step(collect_role_facts(group_, paired_)));
    if (status) continue;
    spdlog::warn("role_change_failed group={} error=\"{}\"", group_.get_name(), status.error().message);
    co_await sleep_for(group_.runtime, kRoleRetryDelay);
  }
}

Task<> PairDriver::maintain_definition() {
  while (true) {
    const Status settings_status = co_await follow_paired_settings(group_, paired_);
    Status status = co_await follow_active_definition(group_, paired_);
    if (status) status = settings_status;
    paired_.definition_error = status ? "" : status.error().message;
    const bool is_paired = group_.store.get_spec()->has_pairing();
    co_await (is_paired ? sleep_for(group_.runtime, status ? kDefinitionCheckInterval : kDefinitionRetryDelay)
                        : activity_.wait_for_poll(kUnpairedInterval));
  }
}

}  // namespace tidemark::coordinator
