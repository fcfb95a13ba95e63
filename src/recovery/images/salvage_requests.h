// A host's requests about a salvage image. It sends them to the parent's primary, which passes them to the child's.
#pragma once

#include "recovery/exports/volume_write.h"

namespace tidemark {

// The next three are for the parent's primary in `view`. It must have confirmed its view before the last two.
Task<ReplyResult<pb::WriteSalvage>> forward_salvage_write(const HostedCopy& copy, uint64_t view,
                                                          pb::WriteSalvage request, Buffer payload);
Task<ReplyResult<pb::ListChangedExtents>> list_salvaged_extents(const RecordedStream& stream,
                                                                pb::ListChangedExtents request);
// Returns `base_hashes` with the hashes of the salvaged blocks in their place. That of a partly salvaged block matches
// no content.
Task<Result<std::string>> hash_salvaged_blocks(const RecordedStream& stream, pb::HashExtents request,
                                               std::string base_hashes);

// For the child's primary. It reads etcd, so it refuses every request that was sent after the image was completed.
Task<Result<std::vector<VolumeWrite>>> decode_salvage_writes(const RecordedStream& stream, pb::WriteSalvage request,
                                                             Buffer payload);

}  // namespace tidemark
