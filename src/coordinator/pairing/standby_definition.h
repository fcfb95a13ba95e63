// Keeps the volumes of a standby direction equal to those of the active one.
#pragma once

#include "coordinator/commands/volume_selection.h"
#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Two volumes of the same name, in either direction, are the same volume if this is equal.
inline StreamId get_origin_stream_id(const pb::StreamSpec& stream, const pb::VolumeSpec& volume) {
  return volume.origin_stream_id() != 0 ? volume.origin_stream_id() : stream.id();
}

// Copies pb::Pairing::paired_hosts to the streams, and the reverse for a renamed host. Returns whether `spec` changed.
bool assign_paired_hosts(pb::GroupSpec& spec);

HostSet list_hosts_without_standby(const pb::GroupSpec& active);

// Returns the volumes of `active` that `standby` lacks, or has with another host or a smaller size.
std::set<std::string> list_differing_volumes(const pb::GroupSpec& active, const pb::GroupSpec& standby);

// Returns the volumes that `standby` still has and `active` has removed.
std::set<std::string> list_removed_volumes(const pb::GroupSpec& active, const pb::GroupSpec& standby);

// Asks the hosts of `standby` for the volumes that it lacks.
Task<Result<HostInventories>> prepare_definition(ApplianceContext& appliance, pb::GroupSpec active,
                                                 pb::GroupSpec standby);

// Changes `standby` only for the points of its current pair epoch, which follow `newest_time`. `inventories` is the
// result of prepare_definition. The other arguments are as for add_streams.
Status copy_definition(const ApplianceContext& appliance, const pb::GroupSpec& active,
                       const HostInventories& inventories, WallTime newest_time, pb::GroupSpec& standby,
                       uint32_t& last_volume_id);

// Commits copy_definition if this direction is the standby, and the other one's specification has changed. After an
// activation, it applies the removals of volumes that this site has missed.
Task<Status> follow_active_definition(ReplicatedGroup& group, const PairedDirection& paired);

}  // namespace tidemark::coordinator
