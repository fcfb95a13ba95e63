#include "coordinator/pairing/standby_commands.h"

#include <google/protobuf/util/message_differencer.h>

#include "control/pairing/paired_request.h"
#include "coordinator/archiving/key_rotation.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/pairing/standby_definition.h"
#include "coordinator/points/pins.h"
#include "coordinator/workflows/host_replacement.h"
#include "protocol/group_lock.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kStandbyReportTimeout = 20s;

Status check_both_directions_are_deployed(const ApplianceConfig& config) {
  if (!config.paired_appliances.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "standby hosts need a deployment with both directions, but appliance={} has no paired_appliances",
                    config.name);
}

Status check_pairing_may_change(const GroupDraft& draft, std::string_view operation) {
  RETURN_IF_ERROR(check_direction_is_active(*draft.spec, operation));
  if (!draft.state->has_switchover() && draft.spec->restore().paired_volumes().empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "a {} of group={} is in progress; wait for it before {}",
                    draft.state->has_switchover() ? "switchover" : "rollback", draft.spec->name(), operation);
}

Status add_host_mappings(pb::GroupSpec& spec, const AdminRequest& request) {
  const HostSet hosts = list_active_hosts(spec);
  pb::Pairing& pairing = *spec.mutable_pairing();
  // A command that is repeated after an interruption must find the standby group of its first attempt.
  if (pairing.id() == 0) {
    pairing.set_id(spec.id());
    advance_settings_revision(spec);
  }
  ASSIGN_OR_RETURN(const HostMappings mappings, parse_host_mappings(request));
  for (const auto& [host, standby_host] : mappings) {
    if (!hosts.contains(host)) return make_error(ErrorCode::kNotFound, "host={} is not in group={}", host, spec.name());
    (*pairing.mutable_paired_hosts())[host] = standby_host;
  }
  assign_paired_hosts(spec);
  HostSet standby_hosts;
  for (const std::string& host : hosts) {
    const auto mapping = pairing.paired_hosts().find(host);
    if (mapping == pairing.paired_hosts().end()) {
      return make_error(ErrorCode::kInvalidArgument, "host={0} of group={1} needs a standby host; add {0}=STANDBY_HOST",
                        host, spec.name());
    }
    if (!standby_hosts.insert(mapping->second).second) {
      return make_error(ErrorCode::kInvalidArgument, "host={} cannot be the standby of two hosts of one group",
                        mapping->second);
    }
  }
  return {};
}

// Returns the unfilled standby disks of the hosts in `mappings`, or nullopt until all have been reported.
std::optional<std::set<uint64_t>> list_unfilled_disks(const GroupStore& store, const PairedDirection& paired,
                                                      const HostMappings& mappings) {
  const auto spec = store.get_spec();
  if (!paired.state || !list_differing_volumes(*spec, paired.spec).empty()) return std::nullopt;
  const StandbyProgress progress(*paired.state, store.get_state()->pair().follow_id());
  std::set<uint64_t> disk_ids;
  for (const pb::StreamSpec* stream : list_followed_streams(*spec)) {
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      if (!mappings.contains(stream->host()) || !is_active(volume) || progress.find_applied_gsn(volume)) continue;
      const StandbyVolume* report = progress.find_report(volume);
      if (report == nullptr) return std::nullopt;
      disk_ids.insert(report->disk_id());
    }
  }
  return disk_ids;
}

// The consent covers only the disks that the named hosts have open now.
Task<Status> discard_standby_disks(JournaledGroup& group, PairedDirection& paired, const AdminRequest& request) {
  CO_ASSIGN_OR_RETURN(const HostMappings mappings, parse_host_mappings(request));
  std::optional<std::set<uint64_t>> disk_ids;
  co_await wait_until(group.runtime, group.changed, kStandbyReportTimeout,
                      [&] { return (disk_ids = list_unfilled_disks(group.store, paired, mappings)).has_value(); });
  if (!disk_ids) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the standby hosts of group={} are added, but --overwrite has not applied, because they have "
                         "not reported their disks within timeout={}; see `group status`, and repeat the command",
                         group.get_name(), format_duration(kStandbyReportTimeout));
  }
  paired.discarded_disk_ids.merge(*disk_ids);
  co_return Status();
}

Status release_newer_standby_hosts(GroupDraft& draft, const AdminRequest& request) {
  ASSIGN_OR_RETURN(const HostMappings mappings, parse_host_mappings(request));
  erase_elements(*draft.state.edit_value().mutable_newer_standby_hosts(), [&](const std::string& host) {
    return std::ranges::any_of(mappings, [&](const auto& mapping) { return mapping.second == host; });
  });
  return {};
}

Status remove_pairing(GroupDraft& draft) {
  RETURN_IF_ERROR(check_pairing_may_change(draft, "removing the standby hosts"));
  if (!draft.spec->has_pairing()) return {};
  remove_pins(draft.retention.edit_value(), pb::PIN_OWNER_PAIRING);
  draft.state.edit_value().clear_pair();
  draft.state.edit_value().clear_paired_takeover_id();
  draft.spec.edit_value().set_first_pairing_id(get_first_pairing_id(*draft.spec));
  draft.spec.edit_value().clear_pairing();
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) stream.clear_paired_host();
  return {};
}

// The other direction refuses an imported archive until it has its keys. An import cannot send them, because the other
// site may be lost then.
Task<ReplyResult<pb::CreateStandbyGroup>> create_other_direction(ApplianceContext& appliance,
                                                                 pb::CreateStandbyGroup creation) {
  const std::string url = creation.active_spec().settings().archive().url();
  auto reply = co_await appliance.paired.call(creation, kPairCommandTimeout);
  if (url.empty() || !has_error_code(reply, ErrorCode::kFailedPrecondition)) co_return reply;
  if (const Status shared = co_await share_keys_with_other_direction(appliance, url); !shared) {
    co_return make_error(reply.error().code, "{}; sending the archive's keys failed too: {}", reply.error().message,
                         shared.error().message);
  }
  co_return co_await appliance.paired.call(creation, kPairCommandTimeout);
}

}  // namespace

Task<Result<Json>> add_standby_hosts(JournaledGroup& group, PairedDirection& paired, AdminRequest request) {
  CO_RETURN_IF_ERROR(check_both_directions_are_deployed(group.appliance.config));
  const GroupStore::Change change = [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(check_pairing_may_change(draft, "adding standby hosts"));
    if (request.has_flag("overwrite")) RETURN_IF_ERROR(release_newer_standby_hosts(draft, request));
    return add_host_mappings(draft.spec.edit_value(), request);
  };
  GroupDraft discarded_draft = group.store.create_draft();
  CO_RETURN_IF_ERROR(GroupStore::order_command(request, change)(discarded_draft));
  pb::CreateStandbyGroup creation;
  creation.set_group(group.get_name());
  *creation.mutable_active_spec() = *discarded_draft.spec;
  // A command that repeats the mappings does not need the other site.
  if (!paired.state ||
      !google::protobuf::util::MessageDifferencer::Equals(*discarded_draft.spec, *group.store.get_spec())) {
    if (auto reply = co_await create_other_direction(group.appliance, creation); !reply) {
      co_return make_error(is_retryable(reply.error()) ? ErrorCode::kFailedPrecondition : reply.error().code,
                           "the standby hosts of group={} were not added: {}", group.get_name(), reply.error().message);
    }
  }
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, change));
  paired.exchange_requested.notify_all();
  if (request.has_flag("overwrite")) CO_RETURN_IF_ERROR(co_await discard_standby_disks(group, paired, request));
  Json result{{"group", group.get_name()}};
  for (const std::string& host : list_active_hosts(creation.active_spec())) {
    result["hosts"].push_back(
        {{"host", host}, {"standby_host", creation.active_spec().pairing().paired_hosts().at(host)}});
  }
  co_return result;
}

Task<Result<bool>> delete_standby_direction(ApplianceContext& appliance, const pb::GroupSpec& active, bool is_forced,
                                            bool is_dry_run) {
  CO_RETURN_IF_ERROR(check_group_is_unlocked(active, appliance.runtime.get_wall_time(), "deleting its history"));
  pb::DeleteStandbyGroup request;
  request.set_group(active.name());
  request.set_epoch(get_pair_epoch(active) + 1);
  request.set_is_forced(is_forced);
  request.set_is_dry_run(is_dry_run);
  const auto reply = co_await appliance.paired.call(request, kPairCommandTimeout);
  if (reply) co_return reply->existed();
  co_return make_error(ErrorCode::kFailedPrecondition, "the standby direction of group={} cannot be deleted: {}",
                       request.group(), reply.error().message);
}

Task<Result<CommandPlan>> describe_standby_removal_plan(StoredGroup& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(check_both_directions_are_deployed(group.appliance.config));
  GroupDraft discarded_draft = group.store.create_draft();
  CO_RETURN_IF_ERROR(remove_pairing(discarded_draft));
  const auto spec = group.store.get_spec();
  CO_ASSIGN_OR_RETURN(
      const bool exists,
      co_await delete_standby_direction(group.appliance, *spec, request.has_flag(kForceArgument), /*is_dry_run=*/true));
  if (!exists && !spec->has_pairing())
    co_return make_error(ErrorCode::kFailedPrecondition, "group={} has no standby hosts", spec->name());
  co_return CommandPlan{{fmt::format(
      "The standby hosts of group {} stop following it, so it can no longer switch over. This deletes the points, "
      "bookmarks and images of the times at which production was at the recovery site.",
      spec->name())}};
}

// The pairing ends first, so that no switchover activates a direction that is being deleted.
Task<Result<Json>> remove_standby_hosts(StoredGroup& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(co_await describe_standby_removal_plan(group, request));
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, remove_pairing));
  const auto spec = group.store.get_spec();
  CO_RETURN_IF_ERROR(co_await delete_standby_direction(group.appliance, *spec, request.has_flag(kForceArgument)));
  co_return Json{{"group", group.get_name()}};
}

}  // namespace tidemark::coordinator
