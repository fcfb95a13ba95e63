// Detects the images whose committed writes a restarted copy lacks, so that none serves older content.
#pragma once

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Returns the checkpoint's overlay versions by image.
std::map<std::string, uint64_t> get_image_versions(const pb::CopyProgress& checkpoint);

// Returns the stream's next checkpoint: `progress`, with the overlay version of the
// last committed write to each open image.
pb::CopyProgress build_checkpoint(const CopyContext& context, const CopyStore& store, const pb::CopyProgress& progress);

// Adds to `transaction`, which begins a view from the disk of `store`, the revocation of each image that has lost a
// write. If a commit marker proves the loss of writes that the checkpoint does not attribute, that is every writable
// image. Returns their new records.
std::vector<pb::ImageRecord> add_image_revocations(const CopyContext& context, const CopyStore& store,
                                                   uint64_t marked_overlay_version, Transaction& transaction);

}  // namespace tidemark
