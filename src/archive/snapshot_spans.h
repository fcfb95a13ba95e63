// Creates snapshot spans.
#pragma once

#include "archive/span_builder.h"
#include "archive/span_graph.h"

namespace tidemark::archive {

// The image that a snapshot stores. Each call may use a later image instead, so that the source needs no pin: the log
// up to the latest one then corrects the snapshot.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // As pb::ListChangedExtents.
  virtual Task<Result<journal::ExtentListing>> list_changed_extents(VolumeId volume_id, Gsn since, Extent range) = 0;
  // Returns the concatenated bytes of ascending extents, or kLostData if some of them are lost.
  virtual Task<Result<Buffer>> read_extents(VolumeId volume_id, std::vector<Extent> extents) = 0;
  virtual Gsn get_newest_read_gsn() const = 0;
};

// Stores what differs from the image at `since`. The result lacks only its identifier and its last_gsn.
Task<Result<Span>> write_snapshot(SpanUploader uploader, SnapshotSource& source, std::set<VolumeId> volume_ids,
                                  Gsn since);

}  // namespace tidemark::archive
