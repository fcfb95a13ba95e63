// Test images. An image is a record that the copies serve, and a pin.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

Task<Result<Json>> open_image(RestorableGroup& group, AdminRequest request);
Task<Result<Json>> list_images(JournaledGroup& group, AdminRequest request);
// Runs on any appliance and deletes only the record; release_closed_images then removes the pin.
Task<Result<Json>> close_image(ApplianceContext& appliance, AdminRequest request);
// Returns the current record from etcd, or an error if it is not that of a test image.
Task<Result<Versioned<pb::ImageRecord>>> read_closable_image(ApplianceContext& appliance, AdminRequest request);

// The steps that test images and salvage images share.
Versioned<pb::ImageRecord> get_image(const ApplianceContext& appliance, const std::string& image_id);
// Every attempt of `request` gets the same id.
std::string derive_image_id(const GroupStore& store, const AdminRequest& request);
// Adds the record, and `pin` under the image's name.
void put_image(GroupDraft& draft, const pb::ImageRecord& image, Pin pin);
void replace_image(GroupDraft& draft, const Versioned<pb::ImageRecord>& image, const pb::ImageRecord& record);
// As put_image, unless the group has no room for another test image. It applies the argument `expires`.
Status add_test_image(const JournaledGroup& group, GroupDraft& draft, const AdminRequest& request,
                      pb::ImageRecord image, Pin pin);
// Returns the result of `image open` once the image is served.
Task<Result<Json>> wait_for_image(JournaledGroup& group, std::string image_id, std::string warning);

// Adds the removal of the pins of closed images to `draft`.
void release_closed_images(const StoredGroup& group, GroupDraft& draft);

// Deletes the record of each test image whose lifetime has ended, also if it has clients.
Task<Status> close_expired_images(RestorableGroup& group);

// Revokes the oldest image that takes space on an appliance whose disk is nearly full, if there is one.
Task<Status> revoke_image_if_space_is_low(JournaledGroup& group, std::optional<MonotonicTime>& disk_exhaustion_time);

}  // namespace tidemark::coordinator
