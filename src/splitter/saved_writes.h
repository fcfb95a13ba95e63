// Saves the production blocks that never reached the recovery site, before a failback overwrites them.
#pragma once

#include "splitter/volume_comparer.h"

namespace tidemark::splitter {

// Durably writes the blocks of the volume's marked regions that differ from the image at `replicated_gsn` to the sparse
// file `path_prefix`.raw, and their extents to `path_prefix`.json. Returns the first path, or an empty string if no
// block differs. It may be repeated. docs/splitter.md specifies both files.
Task<Result<std::string>> save_unreplicated_writes(HostContext& host, VolumeComparer& comparer, Gsn replicated_gsn,
                                                   std::string path_prefix);

}  // namespace tidemark::splitter
