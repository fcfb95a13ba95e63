// Reads a whole image at the store's bulk rate.
#pragma once

#include "archive/stream_view.h"
#include "protocol/extent_batch.h"

namespace tidemark::archive {

// Runs in concurrent jobs, and must own what it uses.
using WriteConsumer = std::function<Status(VolumeId volume_id, uint64_t offset, ByteSpan data)>;

// Produces disjoint writes that turn volumes of zeros into the image of `layers`. They follow the order of the objects,
// not that of the offsets, so that a randomly written volume is read in large requests.
Task<Status> export_image(Archive archive, std::vector<ImageLayer> layers, std::set<VolumeId> volume_ids,
                          WriteConsumer consume_write);

// As export_image, for the image at `at` of `view`. If the writer of `stream_directory` replaces its objects meanwhile,
// the export repeats with the new ones, and so may produce a write twice.
Task<Status> export_replaceable_image(Archive archive, std::string stream_directory,
                                      std::shared_ptr<const StreamView> view, Gsn at, std::set<VolumeId> volume_ids,
                                      WriteConsumer consume_write);

// Calls of it overlap.
using ContentConsumer = std::function<Task<Status>(std::vector<ExtentContent>)>;

// Likewise produces the parts of `extents` that have data. The other parts are zeros.
Task<Status> export_extents(Archive archive, std::vector<ImageLayer> layers, VolumeId volume_id, ExtentSet extents,
                            ContentConsumer consume_contents);

}  // namespace tidemark::archive
