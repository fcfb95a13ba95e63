#include "coordinator/commands/group_operations.h"

#include "control/admin/command_order.h"
#include "control/catalog/lost_groups.h"
#include "control/spec_query.pb.h"
#include "control/store/tombstones.h"
#include "coordinator/archiving/archive_import.h"
#include "coordinator/archiving/archive_operations.h"
#include "coordinator/archiving/group_archiver.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/history_deletion.h"
#include "coordinator/commands/volume_selection.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/pairing/standby_commands.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/retention/kept_points.h"
#include "coordinator/retention/settings_loss.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/restore_steps.h"
#include "coordinator/workflows/salvage_images.h"
#include "protocol/group_lock.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kHostConfirmationTimeout = 5s;
constexpr Duration kReplacementTimeout = 10s;
constexpr Duration kPairingQueryTimeout = 4s;

Json describe_settings(const ApplianceContext& appliance, const pb::GroupSpec& spec) {
  const pb::GroupSettings& settings = spec.settings();
  Json result = describe_copy_count(appliance, spec);
  result.update({{"group", spec.name()},
                 {"journal_size_bytes", settings.journal_size_bytes()},
                 {"thinned_size_bytes", get_thinned_size_bytes(spec)},
                 {"retention_seconds", to_seconds(Duration(settings.retention_us()))},
                 {"lag_limit_seconds", to_seconds(Duration(settings.lag_limit_us()))},
                 {"bandwidth_limit_bytes_per_second", settings.bandwidth_limit_bytes_per_second()},
                 {"compression", settings.uses_zstd() ? "zstd" : "lz4"}});
  if (!settings.archive().url().empty()) {
    result.update({{"archive_url", settings.archive().url()},
                   {"archive_retention_seconds", to_seconds(get_archive_retention(settings))}});
  }
  return result;
}

Status check_group_can_be_created(const ControlMirror& mirror, const AdminRequest& request) {
  const std::string name = request.get_argument("group");
  if (mirror.get_value<pb::GroupSpec>(kGroupPrefix + name).exists()) {
    return make_error(ErrorCode::kAlreadyExists, "group={} already exists", name);
  }
  if (mirror.count_keys(kGroupPrefix) >= kMaximumGroupCount) {
    return make_error(ErrorCode::kLimitExceeded, "the site has reached the limit of {} groups", kMaximumGroupCount);
  }
  for (const auto& tombstone : mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix)) {
    if (tombstone->name() == name) RETURN_IF_ERROR(check_base_revision(request, tombstone.revision));
  }
  return {};
}

// For a name that this site lacks: returns the identifier of the group that it has lost, and the source site still has.
std::optional<uint64_t> find_lost_group_id(const ApplianceContext& appliance, const std::string& name) {
  for (const pb::GetSiteDirectory::Reply::Group& group : appliance.router.get_remote_directory().groups()) {
    if (group.name() == name && appliance.mirror.get_key_revision(kDeletedGroupPrefix + format_id(group.id())) == 0)
      return group.id();
  }
  return std::nullopt;
}

// The source site restores a paired group at an empty site. A new group of that name would orphan the other direction.
// An unreachable source site does not block the caller, since `archive import` must work without it.
Task<Status> check_no_paired_group_awaits_restore(ApplianceContext& appliance, std::string name) {
  if (!find_lost_group_id(appliance, name)) co_return Status();
  pb::GetGroupSpec request;
  request.set_group(name);
  const auto reply = co_await appliance.router.get_site_route(Site::kSource).call(request, kPairingQueryTimeout);
  if (!reply || !reply->spec().has_pairing()) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "group={} has standby hosts, so the other site restores it here automatically; wait until "
                       "`group status {}` shows it",
                       name, name);
}

// After a loss of etcd, `group create` replaces a group that only the source site has. That site removes it once it
// sees the new group, and a tombstone names only the new one.
Task<Status> wait_for_source_replacement(ApplianceContext& appliance, std::string name) {
  const auto is_earlier_group = [&](const pb::GetSiteDirectory::Reply::Group& group) {
    if (group.name() != name) return false;
    const auto spec = appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + name);
    // After a restore, the source site's group can also be the later one.
    const bool was_deleted =
        std::ranges::count(appliance.router.get_remote_directory().deleted_group_ids(), spec->id()) != 0;
    return spec.exists() && !was_deleted && spec->id() != group.id() &&
           appliance.mirror.get_key_revision(kDeletedGroupPrefix + format_id(group.id())) == 0;
  };
  const auto is_replaced = [&] {
    return std::ranges::none_of(appliance.router.get_remote_directory().groups(), is_earlier_group);
  };
  if (co_await wait_until(appliance.runtime, appliance.router.get_remote_change_signal(), kReplacementTimeout,
                          is_replaced))
    co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the source site has yet to replace an earlier group={}; repeat this when that site is "
                       "reachable, or pass --force to leave the earlier group there",
                       name);
}

// The keys that do not fit in one transaction are left to the KeySweeper.
Transaction build_deletion(const ControlMirror& mirror, const Versioned<pb::GroupSpec>& spec) {
  Transaction transaction{{spec.get_condition(), CommandLog(mirror, spec->name()).get_condition()},
                          build_tombstone_writes(mirror, *spec)};
  for (const std::string& key :
       {spec.key, kLeaderPrefix + spec->name(), kRetentionPrefix + spec->name(), kCommandPrefix + spec->name()}) {
    transaction.writes.push_back(make_delete(key));
  }
  for (const auto& image : mirror.list_values<pb::ImageRecord>(kImagePrefix)) {
    if (image->group() == spec->name()) transaction.writes.push_back(make_delete(image.key));
  }
  return transaction;
}

// With `force`, a direction is deleted even if the other one is lost.
Task<Status> delete_paired_direction(ApplianceContext& appliance, const AdminRequest& request,
                                     const pb::GroupSpec& spec) {
  CO_RETURN_IF_ERROR(CommandLog(appliance.mirror, spec.name()).check_command(request));
  CO_RETURN_IF_ERROR(check_group_is_unlocked(spec, appliance.runtime.get_wall_time(), "deleting it"));
  const bool is_forced = request.has_flag("force");
  if (!is_forced) {
    CO_RETURN_IF_ERROR(check_direction_is_active(spec, "deleting a group"));
    CO_RETURN_IF_ERROR(check_group_can_be_deleted(appliance.mirror, spec));
  }
  const Result<bool> deleted = co_await delete_standby_direction(appliance, spec, is_forced);
  if (!is_forced) CO_RETURN_IF_ERROR(deleted);
  co_return Status();
}

Status check_group_can_be_paused(const pb::GroupSpec& spec) {
  RETURN_IF_ERROR(check_source_is_serving(spec, "a pause"));
  if (spec.settings().initial_mode() == pb::MODE_SYNC) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "group={} is synchronous, so a pause would stop its writes; run `group set-mode {} async` first",
                      spec.name(), spec.name());
  }
  return {};
}

Task<Result<Json>> set_paused(ReplicatedGroup& group, AdminRequest request, bool is_paused) {
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    if (draft.spec->settings().is_paused() == is_paused) return {};
    if (is_paused) RETURN_IF_ERROR(check_group_can_be_paused(*draft.spec));
    draft.spec.edit_value().mutable_settings()->set_is_paused(is_paused);
    return {};
  }));
  const HostSet pending_hosts = co_await wait_for_hosts_to_apply_spec(group, list_active_hosts(*group.store.get_spec()),
                                                                      kHostConfirmationTimeout);
  co_return Json{{"group", group.get_name()}, {"paused", is_paused}, {"unconfirmed_hosts", pending_hosts}};
}

}  // namespace

Task<Status> commit_new_group(ApplianceContext& appliance, const AdminRequest& request, pb::GroupSpec empty_spec,
                              StreamBuilder build_streams) {
  ControlMirror& mirror = appliance.mirror;
  const std::string spec_key = kGroupPrefix + empty_spec.name();
  CO_RETURN_IF_ERROR(check_group_can_be_created(mirror, request));
  CO_RETURN_IF_ERROR(co_await check_no_group_is_lost(
      appliance, co_await fetch_placed_appliances(appliance, std::vector(1, empty_spec.name()))));
  if (!empty_spec.has_pairing())
    CO_RETURN_IF_ERROR(co_await check_no_paired_group_awaits_restore(appliance, empty_spec.name()));
  while (mirror.get_value<pb::GroupSpec>(spec_key)->id() != empty_spec.id()) {
    CO_RETURN_IF_ERROR(check_group_can_be_created(mirror, request));
    pb::GroupSpec spec = empty_spec;
    uint32_t last_volume_id = 0;
    CO_RETURN_IF_ERROR(build_streams(spec, last_volume_id));
    pb::CoordinatorState state;
    state.set_last_volume_id(last_volume_id);
    Transaction transaction{{{spec_key, 0}}, {make_put(spec_key, spec), make_put(get_state_key(spec.id()), state)}};
    CommandLog commands(mirror, spec.name());
    CO_RETURN_IF_ERROR(commands.add_command(request, CommandKind::kBarrier));
    commands.add_to_transaction(transaction, appliance.runtime.generate_random());
    order_volume_assignment(transaction, mirror);
    Status status = co_await commit_until_decided(appliance.runtime, mirror, std::move(transaction));
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
  co_return Status{};
}

Task<Status> commit_deletion(ApplianceContext& appliance, const AdminRequest& request) {
  const std::string name = request.get_argument("group");
  const auto get_spec = [&] { return appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + name); };
  const uint64_t group_id = get_spec()->id();
  for (auto spec = get_spec(); spec.exists() && spec->id() == group_id; spec = get_spec()) {
    CO_RETURN_IF_ERROR(CommandLog(appliance.mirror, name).check_command(request));
    CO_RETURN_IF_ERROR(check_group_is_unlocked(*spec, appliance.runtime.get_wall_time(), "deleting it"));
    if (!request.has_flag("force")) CO_RETURN_IF_ERROR(check_group_can_be_deleted(appliance.mirror, *spec));
    Status status =
        co_await commit_until_decided(appliance.runtime, appliance.mirror, build_deletion(appliance.mirror, spec));
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
  co_return Status{};
}

Task<Result<Json>> prepare_group(ApplianceContext& appliance, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const pb::GroupSettings settings, parse_settings(request, get_default_settings()));
  CO_RETURN_IF_ERROR(co_await prepare_archive(appliance, settings));
  const std::string group = request.get_argument("group");
  CO_RETURN_IF_ERROR(
      co_await fetch_inventories(appliance, request.get_list_argument("volumes"), /*replaced_group=*/""));
  co_return Json{{"group", group}};
}

Task<Result<Json>> create_group(ApplianceContext& appliance, AdminRequest request) {
  pb::GroupSpec spec;
  spec.set_name(request.get_argument("group"));
  spec.set_id(appliance.runtime.generate_random());
  spec.set_revision(1);
  if (appliance.config.direction == Direction::kReverse) spec.set_generation(get_first_generation(1));
  CO_RETURN_IF_ERROR(validate_name("group", spec.name()));
  CO_ASSIGN_OR_RETURN(*spec.mutable_settings(), parse_settings(request, get_default_settings()));
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  CO_RETURN_IF_ERROR(check_group_can_be_created(appliance.mirror, request));
  CO_RETURN_IF_ERROR(co_await prepare_archive(appliance, spec.settings()));
  CO_ASSIGN_OR_RETURN(HostInventories inventories,
                      co_await fetch_inventories(appliance, request.get_list_argument("volumes"), spec.name()));
  std::optional<ImportedHistory> history;
  Status continued;
  if (const auto lost_id = find_lost_group_id(appliance, spec.name());
      lost_id && !spec.settings().archive().url().empty() && appliance.config.direction == Direction::kForward) {
    Result<ImportedHistory> read = co_await read_lost_history(appliance, spec.settings().archive().url(), *lost_id);
    if (!read && is_retryable(read.error())) co_return std::unexpected(read.error());
    if (read) history = std::move(*read);
    if (!read) continued = std::unexpected(read.error());
  }
  const StreamBuilder build_streams = [&](pb::GroupSpec& new_spec, uint32_t& last_volume_id) -> Status {
    RETURN_IF_ERROR(
        add_streams(appliance, request.get_list_argument("volumes"), inventories, new_spec, last_volume_id));
    if (history) continued = continue_lost_history(appliance, *history, new_spec, last_volume_id);
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await limit_control_wait(appliance.runtime, commit_new_group(appliance, request, spec, build_streams)));
  const auto stored = appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + spec.name());
  Json result = describe_settings(appliance, *stored);
  result["volumes"] = describe_protected_volumes(*stored);
  if (!continued)
    result["warnings"].push_back("the group offers no archived point of the one it replaces: " +
                                 continued.error().message);
  co_return result;
}

Status check_group_can_be_deleted(const ControlMirror& mirror, const pb::GroupSpec& spec) {
  if (spec.serving_site() != pb::SERVING_SITE_SOURCE) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "group={} is failed over, so the recovery site has the only current data; run `failback` first, "
                      "or pass --force to discard that data",
                      spec.name());
  }
  if (spec.has_restore()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a rollback of group={} is in progress; wait for it, or pass --force to leave the volumes partly "
                      "overwritten",
                      spec.name());
  }
  for (const auto& image : mirror.list_values<pb::ImageRecord>(kImagePrefix)) {
    if (image->group() != spec.name() || image->is_revoked() || !has_saved_data(*image)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "salvage={} of group={} may hold the only copy of some writes; see `salvage list` and run "
                      "`salvage delete` first, or pass --force to discard them",
                      image->id(), spec.name());
  }
  return {};
}

Task<Result<Json>> delete_group(ApplianceContext& appliance, AdminRequest request) {
  const Status replaced = co_await wait_for_source_replacement(appliance, request.get_argument("group"));
  if (!request.has_flag("force")) CO_RETURN_IF_ERROR(replaced);
  if (const auto spec = appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + request.get_argument("group"));
      spec->has_pairing())
    CO_RETURN_IF_ERROR(co_await delete_paired_direction(appliance, request, *spec));
  CO_RETURN_IF_ERROR(co_await limit_control_wait(appliance.runtime, commit_deletion(appliance, request)));
  co_return Json{{"group", request.get_argument("group")}};
}

Task<Result<Json>> show_group_definition(JournaledGroup& group, AdminRequest /*request*/) {
  const auto spec = group.store.get_spec();
  std::set<std::string> volumes;
  for (const Json& volume : describe_protected_volumes(*spec)) volumes.insert(format_volume_selector(volume));
  std::set<std::string> joining_volumes;
  for (const auto& [selector, stream_id] : list_joining_volumes(*spec, group.copies.get_points()))
    joining_volumes.insert(selector);
  const auto& hosts = spec->pairing().paired_hosts();
  co_return Json{{"group", spec->name()},
                 {"volumes", volumes},
                 {"joining_volumes", joining_volumes},
                 {"settings", format_settings(spec->settings())},
                 {"paired_hosts", std::map<std::string, std::string>(hosts.begin(), hosts.end())}};
}

Task<Result<Json>> commit_barrier(StoredGroup& group, AdminRequest request) {
  if (!group.store.get_commands().contains_command(request))
    CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [](GroupDraft&) { return Status(); }));
  co_return Json{{"group", group.get_name()}};
}

Task<Result<Json>> update_group(JournaledGroup& group, AdminRequest request) {
  if (request.find_argument("archive")) {
    CO_ASSIGN_OR_RETURN(const pb::GroupSettings settings, parse_settings(request, group.store.get_spec()->settings()));
    CO_RETURN_IF_ERROR(co_await prepare_archive(group.appliance, settings));
  }
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    SettingsChange change{.previous = draft.spec->settings(),
                          .time = group.runtime.get_wall_time(),
                          .elapsed_time = group.store.get_elapsed_time()};
    ASSIGN_OR_RETURN(change.current, parse_settings(request, change.previous));
    RETURN_IF_ERROR(check_lock_allows_settings(*draft.spec, change.current, change.time));
    if (change.current.archive().url() != change.previous.archive().url()) {
      if (const Gsn after_gsn = get_archive_start_gsn(from_proto(draft.retention->trim_point())); !after_gsn.is_zero())
        *change.current.mutable_archive()->mutable_after_gsn() = to_proto(after_gsn);
      RETURN_IF_ERROR(detach_archives(draft.spec.edit_value(), change.current.archive().url(),
                                      get_generation_boundary(draft.spec->generation() + 1)));
    }
    *draft.spec.edit_value().mutable_settings() = change.current;
    advance_settings_revision(draft.spec.edit_value());
    change.deletes_history = !check_settings_keep_history(group, *draft.spec);
    record_settings_change(draft.state.edit_value(), change);
    return {};
  }));
  CO_RETURN_IF_ERROR(co_await limit_control_wait(group.runtime, repair_placement(group)));
  co_return describe_settings(group.appliance, *group.store.get_spec());
}

Task<Result<Json>> pause_group(ReplicatedGroup& group, AdminRequest request) {
  return set_paused(group, std::move(request), true);
}
Task<Result<Json>> resume_group(ReplicatedGroup& group, AdminRequest request) {
  return set_paused(group, std::move(request), false);
}

}  // namespace tidemark::coordinator
