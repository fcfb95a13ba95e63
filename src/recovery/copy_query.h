// Executes the reads of pb::QueryCopy on one copy's files.
#pragma once

#include "recovery/storage/copy_files.h"

namespace tidemark {

// Validates the query's limits and returns its result. Blocks; thread-safe.
Result<Buffer> execute_query(CopyFiles& files, const pb::QueryCopy& query);

// Lowers the GSN at which `query` reads to `committed_gsn`, so that it sees no uncommitted record.
void limit_query_gsn(pb::QueryCopy& query, Gsn committed_gsn);

// Returns the GSNs of the images that a request of stream.proto reads or compares.
std::vector<Gsn> list_queried_images(const pb::QueryCopy& query);

// Returns the id of the test image whose content `query` reads, or an empty string.
const std::string& get_queried_image_id(const pb::QueryCopy& query);

pb::VolumeRange make_volume_range(const pb::OverlayId& overlay_id, Extent extent);

}  // namespace tidemark
