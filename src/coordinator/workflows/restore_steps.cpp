#include "coordinator/workflows/restore_steps.h"

#include <algorithm>

#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/write_stop.h"
#include "nbd/export_request.h"
#include "protocol/group_spec.h"
#include "protocol/write_stop_cause.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kRestoreStepsPollInterval = 250ms;
// A host that reports regularly may take this long to drain its buffer.
constexpr Duration kConfirmationTimeout = 10min;
constexpr Duration kRestoreStepsResumptionTimeout = 30s;
constexpr Duration kFirstPointTimeout = 10s;

HostSet list_restored_hosts(const pb::GroupSpec& spec) { return list_stream_hosts(spec, list_restored_streams(spec)); }

std::vector<std::string> list_untouched_volumes(const pb::GroupSpec& spec) {
  const std::vector<StreamId> stream_ids = list_restored_streams(spec);
  std::vector<std::string> names = list_volumes_outside(spec, stream_ids);
  for (const StreamId stream_id : stream_ids) {
    for (const pb::VolumeSpec& volume : find_stream(spec, stream_id)->volumes()) {
      if (is_active(volume) && !is_volume_restored(spec.restore().volume_ids(), volume.id()))
        names.push_back(volume.name());
    }
  }
  return names;
}

HostSet list_unfinished_hosts(const ReplicatedGroup& group) {
  const auto spec = group.store.get_spec();
  return list_pending_hosts(group.source, list_restored_hosts(*spec), [&](const pb::SourceReport::Host& host) {
    const pb::HostReport::RestoreProgress& progress = host.report().restore();
    return progress.id() == spec->restore().id() && progress.round() == spec->restore().round() && progress.is_done() &&
           (spec->restore().keeps_ranges_open() || !progress.keeps_ranges_open());
  });
}

// A host copies the difference between the previous round's cut and the current one.
bool is_cut_lost(const GroupStore& store) {
  const auto retention = store.get_retention();
  return is_pin_lost(*retention, kRestorePin) || is_pin_lost(*retention, kPreviousRestorePin);
}

Task<Status> abandon_lost_cut(GroupStore& store) {
  TIDEMARK_PROBE("coordinator_restore_target_lost");
  const bool is_rollback = store.get_spec()->restore().kind() == pb::Restore::KIND_ROLLBACK;
  CO_RETURN_IF_ERROR(co_await store.commit_change([&](GroupDraft& draft) -> Status {
    // The hosts must keep refusing clients while their volumes are partly overwritten.
    is_rollback ? draft.state.edit_value().mutable_restore()->set_is_suspended(true) : remove_restore(draft);
    return {};
  }));
  co_return make_error(
      ErrorCode::kPointNotOffered, "the point to which group={} was being restored was lost with a replaced disk; {}",
      store.get_group_name(),
      is_rollback ? "its volumes stay closed: run `rollback` to an earlier point" : "run `failback` again");
}

// Returns an empty string if no host has refused.
std::string find_refusal(const ReplicatedGroup& group) {
  if (!group.source.report) return "";
  const auto spec = group.store.get_spec();
  const HostSet hosts = list_restored_hosts(*spec);
  for (const pb::SourceReport::Host& host : group.source.report->hosts()) {
    const pb::HostReport::RestoreProgress& progress = host.report().restore();
    if (hosts.contains(host.name()) && progress.id() == spec->restore().id() && !progress.refusal().empty()) {
      return fmt::format("host={} refused: {}", host.name(), progress.refusal());
    }
  }
  return "";
}

// A restored source etcd can abort the rollback of `spec` while the hosts that have begun to overwrite are down. Such a
// host refuses its volumes once it has applied the abort.
HostSet list_possibly_overwritten_hosts(const SourceObservation& source, const pb::GroupSpec& spec) {
  if (spec.restore().phase() != pb::Restore::PHASE_OVERWRITE) return {};
  return list_pending_hosts(source, list_restored_hosts(spec), [&](const pb::SourceReport::Host& host) {
    const pb::HostReport& report = host.report();
    return report.spec_revision() >= std::max<uint64_t>(report.minimum_spec_revision(), 1) &&
           report.restore().id() != spec.restore().id() && !has_refused_stream(report);
  });
}

}  // namespace

Task<std::string> wait_for_confirmations(ReplicatedGroup& group, Duration absence_timeout) {
  const MonotonicTime start_time = group.runtime.get_monotonic_time();
  MonotonicTime presence_time = start_time;
  while (true) {
    if (is_cut_lost(group.store) || !group.store.get_state()->restore().abandoned_hosts().empty()) {
      co_return "its point was lost with a replaced disk";
    }
    if (std::string refusal = find_refusal(group); !refusal.empty()) co_return refusal;
    const HostSet unfinished_hosts = list_unfinished_hosts(group);
    if (unfinished_hosts.empty()) co_return "";
    const MonotonicTime now = group.runtime.get_monotonic_time();
    const HostSet absent_hosts = list_pending_hosts(
        group.source, unfinished_hosts,
        [](const pb::SourceReport::Host& host) { return host.presence() == pb::SourceReport::PRESENCE_ATTACHED; });
    if (absent_hosts.empty()) presence_time = std::max(presence_time, group.source.report_time);
    if (now - presence_time > absence_timeout) {
      co_return absent_hosts.empty() || now - group.source.report_time > absence_timeout
          ? fmt::format("the source site is unreachable, so hosts={} cannot confirm", format_names(unfinished_hosts))
          : fmt::format("hosts={} are stopped or unreachable; start their splitters", format_names(absent_hosts));
    }
    if (now - start_time > kConfirmationTimeout) {
      co_return fmt::format("hosts={} did not drain within timeout={}", format_names(unfinished_hosts),
                            format_duration(kConfirmationTimeout));
    }
    co_await wait_for_signal(group.runtime, group.changed, kRestoreStepsPollInterval);
  }
}

Status check_source_is_serving(const pb::GroupSpec& spec, std::string_view operation) {
  RETURN_IF_ERROR(check_direction_is_active(spec, operation));
  if (spec.serving_site() != pb::SERVING_SITE_SOURCE) {
    return make_error(ErrorCode::kFailedPrecondition, "group={} is failed over; run `failback` before {}", spec.name(),
                      operation);
  }
  if (spec.has_restore() || spec.is_quiesced()) {
    return make_error(ErrorCode::kFailedPrecondition, "a {} of group={} is in progress; wait for it before {}",
                      get_write_stop_cause(spec), spec.name(), operation);
  }
  return {};
}

Status check_source_is_replicating(const pb::GroupSpec& spec, std::string_view operation) {
  RETURN_IF_ERROR(check_source_is_serving(spec, operation));
  if (spec.settings().is_paused()) {
    return make_error(ErrorCode::kFailedPrecondition, "group={} is paused; run `group resume` before {}", spec.name(),
                      operation);
  }
  return {};
}

void add_restore(GroupDraft& draft, uint64_t id, pb::Restore::Kind kind, const ImageCut& target,
                 const std::vector<StreamId>& stream_ids) {
  *draft.state.edit_value().mutable_restore()->mutable_point() = to_proto(target.get_point());
  add_restore(draft, id, kind, target.build_pin(kRestorePin), stream_ids);
}

void add_restore(GroupDraft& draft, uint64_t id, pb::Restore::Kind kind, Pin pin,
                 const std::vector<StreamId>& stream_ids) {
  pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
  restore.set_id(id);
  restore.set_kind(kind);
  restore.clear_skipped_stream_ids();
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    if (is_active(stream) && std::ranges::count(stream_ids, stream.id()) == 0)
      restore.add_skipped_stream_ids(stream.id());
  }
  start_restore_round(draft, pb::Restore::PHASE_PREPARE, std::move(pin));
}

void start_restore_round(GroupDraft& draft, pb::Restore::Phase phase, Pin pin) {
  pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
  restore.set_phase(phase);
  restore.set_round(restore.round() + 1);
  if (restore.kind() == pb::Restore::KIND_FAILBACK && restore.has_cut())
    *restore.mutable_previous_cut() = restore.cut();
  *restore.mutable_cut() = pin.cut();
  pb::Retention& retention = draft.retention.edit_value();
  if (const Pin* current = find_pin(retention, kRestorePin))
    set_pin(retention, copy_pin(*current, kPreviousRestorePin));
  set_pin(retention, copy_pin(std::move(pin), kRestorePin));
}

void remove_restore(GroupDraft& draft) {
  draft.spec.edit_value().clear_restore();
  draft.state.edit_value().clear_restore();
  remove_pin(draft.retention.edit_value(), kRestorePin);
  remove_pin(draft.retention.edit_value(), kPreviousRestorePin);
}

std::vector<StreamId> list_restored_streams(const pb::GroupSpec& spec) {
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && std::ranges::count(spec.restore().skipped_stream_ids(), stream.id()) == 0) {
      stream_ids.push_back(stream.id());
    }
  }
  return stream_ids;
}

Task<Status> confirm_restore(ReplicatedGroup& group, Duration absence_timeout) {
  const std::string reason = co_await wait_for_confirmations(group, absence_timeout);
  if (reason.empty()) co_return Status{};
  co_return co_await cancel_restore(group, reason);
}

Task<Status> cancel_restore(ReplicatedGroup& group, std::string reason) {
  TIDEMARK_PROBE("coordinator_restore_cancelled");
  const auto spec = group.store.get_spec();
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([](GroupDraft& draft) -> Status {
    if (draft.spec->restore().kind() == pb::Restore::KIND_ROLLBACK) record_write_stop_cancellation(draft);
    remove_restore(draft);
    return {};
  }));
  // The hosts that had confirmed accept clients again when the command returns.
  const HostSet present_hosts = list_pending_hosts(group.source, list_restored_hosts(*spec), [](const auto& host) {
    return host.presence() != pb::SourceReport::PRESENCE_ATTACHED;
  });
  co_await wait_for_hosts_to_apply_spec(group, present_hosts, 3s);
  if (const HostSet hosts = list_possibly_overwritten_hosts(group.source, *spec); !hosts.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the rollback of group={0} was cancelled, but hosts={1} may have overwritten volumes, which "
                         "`group status {0}` then lists as refused: {2}",
                         group.get_name(), format_names(hosts), reason);
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "the {} of group={} was cancelled and no volume has changed: {}",
                       spec->restore().kind() == pb::Restore::KIND_ROLLBACK ? "rollback" : "failback", group.get_name(),
                       reason);
}

Task<Status> wait_for_restore_round(ReplicatedGroup& group, std::function<Status()> check_round) {
  while (!list_unfinished_hosts(group).empty()) {
    if (is_cut_lost(group.store)) co_return co_await abandon_lost_cut(group.store);
    if (check_round) CO_RETURN_IF_ERROR(check_round());
    co_await group.changed.wait();
  }
  co_return Status{};
}

Task<Result<Json>> finish_restore(ReplicatedGroup& group, Json result, std::function<void(GroupDraft&)> finish) {
  const auto spec = group.store.get_spec();
  const pb::HostReport::RestoreProgress progress = sum_restore_progress(group.source, *spec);
  result.update(
      {{"bytes_transferred", progress.transferred_bytes()}, {"untouched_volumes", list_untouched_volumes(*spec)}});
  HostSet abandoned_hosts;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    abandoned_hosts = to_host_set(draft.state->restore().abandoned_hosts());
    finish(draft);
    remove_restore(draft);
    if (abandoned_hosts.empty()) record_command_result(draft, result);
    draft.state.edit_value().set_tail_rule(pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS);
    return {};
  }));
  if (!abandoned_hosts.empty()) {
    const std::string message = fmt::format(
        "every copy of volumes of hosts={} was lost while group={} was being restored, so they may be partly "
        "overwritten; the other volumes are restored",
        format_names(abandoned_hosts), group.get_name());
    group.record_event("restore_incomplete", message);
    co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, message});
  }
  co_return co_await wait_for_production(group, list_restored_hosts(*spec), std::move(result));
}

Task<Json> wait_for_production(ReplicatedGroup& group, HostSet hosts, Json result) {
  if (group.store.get_spec()->pairing().is_standby()) co_return result;
  const HostSet pending_hosts = co_await wait_for_hosts_to_apply_spec(group, hosts, kRestoreStepsResumptionTimeout);
  HostSet other_hosts = list_active_hosts(*group.store.get_spec());
  std::erase_if(other_hosts, [&](const std::string& host) { return hosts.contains(host); });
  if (!pending_hosts.empty()) {
    result["warnings"] = {fmt::format("hosts={} are restored but do not serve yet", format_names(pending_hosts))};
  } else if (const Result<Point> point = co_await capture_point(group, other_hosts, kFirstPointTimeout); !point) {
    result["warnings"] = {point.error().message};
  }
  const ClientList clients = co_await list_unconfirmed_clients(group, hosts, /*is_restore_pending=*/false);
  if (!clients.empty()) {
    result["warnings"].push_back(fmt::format(
        "volumes are read-only for NBD clients without a generation, because these may have cached their earlier "
        "content: {}; stop them and {}",
        format_clients(clients), describe_client_removal("VOLUME")));
  }
  co_return result;
}

}  // namespace tidemark::coordinator
