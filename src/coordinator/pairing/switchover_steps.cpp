#include "coordinator/pairing/switchover_steps.h"

#include <fmt/ranges.h>

#include "coordinator/commands/command_record.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/standby_definition.h"
#include "coordinator/pairing/standby_status.h"
#include "coordinator/pairing/switchover_planner.h"
#include "coordinator/source_mode.h"
#include "coordinator/workflows/failover.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/write_stop.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

using Intent = pb::SwitchoverIntent;

constexpr Duration kSwitchoverAbsenceTimeout = 5s;
constexpr Duration kSwitchoverDrainTimeout = 120s;
// The standby hosts may copy for any time, but a switchover is cancelled after this long without progress.
constexpr Duration kStandbyStallTimeout = 15s;
constexpr Duration kServiceTimeout = 30s;
constexpr Duration kProtectionTimeout = 15s;

// Returns nullopt unless the replica of every standby volume equals its disk; see pb::Activation.
std::optional<std::map<StreamId, pb::Gsn>> collect_seeded_gsns(const pb::GroupSpec& standby_spec,
                                                               const StandbyProgress& progress) {
  std::map<StreamId, pb::Gsn> gsns;
  for (const pb::StreamSpec* stream : list_followed_streams(standby_spec)) {
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      if (!is_active(volume)) continue;
      const StandbyVolume* report = progress.find_report(volume);
      if (report == nullptr || !report->has_seeded_gsn()) return std::nullopt;
      gsns[stream->id()] = to_proto(std::max(from_proto(gsns[stream->id()]), from_proto(report->seeded_gsn())));
    }
  }
  return gsns;
}

// Returns nullopt until the standby hosts have the intent's cut.
std::optional<pb::Activation> build_activation(ReplicatedGroup& group, const PairedDirection& paired) {
  const GroupSnapshot snapshot = group.get_snapshot();
  const Intent& intent = snapshot.state.switchover();
  if (!list_standby_problems(group, paired, intent.is_planned()).empty()) return std::nullopt;
  const StandbyProgress progress(*paired.state, snapshot.state.pair().follow_id());
  const auto seeded_gsns = collect_seeded_gsns(paired.spec, progress);
  if (!has_applied_cut(snapshot, progress, intent.cut()) || (intent.is_planned() && !seeded_gsns)) return std::nullopt;
  pb::Activation activation;
  activation.set_epoch(get_pair_epoch(snapshot.spec) + 1);
  activation.set_follow_id(snapshot.state.pair().follow_id());
  *activation.mutable_cut() = get_follow_targets(snapshot.retention);
  activation.set_mode(get_source_mode(group, paired));
  activation.set_is_protected(intent.is_planned());
  if (seeded_gsns) activation.mutable_seeded_gsns()->insert(seeded_gsns->begin(), seeded_gsns->end());
  return activation;
}

HostSet list_inactive_hosts(const PairedDirection& paired, uint32_t epoch) {
  HostSet hosts = list_active_hosts(paired.spec);
  if (!paired.state) return hosts;
  for (const pb::SourceReport::Host& host : paired.state->report().hosts()) {
    if (host.report().active_pair_epoch() >= epoch) hosts.erase(host.name());
  }
  return hosts;
}

// The activated direction can still have volumes that have left `demoted`. Their hosts refuse them.
Json describe_activated_volumes(const pb::GroupSpec& demoted, const PairedDirection& paired) {
  const std::set<std::string> removed_names = list_removed_volumes(demoted, paired.spec);
  Json volumes = Json::array();
  const StandbyProgress progress(*paired.state, 0);
  for (const pb::StreamSpec* stream : list_followed_streams(paired.spec)) {
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      if (!is_active(volume) || removed_names.contains(volume.name())) continue;
      const StandbyVolume* report = progress.find_report(volume);
      volumes.push_back({{"name", volume.name()},
                         {"host", stream->host()},
                         {"size_bytes", *get_volume_size(volume)},
                         {"nbd_uri", report != nullptr ? Json(report->nbd_uri()) : Json()}});
    }
  }
  return volumes;
}

// Plans each step inside a transaction. apply_step adds the step's part of that, and run_step follows the commit.
class SwitchoverAttempt {
 public:
  SwitchoverAttempt(RestorableGroup& group, PairedDirection& paired)
      : group_(group), paired_(paired), intent_(group.store.get_state()->switchover()) {}

  Task<Result<Json>> run_steps() {
    while (true) {
      SwitchoverStep step{};
      CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
        const Intent& stored = draft.state->switchover();
        if (stored.id() != intent_.id()) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "the switchover of group={} was followed by another operation; see `group status`",
                            group_.get_name());
        }
        if (stored.phase() != intent_.phase()) progress_ = {};
        intent_ = stored;
        const bool is_granted = intent_.has_activation() &&
                                draft.state->pair().granted_activation().epoch() == intent_.activation().epoch();
        step = plan_switchover_step({intent_.phase(), intent_.is_planned(), is_granted}, progress_);
        return apply_step(draft, step);
      }));
      paired_.exchange_requested.notify_all();
      if (step == SwitchoverStep::kFinish) co_return std::move(result_);
      if (step == SwitchoverStep::kCancel) co_return std::unexpected(co_await describe_cancellation());
      CO_RETURN_IF_ERROR(co_await run_step(step));
    }
  }

 private:
  Status apply_step(GroupDraft& draft, SwitchoverStep step) {
    switch (step) {
      case SwitchoverStep::kSelectCut:
        return select_cut(draft);
      case SwitchoverStep::kDemote:
        demote(draft);
        break;
      case SwitchoverStep::kGrantActivation:
        *draft.state.edit_value().mutable_pair()->mutable_granted_activation() = intent_.activation();
        break;
      case SwitchoverStep::kFinish:
        draft.state.edit_value().clear_switchover();
        if (result_) record_command_result(draft, *result_);
        break;
      case SwitchoverStep::kCancel:
        draft.state.edit_value().clear_switchover();
        remove_restore(draft);
        intent_.is_planned() ? record_write_stop_cancellation(draft) : repeat_failover(group_, draft);
        break;
      default:
        break;
    }
    return {};
  }

  Status select_cut(GroupDraft& draft) {
    ASSIGN_OR_RETURN(pb::Cut cut,
                     intent_.is_planned() ? make_cut(drained_gsn_) : select_heads(group_.get_snapshot(draft)));
    Intent& intent = *draft.state.edit_value().mutable_switchover();
    intent.set_phase(Intent::PHASE_COPYING);
    *intent.mutable_cut() = std::move(cut);
    return {};
  }

  void demote(GroupDraft& draft) {
    demote_direction(draft, activation_->epoch() + 1, intent_.is_planned());
    pb::CoordinatorState& state = draft.state.edit_value();
    if (!intent_.is_planned()) {
      state.mutable_pair()->set_demotion_elapsed_us(group_.store.get_elapsed_time().count());
      state.mutable_pair()->set_demotion_time_us(to_microseconds(group_.runtime.get_wall_time()));
    }
    Intent& intent = *state.mutable_switchover() = intent_;
    intent.set_phase(Intent::PHASE_ACTIVATING);
    *intent.mutable_activation() = *activation_;
  }

  Task<Status> run_step(SwitchoverStep step) {
    switch (step) {
      case SwitchoverStep::kDrainHosts:
        progress_.has_drained = co_await try_step(drain_hosts());
        break;
      case SwitchoverStep::kFenceStreams:
        CO_RETURN_IF_ERROR(co_await fence_streams(group_, list_served_streams(*group_.store.get_spec())));
        if (intent_.is_planned()) co_await wait_for_source_site();
        progress_.has_fenced = true;
        break;
      case SwitchoverStep::kCopyCut:
        progress_.has_copied = co_await try_step(wait_for_copy());
        break;
      case SwitchoverStep::kConfirmWriteStop:
        progress_.has_confirmed_write_stop = co_await try_step(confirm_write_stop(group_));
        break;
      case SwitchoverStep::kAwaitService:
        result_ = co_await wait_for_service();
        progress_.has_awaited_service = true;
        break;
      default:
        break;
    }
    co_return Status();
  }

  // Returns whether `task` has succeeded. Otherwise the switchover is cancelled.
  Task<bool> try_step(Task<Status> task) {
    const Status status = co_await (
        intent_.is_planned() ? wait_for_first(std::move(task), fail_on_resumed_source(group_)) : std::move(task));
    if (status) co_return true;
    progress_.has_failed = true;
    result_ = std::unexpected(status.error());
    co_return false;
  }

  Task<Status> drain_hosts() {
    if (std::string refusal = co_await wait_for_confirmations(group_, kSwitchoverAbsenceTimeout); !refusal.empty())
      co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, std::move(refusal)});
    CO_ASSIGN_OR_RETURN(const Point point, co_await capture_point(group_, {}, kSwitchoverDrainTimeout));
    drained_gsn_ = point.gsn;
    co_return Status();
  }

  // If this site is lost right after the activation, the other one needs the specification to switch back.
  Task<> wait_for_source_site() {
    const uint64_t revision = group_.store.get_spec()->history().generation_revision();
    co_await wait_until(group_.runtime, group_.changed, kSwitchoverAbsenceTimeout,
                        [&] { return group_.source.spec_revision >= revision; });
  }

  Task<Status> wait_for_copy() {
    const auto has_copied = [this] { return (activation_ = build_activation(group_, paired_)).has_value(); };
    for (std::string previous_progress = sum_standby_progress(paired_).SerializeAsString();;) {
      if (co_await wait_until(group_.runtime, group_.changed, kStandbyStallTimeout, has_copied)) co_return Status();
      const std::string progress = sum_standby_progress(paired_).SerializeAsString();
      if (std::exchange(previous_progress, progress) == progress) break;
    }
    std::vector<std::string> problems = list_standby_problems(group_, paired_, intent_.is_planned());
    problems.insert(problems.begin(),
                    "the standby hosts made no progress for " + format_duration(kStandbyStallTimeout));
    co_return make_error(ErrorCode::kTimeout, "{}", fmt::join(problems, "; "));
  }

  Task<Result<Json>> wait_for_service() {
    const PairedDirection& paired = paired_;
    const uint32_t epoch = intent_.activation().epoch();
    const auto is_activated = [&] {
      return paired.state && get_pair_epoch(paired.spec) + (paired.state->is_active() ? 1 : 0) > epoch;
    };
    while (!is_activated()) co_await group_.changed.wait();
    group_.record_event("switched_over", "production has moved to the hosts at the recovery site");
    if (!co_await wait_until(group_.runtime, group_.changed, kServiceTimeout,
                             [&] { return paired.state && list_inactive_hosts(paired, epoch).empty(); })) {
      co_return make_error(
          ErrorCode::kTimeout,
          "group={} has switched over to the recovery site, but hosts={} do not serve yet; start their "
          "splitters, and see `group status`",
          group_.get_name(), format_names(list_inactive_hosts(paired, epoch)));
    }
    const Duration downtime = group_.runtime.get_wall_time() - to_wall_time(intent_.start_time_us());
    const uint64_t total_bytes = sum_standby_progress(paired_).transferred_bytes();
    Json result{{"group", group_.get_name()},
                {"production_site", get_site_name(Site::kRecovery)},
                {"volumes", describe_activated_volumes(*group_.store.get_spec(), paired)},
                {"bytes_transferred", total_bytes - std::min(total_bytes, intent_.initial_transferred_bytes())},
                {"downtime_seconds", to_seconds(std::max(downtime, Duration::zero()))}};
    const auto is_protected = [&] { return paired.state && paired.state->is_protected(); };
    co_await wait_until(group_.runtime, group_.changed, kProtectionTimeout,
                        [&] { return is_protected() || (paired.state && !paired.state->has_remote_contact()); });
    if (!is_protected()) {
      result["warnings"].push_back("new writes are not protected until the source site has caught up");
    }
    co_return result;
  }

  Task<Error> describe_cancellation() {
    TIDEMARK_PROBE("coordinator_switchover_cancelled");
    std::string outcome = "the journal serves the volumes again";
    if (intent_.is_planned()) outcome = co_await describe_resumption(group_);
    co_return Error{ErrorCode::kFailedPrecondition, fmt::format("the switchover of group={} was cancelled: {}; {}",
                                                                group_.get_name(), result_.error().message, outcome)};
  }

  RestorableGroup& group_;
  PairedDirection& paired_;
  Intent intent_;  // As the last step was planned.
  SwitchoverProgress progress_;
  Gsn drained_gsn_;
  std::optional<pb::Activation> activation_;
  Result<Json> result_ = make_error(ErrorCode::kInternal, "its stored phase is unknown");
};

}  // namespace

Task<Result<Json>> resume_switchover(RestorableGroup& group, PairedDirection& paired) {
  SwitchoverAttempt attempt(group, paired);
  co_return co_await attempt.run_steps();
}

}  // namespace tidemark::coordinator
