// A checksum of a volume's content within a set of blocks.
#pragma once

#include "splitter/write_path/volume_file.h"

namespace tidemark::splitter {

// Holes and blocks of zeros give the same result. kLimitExceeded if more than `maximum_read_bytes` are allocated. No
// write may be in progress.
Task<Result<uint64_t>> compute_content_digest(VolumeFile& file, ExtentSet blocks, uint64_t maximum_read_bytes,
                                              ReadCaching caching);

// Returns up to 512 evenly spaced blocks of `blocks`. Stored digests depend on the selection.
ExtentSet sample_blocks(const ExtentSet& blocks);

}  // namespace tidemark::splitter
