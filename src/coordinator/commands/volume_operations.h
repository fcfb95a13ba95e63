// Changes of a group's volumes. Each applies to the points after some GSN, so older points keep the volumes and sizes
// that they had.
#pragma once

#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

Task<Result<Json>> add_volumes(JournaledGroup& group, AdminRequest request);
Task<Result<Json>> grow_volume(ReplicatedGroup& group, AdminRequest request);
// These two refuse a failed-over volume.
Status check_volume_removal(const SourceObservation& source, GroupDraft& draft, const std::string& name);
Task<Result<Json>> remove_volume(ReplicatedGroup& group, AdminRequest request);
// A locked group can lose only a volume that is not being replicated, since that can block every later point and the
// failback. Its last point is then held until the deadline.
Status check_lock_allows_removal(const ReplicatedGroup& group, const std::string& name);

// Returns the group's only protected volume if its host has released it, as after a restore of this site, or else 0.
VolumeId find_released_last_volume(const SourceObservation& source, const pb::GroupSpec& spec);

// Whether the recovery site exports the volume. Its removal then repeats the failover: the first point of the new
// generation has every acknowledged write, and is held in the transaction that serves the other volumes again.
bool is_volume_failed_over(const pb::GroupSpec& spec, const std::string& name);
// Validates such a removal. It changes nothing.
Task<Status> plan_failed_over_removal(ReplicatedGroup& group, std::string name);
Task<Status> begin_failed_over_removal(ReplicatedGroup& group, AdminRequest request);
// Returns the command's result. After an error, `draft` is unchanged.
Result<Json> finish_failed_over_removal(ReplicatedGroup& group, GroupDraft& draft, const std::string& name);

// Makes later points require each joining stream whose initial copy has finished.
Task<Status> admit_joining_streams(ReplicatedGroup& group);

// Adds to `draft` the removal of the streams, volumes, sizes and exclusions that no offered point needs any more.
void drop_trimmed_definitions(RestorableGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
