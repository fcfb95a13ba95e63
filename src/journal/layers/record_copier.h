// Produces the records of a new layer from selected versions, or from an image.
#pragma once

#include <functional>

#include "journal/image_reader.h"
#include "journal/index/version_selector.h"
#include "journal/layers/layer_writer.h"

namespace tidemark::journal {

using RecordConsumer = std::function<Status(LayerRecord)>;

// In both, `versions` were selected for `range`, and data that is read is verified. A record is encoded anew if it is a
// delta, has been repaired or extends beyond `range`, or if it leaves its file and a large part of it is hidden.
// The writer must know the file of each version.
Status write_versions(const View& view, std::span<const Version> versions, Extent range, LayerWriter& writer);
// Every record has its stored bytes.
Status read_versions(const View& view, std::span<const Version> versions, Extent range, const RecordConsumer& consume);

// Receives a block that cannot be read, and the error. If it succeeds, the block is stored as lost.
using UnreadableBlockHandler = std::function<Status(Extent block, const Status& status)>;

// Adds the records with GSN `at` that turn the image at `since` into the image at `at`, within `range`. A zero `since`
// is the empty image.
Status copy_image_changes(const ImageReader& reader, Gsn since, Gsn at, Extent range, const RecordConsumer& consume,
                          const UnreadableBlockHandler& handle_unreadable_block);

}  // namespace tidemark::journal
