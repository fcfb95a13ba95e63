// Reads one stream's images from its group's archives.
#pragma once

#include "archive/archived_image.h"
#include "archive/image_export.h"
#include "archive/image_reader.h"
#include "recovery/copy/recorded_stream.h"

namespace tidemark {

// Must outlive its calls. An error is kLostData if no archive has the data intact, and otherwise kUnavailable.
class ArchivedImages {
 public:
  using Image = archive::ArchivedImage;
  using View = std::shared_ptr<const archive::StreamView>;

  explicit ArchivedImages(const RecordedStream& stream) : stream_(stream) {}

  // Returns a view that has `image`, and was read within `maximum_age`.
  Task<Result<View>> find_view(Image image, Duration maximum_age);
  // Returns the current view in the archive that the group writes to.
  Task<Result<View>> read_own_view();
  // Names the image at `gsn` in the last result of read_own_view.
  Image get_own_image(Gsn gsn) const { return {gsn, own_origin_}; }

  // As in archive::ImageReader. A zero `since` is an image of zeros; any other must be in the same view as `image`.
  Task<Result<Buffer>> read_extents(Image image, VolumeId volume_id, std::vector<Extent> extents);
  Task<Result<journal::ExtentListing>> list_changed_extents(Image image, Gsn since, VolumeId volume_id, Extent range);
  Task<Result<archive::RecordListing>> list_records(Image image, VolumeId volume_id, ExtentSet extents);
  // As archive::export_extents, except that it may produce an extent twice.
  Task<Status> export_extents(Image image, VolumeId volume_id, ExtentSet extents,
                              archive::ContentConsumer consume_contents);

 private:
  struct Source {
    archive::Archive archive;
    View view;
    MonotonicTime read_time;
  };
  using SourcePointer = std::shared_ptr<const Source>;
  struct CacheEntry {
    SourcePointer source;
    Semaphore mutex;
  };

  Task<Result<SourcePointer>> load_source(pb::ArchiveLocation location, MonotonicTime oldest_time);
  std::vector<pb::ArchiveLocation> list_candidate_locations(const Image& image) const;
  // Returns nullptr unless the sources of `locations` that were read since `oldest_time` show which one has `image`.
  SourcePointer find_cached_source(const Image& image, const std::vector<pb::ArchiveLocation>& locations,
                                   MonotonicTime oldest_time);
  Task<Result<SourcePointer>> find_source(Image image, MonotonicTime oldest_time);
  template <typename T>
  Task<Result<T>> read_image(Image image, std::function<Task<Result<T>>(const archive::ImageReader&)> read);

  const RecordedStream& stream_;
  pb::ArchivedPoint own_origin_;
  std::map<std::pair<std::string, uint64_t>, CacheEntry> cache_;  // By URL and directory identifier.
};

}  // namespace tidemark
