// Test images. An image is a record that the copies serve, and a pin.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

Task<Result<Json>> open_image(GroupContext& group, AdminRequest request);
Task<Result<Json>> list_images(GroupContext& group, AdminRequest request);
// Runs on any appliance and deletes only the record; release_closed_images then removes the pin.
Task<Result<Json>> close_image(ApplianceContext& appliance, AdminRequest request);

// Adds the removal of the pins of closed images to `draft`.
void release_closed_images(const GroupContext& group, GroupDraft& draft);

// Revokes the oldest image that takes space on an appliance whose disk is nearly full, if there is one.
Task<Status> revoke_image_if_space_is_low(GroupContext& group);

}  // namespace tidemark::coordinator
