#include "recovery/history/archived_images.h"

#include "archive/archive_location.h"

namespace tidemark {
namespace {

std::unexpected<Error> classify_archive_error(const Error& error) {
  using enum ErrorCode;
  const bool is_lost =
      error.code == kCorruption || error.code == kLostData || error.code == kNotFound || error.code == kTrimmed;
  return make_error(is_lost ? kLostData : kUnavailable, "reading from the archive failed: {}", error.message);
}

}  // namespace

Task<Result<ArchivedImages::SourcePointer>> ArchivedImages::load_source(pb::ArchiveLocation location,
                                                                        MonotonicTime oldest_time) {
  CacheEntry& entry = cache_[{location.url(), location.group_id()}];
  const auto lock = co_await entry.mutex.acquire();
  if (entry.source && entry.source->read_time >= oldest_time) co_return entry.source;
  const MonotonicTime read_time = stream_.get_time();
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await open_location(*stream_.appliance.archives, location));
  const StreamId stream_id =
      archive::convert_stream_id(stream_.identity.stream_id, stream_.identity.group_id, location);
  CO_ASSIGN_OR_RETURN(View view,
                      co_await read_stream_view(opened, archive::get_stream_directory(location.group_id(), stream_id)));
  co_return entry.source = std::make_shared<const Source>(opened, std::move(view), read_time);
}

Task<Result<ArchivedImages::SourcePointer>> ArchivedImages::find_source(Gsn at, MonotonicTime oldest_time) {
  std::vector<pb::ArchiveLocation> locations = archive::list_locations(*stream_.get_group_spec());
  std::erase_if(locations, [at](const auto& location) { return from_proto(location.last_gsn()) < at; });
  // The group's own archive can have an image of zeros at an imported GSN.
  if (!locations.empty() && locations.back().group_id() != stream_.identity.group_id) locations = {locations.back()};
  for (const pb::ArchiveLocation& location : locations) {
    const SourcePointer& source = cache_[{location.url(), location.group_id()}].source;
    if (source && source->read_time >= oldest_time && source->view->graph.is_readable(at)) co_return source;
  }
  const MonotonicTime start_time = stream_.get_time();
  Error error{ErrorCode::kTrimmed, fmt::format("it lacks point={}", at)};
  for (const pb::ArchiveLocation& location : locations) {
    const Result<SourcePointer> source = co_await load_source(location, start_time);
    if (source && (*source)->view->graph.is_readable(at)) co_return source;
    if (!source) error = source.error();
  }
  co_return classify_archive_error(error);
}

Task<Result<ArchivedImages::View>> ArchivedImages::find_view(Gsn at, Duration maximum_age) {
  CO_ASSIGN_OR_RETURN(const SourcePointer source, co_await find_source(at, stream_.get_time() - maximum_age));
  co_return source->view;
}

Task<Result<ArchivedImages::View>> ArchivedImages::read_own_view() {
  if (stream_.get_archive_url().empty()) co_return make_error(ErrorCode::kLostData, "the stream has no archive");
  const pb::ArchiveLocation location = archive::list_locations(*stream_.get_group_spec()).front();
  const Result<SourcePointer> source = co_await load_source(location, stream_.get_time());
  if (!source) co_return classify_archive_error(source.error());
  co_return (*source)->view;
}

// A cached view can name objects that a merge has replaced.
template <typename T>
Task<Result<T>> ArchivedImages::read_image(Gsn at, std::function<Task<Result<T>>(const archive::ImageReader&)> read) {
  MonotonicTime oldest_time = MonotonicTime::min();
  while (true) {
    CO_ASSIGN_OR_RETURN(const SourcePointer source, co_await find_source(at, oldest_time));
    CO_ASSIGN_OR_RETURN(const auto image, archive::ImageReader::open_image(source->archive, source->view, at));
    Result<T> result = co_await read(image);
    if (result) co_return result;
    if (is_retryable(result.error()) || std::exchange(oldest_time, stream_.get_time()) != MonotonicTime::min())
      co_return classify_archive_error(result.error());
  }
}

Task<Result<Buffer>> ArchivedImages::read_extents(Gsn at, VolumeId volume_id, std::vector<Extent> extents) {
  return read_image<Buffer>(at, [volume_id, extents = std::move(extents)](const archive::ImageReader& image) {
    return image.read_extents(volume_id, extents);
  });
}

Task<Result<journal::ExtentListing>> ArchivedImages::list_changed_extents(Gsn at, Gsn since, VolumeId volume_id,
                                                                          Extent range) {
  return read_image<journal::ExtentListing>(at, [=](const archive::ImageReader& image) {
    return since.is_zero() ? image.list_data_extents(volume_id, range)
                           : image.list_changed_extents(since, volume_id, range);
  });
}

Task<Result<archive::RecordListing>> ArchivedImages::list_records(Gsn at, VolumeId volume_id, ExtentSet extents) {
  return read_image<archive::RecordListing>(
      at, [volume_id, extents = std::move(extents)](const archive::ImageReader& image) {
        return image.list_records(volume_id, extents);
      });
}

Task<Status> ArchivedImages::export_extents(Gsn at, VolumeId volume_id, ExtentSet extents,
                                            archive::ContentConsumer consume_contents) {
  return read_image<void>(at, [=](const archive::ImageReader& image) {
    return archive::export_extents(image.get_archive(), image.get_layers(), volume_id, extents, consume_contents);
  });
}

}  // namespace tidemark
