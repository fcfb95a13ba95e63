// Reads one archived image of a stream.
#pragma once

#include "archive/index.h"
#include "archive/stream_view.h"

namespace tidemark::archive {

struct RecordListing {
  std::vector<std::pair<uint64_t, Gsn>> gsns_by_offset;  // Where the bytes of each record begin, ascending.
  uint64_t next_offset = 0;                              // The listing is complete below this offset.
};

// Must outlive its calls, which may overlap. Volumes are sparse and unbounded, as in a StreamJournal. No call returns
// bytes that are not authentic.
class ImageReader {
 public:
  // kTrimmed if the archive lacks the image at `at`.
  static Result<ImageReader> open_image(Archive archive, std::shared_ptr<const StreamView> view, Gsn at);

  // Returns the concatenated bytes of `extents`, which are ascending and disjoint.
  Task<Result<Buffer>> read_extents(VolumeId volume_id, std::vector<Extent> extents) const;
  // These two list a bounded prefix of `range`, which is not empty, and may include extents that do not qualify.
  Task<Result<journal::ExtentListing>> list_data_extents(VolumeId volume_id, Extent range) const;
  Task<Result<journal::ExtentListing>> list_changed_extents(Gsn since, VolumeId volume_id, Extent range) const;
  // Finds the records of a bounded prefix of `extents`, which is not empty.
  Task<Result<RecordListing>> list_records(VolumeId volume_id, ExtentSet extents) const;
  // Includes every volume that has data.
  std::set<VolumeId> list_volume_ids() const;
  const Archive& get_archive() const { return archive_; }
  const std::vector<ImageLayer>& get_layers() const { return layers_; }

 private:
  ImageReader(Archive archive, std::shared_ptr<const StreamView> view, Gsn at, std::vector<ImageLayer> layers)
      : archive_(std::move(archive)), view_(std::move(view)), at_(at), layers_(std::move(layers)) {}

  Archive archive_;
  std::shared_ptr<const StreamView> view_;
  Gsn at_;
  std::vector<ImageLayer> layers_;
};

}  // namespace tidemark::archive
