// Names a stream's image in one of its group's archives. It does no I/O.
//
// A GSN alone does not name one. Another archive can have other data at that GSN: the image before a gap of its log, or
// that of another history with the same numbers.
#pragma once

#include "archive/archive_location.h"
#include "archive/stream_view.h"
#include "protocol/group.pb.h"

namespace tidemark::archive {

struct ArchivedImage {
  Gsn gsn;
  // The point whose cut has `gsn`. It has no URL if a release before 0.7.0, or a host of the other direction, has
  // chosen the image.
  pb::ArchivedPoint origin;
};

pb::ArchivedPoint make_archived_point(const pb::ArchiveLocation& location, Gsn gsn);

// Records that the revert records of the generation of `spec` lead to `target`.
void record_archived_failover(pb::GroupSpec& spec, const pb::ArchivedPoint& target);
// `fetch` must have an archived_gsn.
ArchivedImage get_fetched_image(const pb::GroupSpec& spec, const pb::ArchiveFetch& fetch);

// Whether `view` has the image at `gsn` of a cut that contains the point `point_gsn`. SpanGraph::is_readable is also
// true in a gap between two ranges.
bool has_image_of_point(const StreamView& view, Gsn gsn, Gsn point_gsn);
// Whether `view` has the image at `gsn` within a range.
bool has_covered_image(const StreamView& view, Gsn gsn);
// Whether `view`, of the archive that `spec` writes to, has the image to which `fetch` has reverted.
bool has_fetched_image(const StreamView& view, const pb::GroupSpec& spec, const pb::ArchiveFetch& fetch);

// Release 0.6.0 could store a revert to an imported image in a log from the zero GSN, which has zeros at that target.
// Returns the images that lack blocks for that reason, ascending.
std::vector<GsnInterval> list_incomplete_images(const StreamView& view);

}  // namespace tidemark::archive
