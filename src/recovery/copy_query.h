// Executes the reads of pb::QueryCopy on one copy's files.
#pragma once

#include "base/extent_set.h"
#include "recovery/copy.pb.h"
#include "recovery/storage/copy_files.h"

namespace tidemark {

// Validates the query's limits and returns its result. Blocks; thread-safe.
Result<Buffer> execute_query(CopyFiles& files, const pb::QueryCopy& query);

// The images that a query reads or compares. The GSNs that it lacks are zero.
struct QueriedImages {
  VolumeId volume_id = 0;
  Gsn at;
  Gsn archived_gsn;  // As in stream.proto.
  pb::ArchivedPoint archived_point;
  Gsn since;
};
QueriedImages get_queried_images(const pb::QueryCopy& query);
// Validates the limits of such a query, and returns the bytes that it reads or lists, which are not empty.
Result<ExtentSet> list_queried_extents(const pb::QueryCopy& query);

// Returns the result of a query that hashes or reads extents, whose bytes `read` supplies. Blocks.
using VolumeReader = std::function<Status(uint64_t offset, MutableByteSpan destination)>;
Result<Buffer> execute_read(const pb::QueryCopy& query, const VolumeReader& read);

// Lowers the GSN at which `query` reads to `committed_gsn`, so that it sees no uncommitted record.
void limit_query_gsn(pb::QueryCopy& query, Gsn committed_gsn);

// Returns the GSNs of the images that a request of stream.proto reads or compares.
std::vector<Gsn> list_queried_images(const pb::QueryCopy& query);

}  // namespace tidemark
