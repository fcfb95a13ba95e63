#include "coordinator/spec_recovery.h"

#include <ranges>

#include "control/spec_query.pb.h"
#include "control/stale_clients.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/workflows/failover.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/restore_steps.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kSpecRecoveryQueryTimeout = 4s;
// Release 0.6.0 stores a restored site's specification in the archive, even if the journal does not continue it.
constexpr uint16_t kVerifiedDefinitionClusterVersion = 5;
constexpr std::string_view kLostFailoverAdvice = "; the group had failed over, so run `failover` to serve it";

void end_workflow(GroupDraft& draft) {
  remove_workflows(draft);
  record_command(draft, AdminRequest());
}

// Nothing has kept the rollback's target from being trimmed, and the hosts must go on refusing clients.
void suspend_rollback(GroupDraft& draft) {
  const Point point{from_proto(draft.spec->restore().cut().point()), {}};
  Pin pin = make_pin(kRestorePin, point, list_active_hosts(*draft.spec));
  pin.set_is_lost(true);
  set_pin(draft.retention.edit_value(), std::move(pin));
  pb::RestoreIntent& intent = *draft.state.edit_value().mutable_restore();
  *intent.mutable_point() = to_proto(point);
  intent.set_is_suspended(true);
}

// Ends what belongs to an earlier generation than the specification's.
void reset_generation_state(GroupDraft& draft) {
  release_newer_points(draft);
  end_partial_rollback(draft);
  for (const PinId& id : {kFloorPin, kFailbackBasePin}) remove_pin(draft.retention.edit_value(), id);
  pb::CoordinatorState& state = draft.state.edit_value();
  const uint32_t served_generation = get_served_generation(*draft.spec);
  state.set_is_source_drained(false);
  state.clear_resumption_spec_revision();
  state.set_tail_rule(served_generation == 0 ? pb::CoordinatorState::TAIL_RULE_SYNC_SESSIONS
                                             : pb::CoordinatorState::TAIL_RULE_HEADS);
  if (served_generation != 0) state.set_served_generation(served_generation);
}

// A group whose failover has failed goes on waiting for the operator's choice of a point.
void fence_lost_generation(StoredGroup& group, GroupDraft& draft) {
  if (draft.spec->serving_site() == pb::SERVING_SITE_NONE && !draft.state->has_failover()) {
    draft.spec.edit_value().set_generation(draft.get_next_generation());
  } else {
    repeat_failover(group, draft);
  }
}

void record_streams(GroupDraft& draft, const pb::GroupSpec& lost) {
  pb::CoordinatorState& state = draft.state.edit_value();
  const uint32_t served_generation = get_served_generation(*draft.spec);
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
    if (stream.is_excluded() && served_generation != 0 && served_generation == get_served_generation(lost))
      exclude_stream(stream, served_generation, state);
    for (const pb::VolumeSpec& volume : stream.volumes())
      state.set_last_volume_id(std::max(state.last_volume_id(), volume.id()));
  }
}

// Makes the sizes that `merged` has in addition to `own` apply only after `last_gsn`.
void postpone_lost_growth(const pb::GroupSpec& own, pb::GroupSpec& merged, Gsn last_gsn) {
  for (pb::StreamSpec& stream : *merged.mutable_streams()) {
    const pb::StreamSpec* own_stream = find_stream(own, stream.id());
    if (own_stream == nullptr) continue;
    for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
      const auto own_volume = std::ranges::find(own_stream->volumes(), volume.id(), &pb::VolumeSpec::id);
      if (own_volume == own_stream->volumes().end() || volume.sizes_size() <= own_volume->sizes_size()) continue;
      pb::VolumeSpec::Size size = *volume.sizes().rbegin();
      *size.mutable_after() = to_proto(std::max(last_gsn, from_proto(own_volume->sizes().rbegin()->after())));
      *volume.mutable_sizes() = own_volume->sizes();
      *volume.add_sizes() = std::move(size);
    }
  }
}

// The stream records nothing until it has the sizes, so they apply after its highest GSN.
void adopt_larger_sizes(const OfferedPoints& points, GroupDraft& draft, const std::string& host,
                        const pb::HostReport::Stream& report) {
  if (report.larger_size_bytes().empty()) return;
  const auto& streams = draft.spec->streams();
  const auto stream = std::ranges::find(streams, report.id(), &pb::StreamSpec::id);
  const pb::StreamSummary* summary = points.find_summary(report.id());
  if (stream == streams.end() || stream->host() != host || summary == nullptr) return;
  const auto stream_index = static_cast<int>(stream - streams.begin());
  for (int index = 0; index < draft.spec->streams(stream_index).volumes_size(); ++index) {
    const pb::VolumeSpec& volume = draft.spec->streams(stream_index).volumes(index);
    const auto larger = report.larger_size_bytes().find(volume.id());
    if (larger == report.larger_size_bytes().end() || larger->second > kMaximumVolumeBytes ||
        larger->second <= get_volume_size(volume).value_or(kMaximumVolumeBytes))
      continue;
    const Gsn after = std::max(from_proto(summary->highest_gsn()), from_proto(volume.sizes().rbegin()->after()));
    pb::VolumeSpec::Size& size =
        *draft.spec.edit_value().mutable_streams(stream_index)->mutable_volumes(index)->add_sizes();
    *size.mutable_after() = to_proto(after);
    size.set_bytes(larger->second);
  }
}

// A lost failback has moved streams to another host. The specification names the replaced one again, whose disks lack
// that failback, and must not cover points beside those that have it.
void refuse_replaced_disks(GroupDraft& draft, uint32_t replacement_generation) {
  if (replacement_generation <= draft.spec->history().replacement_generation()) return;
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.mutable_history()->set_replacement_generation(replacement_generation);
  for (pb::StreamSpec& stream : *spec.mutable_streams())
    stream.set_restore_generation(std::max(stream.restore_generation(), replacement_generation));
}

void apply_host_changes(ReplicatedGroup& group, GroupDraft& draft) {
  if (!group.source.report || has_lost_spec_changes(group) || draft.spec->pairing().is_standby()) return;
  const bool has_workflow = draft.state->has_failover() || draft.state->has_switchover() || draft.spec->has_restore() ||
                            draft.spec->is_quiesced();
  const bool is_preparing_failback = draft.spec->restore().kind() == pb::Restore::KIND_FAILBACK &&
                                     draft.spec->restore().phase() == pb::Restore::PHASE_PREPARE;
  for (const pb::SourceReport::Host& host : group.source.report->hosts()) {
    const pb::HostReport& report = host.report();
    const bool is_fenced = report.fenced_generation() != 0;
    const uint32_t generation = is_fenced ? report.fenced_generation() : report.served_generation();
    // pairing/lost_switchover.h adopts another pair epoch.
    if ((!is_fenced && !report.has_served_generation()) || get_pair_epoch(generation) != get_pair_epoch(*draft.spec))
      continue;
    if (!has_workflow || is_preparing_failback) {
      for (const pb::HostReport::Stream& stream : report.streams())
        adopt_larger_sizes(group.copies.get_points(), draft, host.name(), stream);
    }
    // A host that has finished the specification's workflow since must not repeat it.
    if (has_workflow && generation >= draft.spec->generation()) continue;
    // Clients may have written to the restored exports, so only the operator ends those.
    if (generation > draft.spec->generation() && draft.spec->serving_site() != pb::SERVING_SITE_RECOVERY) {
      draft.spec.edit_value().set_generation(generation);
      draft.spec.edit_value().set_serving_site(is_fenced ? pb::SERVING_SITE_NONE : pb::SERVING_SITE_SOURCE);
      reset_generation_state(draft);
      if (!is_fenced) refuse_replaced_disks(draft, report.replacement_generation());
    }
    if (report.minimum_spec_revision() > draft.spec->revision())
      draft.spec.edit_value().set_revision(report.minimum_spec_revision());
  }
}

Task<Status> assume_stale_clients(StoredGroup& group, pb::GroupSpec spec) {
  const std::vector<std::string> names = list_failover_export_names(spec);
  constexpr size_t kKeysPerTransaction = kMaximumTransactionOperations / 2;
  for (size_t first_index = 0; first_index < names.size(); first_index += kKeysPerTransaction) {
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      for (const std::string& name : names | std::views::drop(first_index) | std::views::take(kKeysPerTransaction)) {
        const auto stored = group.appliance.mirror.get_value<pb::UnversionedClients>(kUnversionedClientsPrefix + name);
        pb::UnversionedClients clients = *stored;
        add_unknown_stale_client(clients);
        draft.other_keys.conditions.push_back(stored.get_condition());
        draft.other_keys.writes.push_back(make_put(stored.key, clients));
      }
      return {};
    }));
  }
  co_return Status();
}

}  // namespace

Task<Status> record_clients_of_lost_failover(StoredGroup& group, pb::GroupSpec lost) {
  const auto spec = group.store.get_spec();
  const bool has_lost_failover =
      get_served_generation(lost) != 0 || lost.history().failover_end_revision() > find_common_revision(*spec, lost);
  if (!has_lost_failover || includes_version(*spec, get_spec_version(lost))) co_return Status();
  const ServiceOrigin origin = select_spec(*spec, lost).origin;
  if (origin != ServiceOrigin::kLost && origin != ServiceOrigin::kOwnInLostGeneration) co_return Status();
  co_return co_await assume_stale_clients(group, std::move(lost));
}

bool has_lost_spec_changes(const ReplicatedGroup& group) {
  return !includes_version(*group.store.get_spec(), group.source.spec_version);
}

Task<Result<std::optional<pb::GroupSpec>>> fetch_lost_spec(ReplicatedGroup& group) {
  if (!has_lost_spec_changes(group)) co_return std::nullopt;
  pb::GetGroupSpec request;
  request.set_group(group.get_name());
  RpcCaller& route = group.appliance.router.get_coordinator_route(Site::kSource, group.get_name());
  CO_ASSIGN_OR_RETURN(auto reply, co_await route.call(request, kSpecRecoveryQueryTimeout));
  if (reply.spec().id() != group.store.get_group_id()) co_return std::nullopt;
  co_return std::move(*reply.mutable_spec());
}

bool should_await_failover(const GroupStore& store, const pb::GroupSpec& lost) {
  const auto spec = store.get_spec();
  return has_failed_over_since_loss(*spec, lost) && !spec->has_restore();
}

std::optional<ServiceOrigin> apply_lost_spec(JournaledGroup& group, GroupDraft& draft, const pb::GroupSpec& lost) {
  if (includes_version(*draft.spec, get_spec_version(lost))) return std::nullopt;
  auto [selected_spec, origin] = select_spec(*draft.spec, lost);
  // The failover's points follow a lost growth, but have the size of the backup.
  const std::optional<Point> newest_label = group.copies.get_points().find_newest_label();
  if (newest_label && has_failed_over_since_loss(*draft.spec, lost))
    postpone_lost_growth(*draft.spec, selected_spec, newest_label->gsn);
  const Result<ImageCut> latest = ImageCut::select_latest(group.get_snapshot());
  // Clients may have written to the restored exports.
  if (origin == ServiceOrigin::kLost && draft.spec->serving_site() == pb::SERVING_SITE_RECOVERY && latest)
    hold_point(group, draft, {pb::HOLD_CAUSE_FAILOVER, *latest});
  const bool adopts_workflow = origin == ServiceOrigin::kLost || origin == ServiceOrigin::kLostWorkflow;
  if (adopts_workflow) end_workflow(draft);
  draft.spec.edit_value() = std::move(selected_spec);
  if (adopts_workflow && draft.spec->has_restore()) suspend_rollback(draft);
  if (origin == ServiceOrigin::kLost) reset_generation_state(draft);
  record_streams(draft, lost);
  if (origin == ServiceOrigin::kOwnInLostGeneration) fence_lost_generation(group, draft);
  return origin;
}

Task<Status> fence_restored_exports(RestorableGroup& group, pb::GroupSpec archived) {
  if (group.archive.cluster_version < kVerifiedDefinitionClusterVersion &&
      includes_version(*group.store.get_spec(), get_spec_version(archived)))
    co_return Status();
  const auto should_fence = [&](const GroupDraft& draft) {
    return draft.spec->serving_site() == pb::SERVING_SITE_RECOVERY && !draft.spec->has_restore() &&
           !draft.state->has_failover() && !draft.state->has_switchover() &&
           archived.generation() >= draft.spec->generation() && !has_failed_over_since_loss(*draft.spec, archived);
  };
  if (!should_fence(group.store.create_draft())) co_return Status();
  CO_RETURN_IF_ERROR(co_await limit_control_wait(group.runtime, assume_stale_clients(group, *group.store.get_spec())));
  bool is_fenced = false;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    is_fenced = should_fence(draft);
    if (!is_fenced) return {};
    // Clients may have written to the restored exports.
    if (const Result<ImageCut> latest = ImageCut::select_latest(group.get_snapshot()))
      hold_point(group, draft, {pb::HOLD_CAUSE_FAILOVER, *latest});
    fence_lost_failover(draft.spec.edit_value());
    reset_generation_state(draft);
    return {};
  }));
  if (is_fenced) {
    group.record_event("failed_over_writes_lost",
                       "the archive has failed-over writes that the journal lacks, as after a restore from a backup; "
                       "choose a point from `point list`, and run `failover --at` to serve it");
  }
  co_return Status();
}

void record_spec_recovery(const StoredGroup& group, const pb::GroupSpec& lost, ServiceOrigin origin) {
  const bool is_fenced = origin == ServiceOrigin::kLost && lost.serving_site() != pb::SERVING_SITE_SOURCE;
  group.record_event(
      "specification_recovered",
      fmt::format("the recovery site's etcd had lost changes of the group up to revision={}, and has them again{}",
                  lost.revision(), is_fenced ? kLostFailoverAdvice : ""));
}

Task<Status> adopt_host_changes(ReplicatedGroup& group) {
  GroupDraft discarded_draft = group.store.create_draft();
  apply_host_changes(group, discarded_draft);
  if (!discarded_draft.spec.is_edited()) co_return Status();
  const bool is_fenced = discarded_draft.spec->serving_site() == pb::SERVING_SITE_NONE &&
                         discarded_draft.spec->generation() > group.store.get_spec()->generation();
  if (is_fenced) CO_RETURN_IF_ERROR(co_await assume_stale_clients(group, *discarded_draft.spec));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    apply_host_changes(group, draft);
    return {};
  }));
  group.record_event(
      "specification_recovered",
      fmt::format("both sites had lost changes of the group, and it has the hosts' volume sizes and generation "
                  "again; repeat any other change of its volumes or settings{}",
                  is_fenced ? kLostFailoverAdvice : ""));
  co_return Status();
}

}  // namespace tidemark::coordinator
