// Salvage images: the production volumes as a failback found them. One is an image record, a pin, and the child streams
// to which the hosts have written their difference from the pin's cut. It stays until an operator deletes it.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Whether `image` is a salvage image that operators see: a complete one with `saved_bytes`, or one of journal_tails.h.
bool has_saved_data(const pb::ImageRecord& image);

// kLimitExceeded if the group has no room for another image with `saved_bytes`.
Status check_salvage_count(const GroupStore& store);
void delete_salvage_record(GroupDraft& draft, const Versioned<pb::ImageRecord>& image);

// Adds an incomplete salvage image for the failback in `draft`, and names it in the pb::Restore.
Status add_salvage_image(JournaledGroup& group, GroupDraft& draft);
// Makes the failback's salvage image read-only. kUnavailable if it has been revoked.
Status complete_salvage_image(const ApplianceContext& appliance, GroupDraft& draft, uint64_t saved_bytes);
// Deletes the salvage images that are incomplete or empty, unless the current failback or an acceptance uses them.
void delete_unneeded_salvage_images(JournaledGroup& group, GroupDraft& draft);

Task<Result<Json>> list_salvage_images(StoredGroup& group, AdminRequest request);
// Opens a test image whose content is the salvage image.
Task<Result<Json>> open_salvage_image(JournaledGroup& group, AdminRequest request);
Status check_salvage_deletion(const StoredGroup& group, const std::string& salvage_id);
Task<Result<Json>> delete_salvage_image(StoredGroup& group, AdminRequest request);

}  // namespace tidemark::coordinator
