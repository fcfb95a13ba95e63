// A revert to an image that only the archive has moves no data at first. The journal keeps its image, the *base*, and
// the blocks that differ are fetched later. Until then, a byte of an image comes from the journal only if it was
// written after the revert, or is equal in the base and the archived image. See docs/internals/archive.md.
#pragma once

#include <set>
#include <vector>

#include "protocol/batch.h"
#include "protocol/stream.pb.h"

namespace tidemark {

// A part of apply_batch, after the update of highest_gsn.
void update_archive_fetches(pb::StreamSummary& summary, const Batch& batch);

// Returns the fetch that contains `gsn`, then the one that contains its base, and so on. It is empty if the journal has
// the whole image at `gsn`.
std::vector<pb::ArchiveFetch> list_fetch_chain(const pb::StreamSummary& summary, Gsn gsn);
inline bool needs_archive(const pb::StreamSummary& summary, Gsn gsn) { return !list_fetch_chain(summary, gsn).empty(); }

// Returns the fetch of the revert record at `gsn`, or nullptr unless that has an archived target.
const pb::ArchiveFetch* find_archived_revert(const pb::StreamSummary& summary, Gsn gsn);

// What reading the images from `floor_gsn` on, and those at `pins`, needs in addition.
struct FetchDependencies {
  std::set<Gsn> journal_gsns;
  std::set<Gsn> archived_gsns;
};
FetchDependencies list_fetch_dependencies(const pb::StreamSummary& summary, Gsn floor_gsn, std::set<Gsn> pins);

}  // namespace tidemark
