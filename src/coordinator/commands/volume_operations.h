// Changes of a group's volumes. Each applies to the points after some GSN, so older points keep the volumes and sizes
// that they had.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

Task<Result<Json>> add_volumes(GroupContext& group, AdminRequest request);
Task<Result<Json>> grow_volume(GroupContext& group, AdminRequest request);
Task<Result<Json>> remove_volume(GroupContext& group, AdminRequest request);

// Makes later points require each joining stream whose initial copy has finished.
Task<Status> admit_joining_streams(GroupContext& group);

// Adds to `draft` the removal of the streams, volumes, sizes and exclusions that no offered point needs any more.
void drop_trimmed_definitions(const GroupStore& store, GroupDraft& draft);

}  // namespace tidemark::coordinator
