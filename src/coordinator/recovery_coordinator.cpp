#include "coordinator/recovery_coordinator.h"

#include <algorithm>

#include "base/log.h"
#include "control/monitoring/group_status.h"
#include "control/peers/version_mismatch.h"
#include "coordinator/archiving/group_archiver.h"
#include "coordinator/archiving/snapshot_pin.h"
#include "coordinator/commands/images.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/points/salvaged_point.h"
#include "coordinator/retention/lost_trims.h"
#include "coordinator/source_mode.h"
#include "coordinator/status/failed_over_warnings.h"
#include "coordinator/status/failover_readiness.h"
#include "coordinator/status/recovery_report.h"
#include "coordinator/workflows/exclusion_holds.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/lost_writes.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/possible_restore.h"
#include "coordinator/workflows/resync_holds.h"
#include "coordinator/workflows/salvage_images.h"
#include "coordinator/workflows/write_stop.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
// A change of coordinator loses at most this much of the elapsed time that ages points and holds, times the pacing
// factor.
constexpr Duration kMaximumElapsedTimeSaveInterval = 1min;
// For this long after its start, a coordinator delays a status until the copies and the source site have reported.
constexpr Duration kStartupTimeout = 1500ms;
constexpr Duration kStatusCommitTimeout = 500ms;

// The loss is also a small fraction of each hold that has not ended.
Duration get_elapsed_time_save_interval(const StoredGroup& group) {
  const GroupStore& store = group.store;
  Duration interval = kMaximumElapsedTimeSaveInterval * get_pacing_factor(group.appliance);
  for (const auto& bookmark : store.list_bookmarks()) {
    const Duration remaining_hold = Duration(bookmark->hold_end_us()) - Duration(store.get_state()->elapsed_us());
    if (remaining_hold > Duration::zero()) interval = std::min(interval, get_age_sample_interval(remaining_hold));
  }
  return interval;
}

// The lag is unknown until this coordinator has seen the latest point advance, which an idle group's rarely does.
Task<> request_first_point(ReplicatedGroup& group) {
  while (!group.source.report || !group.copies.get_points().list_unknown_streams().empty())
    co_await group.changed.wait();
  if (!group.copies.get_point_age() && get_idle_watermark_delay(group) > 0us) co_await request_watermark_round(group);
}

}  // namespace

RecoveryCoordinator::RecoveryCoordinator(ApplianceContext& appliance, Leadership leadership,
                                         SiteBalancer& site_balancer, EvidenceProber& prober)
    : prober_(prober),
      activity_(appliance, leadership.group_id),
      source_{.report_time = appliance.runtime.get_monotonic_time()},
      group_(appliance, std::move(leadership), activity_, source_, archive_progress_),
      balancer_(group_, site_balancer),
      start_time_(appliance.runtime.get_monotonic_time()) {
  tasks_.spawn(request_first_point(group_));
  tasks_.spawn(follow_key_changes());
  tasks_.spawn(maintain_group());
  tasks_.spawn(archive_group(group_, paired_, archive_progress_, activity_));
  tasks_.spawn(resolve_pending_bookmarks(group_));
}

// A successor would not know the points of a stream that has no primary.
bool RecoveryCoordinator::is_steady() {
  const auto spec = group_.store.get_spec();
  const auto state = group_.store.get_state();
  return !state->has_failover() && !state->has_switchover() && !balancer_.has_backlog() &&
         group_.appliance.membership.has_remote_contact(group_.appliance.config.name) &&
         std::ranges::all_of(spec->streams(),
                             [this](const auto& stream) { return group_.copies.is_served(stream.id()); });
}

// The hosts learn of no point meanwhile, so an appliance that misses its pings is not awaited on an indirect route.
bool RecoveryCoordinator::has_every_report() {
  return group_.copies.get_points().list_unknown_streams().empty() &&
         std::ranges::all_of(group_.copies.get_appliances(), [this](const std::string& name) {
           return group_.copies.find_report(name) != nullptr || !group_.appliance.membership.is_alive(name);
         });
}

std::string RecoveryCoordinator::serialize_details(const std::vector<std::string>& probe_warnings) {
  Json details = describe_recovery_details(group_, paired_, journal_size_estimator_);
  for (const std::string& warning : probe_warnings) details["warnings"].push_back(warning);
  return serialize_json(details);
}

Task<Result<Json>> RecoveryCoordinator::get_status() {
  co_await refresh_imported_history(group_);
  co_return co_await build_status(co_await prober_.list_failures(group_.copies.get_appliances()));
}

Task<Result<Json>> RecoveryCoordinator::build_status(std::vector<std::string> probe_warnings) {
  Runtime& runtime = group_.runtime;
  if (const Duration timeout = start_time_ + kStartupTimeout - runtime.get_monotonic_time();
      timeout > Duration::zero()) {
    co_await wait_until(runtime, group_.changed, timeout, [this] {
      return source_.earliest_report_time && has_every_report() && group_.copies.get_point_age();
    });
  }
  const MonotonicTime now = runtime.get_monotonic_time();
  GroupObservation observation{
      .site = Site::kRecovery,
      .source = source_.report,
      .recovery = build_recovery_report(group_, paired_, journal_size_estimator_, workflows_.get_last_error()),
      .remote_silence = now - source_.report_time,
      .remote_report_age = source_.earliest_report_time.transform([now](MonotonicTime time) { return now - time; }),
      .remote_version_mismatch = find_remote_version_mismatch(group_.appliance),
      .extra_report_interval = source_.extra_report_interval};
  if (observation.source && group_.store.get_state()->pair().has_last_standby_spec_revision())
    observation.source->set_mode(get_source_mode(group_, paired_));
  observation.recovery->set_details_json(serialize_details(probe_warnings));
  Json status = build_group_status(*group_.store.get_spec(), observation);
  if (observation.recovery->resync_bytes_total() > group_.store.get_state()->resync_bytes_total()) {
    // Status stays available without etcd.
    std::ignore = co_await run_with_timeout(runtime, kStatusCommitTimeout,
                                            group_.store.commit_change([this](GroupDraft& draft) -> Status {
                                              record_resync_total(group_, draft);
                                              return {};
                                            }));
    // A later coordinator starts from the committed total, and must not show a lower one.
    status["resync_bytes_total"] = group_.store.get_state()->resync_bytes_total();
  }
  co_return status;
}

// One that cannot reach its etcd keeps running, and reports the hosts that have left it as silent.
bool RecoveryCoordinator::is_deposed_source_coordinator(const std::string& appliance) const {
  const std::string coordinator = group_.appliance.router.find_coordinator(Site::kSource, group_.get_name());
  return !appliance.empty() && !coordinator.empty() && appliance != coordinator;
}

Task<ReplyResult<pb::ExchangeGroupState>> RecoveryCoordinator::exchange_state(pb::ExchangeGroupState request) {
  if (request.group_id() != group_.store.get_group_id()) {
    co_return make_error(ErrorCode::kNotFound, "group={} with group_id={:x} was deleted", request.group(),
                         request.group_id());
  }
  source_.spec_version = {request.known_spec_writer_id(), request.known_spec_revision()};
  // Its report refers to other revisions than this site's, and it must keep its specification until the merge.
  if (!includes_version(*group_.store.get_spec(), source_.spec_version)) {
    activity_.record_activity();
    co_return make_error(ErrorCode::kUnavailable, "the recovery site has yet to recover spec_revision={} of group={}",
                         request.known_spec_revision(), request.group());
  }
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  if (request.has_report() && !is_deposed_source_coordinator(request.sender())) {
    source_.report = std::move(*request.mutable_report());
    source_.spec_revision = request.known_spec_revision();
    source_.lost_write_gsns = std::move(*request.mutable_lost_write_gsns());
    source_.report_time = now;
    // A report that follows no reply of this coordinator can be older than the coordinator itself.
    const MonotonicTime echo{Duration(request.previous_reply_time_us())};
    const MonotonicTime build_time = std::min<MonotonicTime>(echo + Duration(request.previous_reply_age_us()), now);
    source_.earliest_report_time = echo >= start_time_ && echo <= now ? std::optional(build_time) : std::nullopt;
    source_.extra_report_interval = Duration(request.extra_interval_us());
    if (!request.is_idle()) activity_.record_activity();
    group_.changed.notify_all();
    if (source_.report->mode_revision() > group_.store.get_state()->highest_mode_revision() ||
        !list_unrecorded_write_losses(group_).empty()) {
      maintenance_requested_.notify_all();
    }
  }
  if (const Duration timeout = start_time_ + kStartupTimeout - now; timeout > Duration::zero()) {
    co_await wait_until(group_.runtime, group_.changed, timeout, [this] { return has_every_report(); });
  }
  std::vector<std::string> probe_warnings;
  if (request.needs_evidence()) probe_warnings = co_await prober_.list_failures(group_.copies.get_appliances());
  // A status of this site learns that from its own read.
  if (prober_.is_etcd_silent()) probe_warnings.emplace_back("the recovery site's etcd does not answer its coordinator");
  const auto spec = group_.store.get_spec();
  pb::ExchangeGroupState::Reply reply;
  reply.set_reply_time_us(group_.runtime.get_monotonic_time().time_since_epoch().count());
  if (spec->revision() > request.known_spec_revision()) *reply.mutable_spec() = *spec;
  *reply.mutable_report() =
      build_recovery_report(group_, paired_, journal_size_estimator_, workflows_.get_last_error());
  if (request.needs_details() || reply.has_spec())
    reply.mutable_report()->set_details_json(serialize_details(probe_warnings));
  co_return reply;
}

Task<Status> RecoveryCoordinator::run_maintenance_pass() {
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([this](GroupDraft& draft) -> Status {
    record_source_mode(group_, paired_, draft);
    record_resync_total(group_, draft);
    record_fence_confirmations(source_, draft);
    release_closed_images(group_, draft);
    delete_unneeded_salvage_images(group_, draft);
    release_expired_holds(group_.store, draft);
    hold_points_before_resyncs(group_, draft);
    maintain_holds(group_, draft);
    record_resumption(group_, draft);
    update_possible_restore(group_, draft);
    release_partial_rollback(group_.copies.get_points(), draft);
    update_snapshot_pin(group_, draft);
    drop_trimmed_definitions(group_, draft);
    if (group_.store.get_elapsed_time() >= Duration(draft.state->elapsed_us()) + get_elapsed_time_save_interval(group_))
      draft.state.edit_value();
    return {};
  }));
  const Status recorded = co_await record_lost_writes(group_);  // An unavailable stream must not prevent the repairs.
  CO_RETURN_IF_ERROR(co_await close_expired_images(group_));
  CO_RETURN_IF_ERROR(co_await admit_joining_streams(group_));
  CO_RETURN_IF_ERROR(co_await revoke_image_if_space_is_low(group_, disk_exhaustion_time_));
  CO_RETURN_IF_ERROR(co_await revoke_withdrawn_images(group_.appliance, group_.store, group_.copies.get_points()));
  CO_RETURN_IF_ERROR(co_await repair_placement(group_));
  CO_RETURN_IF_ERROR(co_await pin_salvaged_point(group_));
  CO_RETURN_IF_ERROR(co_await fence_excluded_streams(group_));
  CO_RETURN_IF_ERROR(co_await recover_lost_trims(group_));
  co_return recorded;
}

Task<> RecoveryCoordinator::follow_key_changes() {
  const auto get_revisions = [this] {
    return std::pair(group_.store.get_spec().revision, group_.store.get_retention().revision);
  };
  while (true) {
    const auto revisions = get_revisions();
    while (get_revisions() == revisions) co_await group_.appliance.mirror.get_change_signal(group_.get_name()).wait();
    activity_.record_activity();
  }
}

Task<> RecoveryCoordinator::maintain_group() {
  while (true) {
    // An image can expire, or have to be revoked for lack of space.
    const bool is_paced = activity_.is_idle() && group_.store.list_images().empty();
    if (!is_paced) TIDEMARK_PROBE("coordinator_maintenance_unpaced");
    co_await (is_paced ? wait_for_signal(group_.runtime, activity_.get_activation_signal(),
                                         get_time_until_paced_tick(group_.appliance, kMaintenanceInterval,
                                                                   group_.store.get_group_id()))
                       : wait_for_signal(group_.runtime, maintenance_requested_, kMaintenanceInterval));
    if (const Status status = co_await run_maintenance_pass(); !status) {
      spdlog::warn("group_maintenance_failed group={} error=\"{}\"", group_.get_name(), status.error().message);
    }
  }
}

}  // namespace tidemark::coordinator
