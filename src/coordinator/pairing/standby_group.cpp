#include "coordinator/pairing/standby_group.h"

#include "control/catalog/lost_groups.h"
#include "control/catalog/site_poll.h"
#include "coordinator/archiving/group_archiver.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/group_operations.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/pairing/standby_definition.h"
#include "coordinator/placement/copy_placement.h"
#include "protocol/group_lock.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

Versioned<pb::GroupSpec> get_stored_spec(const ApplianceContext& appliance, const std::string& group) {
  return appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group);
}

AdminRequest make_request(ApplianceContext& appliance, std::string operation, const std::string& group) {
  return {.operation = std::move(operation),
          .arguments = {{"group", group}},
          .base_revision = INT64_MAX,
          .operation_id = appliance.runtime.generate_random()};
}

Task<ReplyResult<pb::CreateStandbyGroup>> create_standby_group(ApplianceContext& appliance,
                                                               pb::CreateStandbyGroup request, CallContext& /*call*/) {
  const pb::GroupSpec& active = request.active_spec();
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  const auto stored = get_stored_spec(appliance, request.group());
  pb::GroupSpec spec = *stored;
  if (!stored.exists()) {
    spec.set_name(request.group());
    spec.set_id(appliance.runtime.generate_random());
    spec.set_revision(1);
    spec.set_generation(get_first_generation(get_pair_epoch(active) + 1));
    spec.mutable_pairing()->set_id(active.pairing().id());
    spec.mutable_pairing()->set_is_standby(true);
    spec.set_first_pairing_id(active.first_pairing_id());
    spec = adopt_settings(std::move(spec), active, Gsn(), appliance.runtime.get_wall_time());
    CO_RETURN_IF_ERROR(co_await prepare_archive(appliance, spec.settings()));
  } else if (spec.pairing().id() != active.pairing().id()) {
    co_return make_error(ErrorCode::kAlreadyExists, "the other direction has an unrelated group={}", request.group());
  }
  CO_ASSIGN_OR_RETURN(const HostInventories inventories, co_await prepare_definition(appliance, active, spec));
  const StreamBuilder add_streams = [&](pb::GroupSpec& standby, uint32_t& last_volume_id) {
    return copy_definition(appliance, active, inventories, WallTime(), standby, last_volume_id);
  };
  if (stored.exists()) {
    // Its coordinator copies the change from the committed specification, so this only validates it.
    uint32_t last_volume_id = 0;
    CO_RETURN_IF_ERROR(add_streams(spec, last_volume_id));
  } else {
    CO_RETURN_IF_ERROR(co_await commit_new_group(appliance, make_request(appliance, "group.create", request.group()),
                                                 std::move(spec), add_streams));
  }
  co_return pb::CreateStandbyGroup::Reply();
}

Task<ReplyResult<pb::DeleteStandbyGroup>> delete_standby_group(ApplianceContext& appliance,
                                                               pb::DeleteStandbyGroup request, CallContext& /*call*/) {
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  const auto spec = get_stored_spec(appliance, request.group());
  pb::DeleteStandbyGroup::Reply reply;
  reply.set_existed(spec->has_pairing());
  if (!reply.existed()) co_return reply;
  if (!spec->pairing().is_standby() || get_pair_epoch(*spec) != request.epoch()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the other direction of group={} is not its standby; see `group status`", request.group());
  }
  CO_RETURN_IF_ERROR(check_group_is_unlocked(*spec, appliance.runtime.get_wall_time(), "deleting its history"));
  if (!request.is_forced() && spec->serving_site() != pb::SERVING_SITE_SOURCE) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the standby hosts of group={} may have writes that are not saved yet; wait until a switchover "
        "is ready, or pass --force",
        request.group());
  }
  if (!request.is_forced()) {
    CO_RETURN_IF_ERROR(check_group_can_be_deleted(appliance.mirror, *spec));
    if (const ClientList clients = co_await list_group_image_clients(appliance, request.group()); !clients.empty()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "its images have connected clients: {}; disconnect them first, or pass --force",
                           format_clients(clients));
    }
  }
  if (request.is_dry_run()) co_return reply;
  AdminRequest deletion = make_request(appliance, "group.delete", request.group());
  if (request.is_forced()) deletion.arguments[kForceArgument] = "true";
  CO_RETURN_IF_ERROR(co_await commit_deletion(appliance, deletion));
  co_return reply;
}

// If some disk has the group's catalog, only etcd is empty, and `site recover` restores the history too.
Task<Status> check_site_is_empty(ApplianceContext& appliance, const pb::GroupSpec& spec) {
  CO_RETURN_IF_ERROR(co_await check_no_group_is_lost(appliance, list_placed_appliances(spec)));
  for (const pb::ApplianceRecord& record : appliance.membership.list_appliances()) {
    CO_ASSIGN_OR_RETURN(const auto stored,
                        co_await get_poll_route(appliance, record).call(pb::GetStoredSite(), kSitePollTimeout));
    if (std::ranges::count(stored.group_ids(), spec.id()) == 0) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "appliance={} has the group's catalog; run `tidemark site recover`", record.name());
  }
  co_return Status();
}

// The streams keep their identifiers and begin new histories, so the hosts copy their volumes without a restart.
Task<ReplyResult<pb::RestorePairedGroup>> restore_paired_group(ApplianceContext& appliance,
                                                               pb::RestorePairedGroup request, CallContext& /*call*/) {
  pb::GroupSpec& spec = *request.mutable_spec();
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  if (get_stored_spec(appliance, spec.name()).exists() ||
      appliance.mirror.get_key_revision(kDeletedGroupPrefix + format_id(spec.id())) != 0)
    co_return pb::RestorePairedGroup::Reply();
  CO_RETURN_IF_ERROR(co_await check_site_is_empty(appliance, spec));
  co_await wait_for_disk_capacities(appliance);
  erase_elements(*spec.mutable_streams(), [](const pb::StreamSpec& stream) { return !is_active(stream); });
  const StreamBuilder place_streams = [&](pb::GroupSpec& restored, uint32_t& last_volume_id) -> Status {
    for (pb::StreamSpec& stream : *restored.mutable_streams()) stream.clear_appliances();
    ASSIGN_OR_RETURN(Placement placement, create_placement(appliance, restored));
    for (pb::StreamSpec& stream : *restored.mutable_streams()) {
      placement.add_copies(stream, restored.settings().journal_copies());
      for (const pb::VolumeSpec& volume : stream.volumes()) last_volume_id = std::max(last_volume_id, volume.id());
    }
    return {};
  };
  // The cut of a restore was lost with the journal.
  spec.clear_restore();
  spec.clear_is_quiesced();
  record_spec_change(spec, pb::GroupSpec(spec), appliance.runtime.generate_random());
  CO_RETURN_IF_ERROR(
      co_await commit_new_group(appliance, make_request(appliance, "group.create", spec.name()), spec, place_streams));
  TIDEMARK_PROBE("coordinator_group_restored_at_empty_site");
  appliance.events.record_event(spec.name(), "group_restored",
                                "this site was empty, so the hosts copy their volumes to it again");
  co_return pb::RestorePairedGroup::Reply();
}

}  // namespace

void add_standby_group_handlers(ApplianceContext& appliance) {
  RpcDispatcher& dispatcher = appliance.dispatcher;
  dispatcher.add_handler<pb::CreateStandbyGroup>(Access::kAppliances,
                                                 std::bind_front(create_standby_group, std::ref(appliance)));
  dispatcher.add_handler<pb::DeleteStandbyGroup>(Access::kAppliances,
                                                 std::bind_front(delete_standby_group, std::ref(appliance)));
  dispatcher.add_handler<pb::RestorePairedGroup>(Access::kAppliances,
                                                 std::bind_front(restore_paired_group, std::ref(appliance)));
}

}  // namespace tidemark::coordinator
