// Reads one stream's images from whichever of its group's archives has them.
#pragma once

#include "archive/image_export.h"
#include "archive/image_reader.h"
#include "recovery/copy/recorded_stream.h"

namespace tidemark {

// Must outlive its calls. An error is kLostData if no archive has the data intact, and otherwise kUnavailable.
class ArchivedImages {
 public:
  using View = std::shared_ptr<const archive::StreamView>;

  explicit ArchivedImages(const RecordedStream& stream) : stream_(stream) {}

  // Returns a view that has the image at `at`, and was read within `maximum_age`.
  Task<Result<View>> find_view(Gsn at, Duration maximum_age);
  // Returns the current view in the archive that the group writes to.
  Task<Result<View>> read_own_view();

  // As in archive::ImageReader. A zero `since` is an image of zeros; any other must be in the same view as `at`.
  Task<Result<Buffer>> read_extents(Gsn at, VolumeId volume_id, std::vector<Extent> extents);
  Task<Result<journal::ExtentListing>> list_changed_extents(Gsn at, Gsn since, VolumeId volume_id, Extent range);
  Task<Result<archive::RecordListing>> list_records(Gsn at, VolumeId volume_id, ExtentSet extents);
  // As archive::export_extents, except that it may produce an extent twice.
  Task<Status> export_extents(Gsn at, VolumeId volume_id, ExtentSet extents, archive::ContentConsumer consume_contents);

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
  Task<Result<SourcePointer>> find_source(Gsn at, MonotonicTime oldest_time);
  template <typename T>
  Task<Result<T>> read_image(Gsn at, std::function<Task<Result<T>>(const archive::ImageReader&)> read);

  const RecordedStream& stream_;
  std::map<std::pair<std::string, uint64_t>, CacheEntry> cache_;  // By URL and group identifier.
};

}  // namespace tidemark
