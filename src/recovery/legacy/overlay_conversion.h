// Converts the overlays in which version 0.5.0 and earlier stored the writes to an image into the journal of a child
// stream. Every function blocks, and can be repeated after a crash.
//
// Each copy converts alone. The records get an epoch that is a hash of their content, so equal overlays give equal logs
// and other logs share no batch. An empty epoch follows, whose number orders the copies by the version of their
// overlays.
//
// A copy with corrupt blocks hashes its overlays' version and block checksums instead, and stores one record per block.
// A corrupt block becomes a damaged record with the block's checksum. So copies with different corrupt blocks give
// equal logs too, and the journals repair each other. For other damaged copies, see overlay_merge.h.
#pragma once

#include "journal/journal_cache.h"
#include "protocol/gsn.h"
#include "recovery/legacy/overlay.pb.h"

namespace tidemark::journal {

// Returns the position that a converted log reaches exactly if it has the writes up to `overlay_version`. Its epoch is
// below 2^63.
StreamPosition get_converted_position(uint64_t overlay_version);

// Whether `epoch` is the empty one that ends a conversion.
bool is_version_epoch(uint64_t epoch);
inline bool has_corrupt_blocks(uint64_t version_epoch) { return version_epoch % 2 == 0; }

bool has_overlays(FileSystem& file_system, const std::string& copy_directory);

// Moves the overlays of each image to the directory `child_prefix` + image id, which takes almost no space. An overlay
// that is not in `listed_overlays` has `stored_version`.
Status move_overlays(FileSystem& file_system, const std::string& copy_directory, const std::string& child_prefix,
                     const std::vector<pb::LegacyOverlay>& listed_overlays, uint64_t stored_version);

// Creates a journal in `journal_directory` with the moved overlays of `child`. The blocks of a corrupt table
// sector become lost records. kCorruption if a whole overlay is missing, incomplete or old; kUnavailable if it could
// exceed `spare_bytes`.
Status convert_overlays(const Directory& child, const std::string& journal_directory, StreamId stream_id,
                        uint64_t spare_bytes);

Status remove_overlays(FileSystem& file_system, const std::string& copy_directory);

}  // namespace tidemark::journal
