#include "coordinator/recovery_coordinator.h"

#include <algorithm>

#include "base/log.h"
#include "control/group_status.h"
#include "coordinator/commands/images.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/points/salvaged_point.h"
#include "coordinator/retention/lost_trims.h"
#include "coordinator/status/recovery_report.h"
#include "coordinator/workflows/exclusion_holds.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/resync_holds.h"
#include "coordinator/workflows/salvage_images.h"
#include "coordinator/workflows/write_stop.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
// A change of coordinator loses at most this much of the elapsed time that ages points and holds.
constexpr Duration kMaximumElapsedTimeSaveInterval = 1min;
constexpr Duration kDetailsLifetime = 500ms;
// For this long after its start, a coordinator delays a status until the copies and the source site have reported.
constexpr Duration kStartupTimeout = 1500ms;
constexpr Duration kStatusCommitTimeout = 500ms;

// The loss is also a small fraction of each hold that has not ended.
Duration get_elapsed_time_save_interval(const GroupStore& store) {
  Duration interval = kMaximumElapsedTimeSaveInterval;
  for (const auto& bookmark : store.list_bookmarks()) {
    const Duration remaining_hold = Duration(bookmark->hold_end_us()) - Duration(store.get_state()->elapsed_us());
    if (remaining_hold > Duration::zero()) interval = std::min(interval, get_age_sample_interval(remaining_hold));
  }
  return interval;
}

}  // namespace

RecoveryCoordinator::RecoveryCoordinator(ApplianceContext& appliance, Leadership leadership,
                                         SiteChangeCache& site_changes)
    : group_(appliance, std::move(leadership)),
      balancer_(group_, site_changes),
      start_time_(appliance.runtime.get_monotonic_time()) {
  tasks_.spawn(maintain_group());
}

// The hosts learn of no point meanwhile, so an appliance that misses its pings is not awaited on an indirect route.
bool RecoveryCoordinator::has_every_report() {
  return group_.copies.get_points().list_unknown_streams().empty() &&
         std::ranges::all_of(group_.copies.get_appliances(), [this](const std::string& name) {
           return group_.copies.find_report(name) != nullptr || !group_.appliance.membership.is_alive(name);
         });
}

Task<Result<Json>> RecoveryCoordinator::get_status() {
  Runtime& runtime = group_.runtime;
  if (const Duration timeout = start_time_ + kStartupTimeout - runtime.get_monotonic_time();
      timeout > Duration::zero()) {
    co_await wait_until(runtime, group_.changed, timeout, [this] {
      return earliest_report_time_ && has_every_report() && group_.copies.get_point_age();
    });
  }
  const MonotonicTime now = runtime.get_monotonic_time();
  GroupObservation observation{
      .site = Site::kRecovery,
      .source = group_.source_report,
      .recovery = build_recovery_report(group_, workflows_.get_last_error()),
      .remote_silence = now - group_.source_report_time,
      .remote_report_age = earliest_report_time_.transform([now](MonotonicTime time) { return now - time; })};
  observation.recovery->set_details_json(serialize_json(describe_recovery_details(group_)));
  Json status = build_group_status(*group_.store.get_spec(), observation);
  if (observation.recovery->resync_bytes_total() > group_.store.get_state()->resync_bytes_total()) {
    // Status stays available without etcd.
    std::ignore = co_await run_with_timeout(runtime, kStatusCommitTimeout,
                                            group_.store.commit_change([this](GroupDraft& draft) -> Status {
                                              record_resync_total(group_, draft);
                                              return {};
                                            }));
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
  group_.source_spec_version = {request.known_spec_writer_id(), request.known_spec_revision()};
  // Its report refers to other revisions than this site's, and it must keep its specification until the merge.
  if (!includes_version(*group_.store.get_spec(), group_.source_spec_version)) {
    co_return make_error(ErrorCode::kUnavailable, "the recovery site has yet to recover spec_revision={} of group={}",
                         request.known_spec_revision(), request.group());
  }
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  if (request.has_report() && !is_deposed_source_coordinator(request.sender())) {
    group_.source_report = std::move(*request.mutable_report());
    group_.source_spec_revision = request.known_spec_revision();
    group_.source_report_time = now;
    // A report that follows no reply of this coordinator can be older than the coordinator itself.
    const MonotonicTime echo{Duration(request.previous_reply_time_us())};
    earliest_report_time_ = echo >= start_time_ && echo <= now ? std::optional(echo) : std::nullopt;
    group_.changed.notify_all();
    if (group_.source_report->mode_revision() > group_.store.get_state()->highest_mode_revision()) {
      maintenance_requested_.notify_all();
    }
  }
  if (const Duration timeout = start_time_ + kStartupTimeout - now; timeout > Duration::zero()) {
    co_await wait_until(group_.runtime, group_.changed, timeout, [this] { return has_every_report(); });
  }
  const auto spec = group_.store.get_spec();
  if (now >= details_expiry_time_ || spec->revision() != details_spec_revision_) {
    details_json_ = serialize_json(describe_recovery_details(group_));
    details_expiry_time_ = now + kDetailsLifetime;
    details_spec_revision_ = spec->revision();
  }
  pb::ExchangeGroupState::Reply reply;
  reply.set_reply_time_us(group_.runtime.get_monotonic_time().time_since_epoch().count());
  if (spec->revision() > request.known_spec_revision()) *reply.mutable_spec() = *spec;
  *reply.mutable_report() = build_recovery_report(group_, workflows_.get_last_error());
  reply.mutable_report()->set_details_json(details_json_);
  co_return reply;
}

// A source site that has lost its etcd starts again from initial_mode and highest_mode_revision.
void RecoveryCoordinator::record_source_mode(GroupDraft& draft) const {
  if (!group_.source_report || group_.source_report->mode_revision() <= draft.state->highest_mode_revision()) return;
  draft.state.edit_value().set_highest_mode_revision(group_.source_report->mode_revision());
  const pb::Mode mode = group_.source_report->mode() == pb::MODE_ASYNC ? pb::MODE_ASYNC : pb::MODE_SYNC;
  if (mode != draft.spec->settings().initial_mode()) draft.spec.edit_value().mutable_settings()->set_initial_mode(mode);
}

Task<Status> RecoveryCoordinator::run_maintenance_pass() {
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([this](GroupDraft& draft) -> Status {
    record_source_mode(draft);
    record_resync_total(group_, draft);
    release_closed_images(group_, draft);
    delete_unneeded_salvage_images(group_, draft);
    release_expired_holds(group_, draft);
    hold_points_before_resyncs(group_, draft);
    maintain_holds(group_, draft);
    record_resumption(group_, draft);
    release_partial_rollback(group_.copies.get_points(), draft);
    drop_trimmed_definitions(group_, draft);
    if (group_.store.get_elapsed_time() >=
        Duration(draft.state->elapsed_us()) + get_elapsed_time_save_interval(group_.store))
      draft.state.edit_value();
    return {};
  }));
  CO_RETURN_IF_ERROR(co_await admit_joining_streams(group_));
  CO_RETURN_IF_ERROR(co_await revoke_image_if_space_is_low(group_));
  CO_RETURN_IF_ERROR(co_await revoke_withdrawn_images(group_.appliance, group_.store, group_.copies.get_points()));
  CO_RETURN_IF_ERROR(co_await repair_placement(group_));
  CO_RETURN_IF_ERROR(co_await pin_salvaged_point(group_));
  CO_RETURN_IF_ERROR(co_await fence_excluded_streams(group_));
  co_return co_await recover_lost_trims(group_);
}

Task<> RecoveryCoordinator::maintain_group() {
  while (true) {
    co_await wait_for_signal(group_.runtime, maintenance_requested_, kMaintenanceInterval);
    if (const Status status = co_await run_maintenance_pass(); !status) {
      spdlog::warn("group_maintenance_failed group={} error=\"{}\"", group_.get_name(), status.error().message);
    }
  }
}

}  // namespace tidemark::coordinator
