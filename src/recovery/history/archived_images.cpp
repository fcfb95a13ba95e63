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
  CacheEntry& entry = cache_[{location.url(), archive::get_directory_id(location)}];
  const auto lock = co_await entry.mutex.acquire();
  if (entry.source && entry.source->read_time >= oldest_time) co_return entry.source;
  const MonotonicTime read_time = stream_.get_time();
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await open_location(*stream_.appliance.archives, location));
  const StreamId stream_id =
      archive::get_archived_stream_id(stream_.identity.stream_id, stream_.identity.group_id, location);
  CO_ASSIGN_OR_RETURN(
      View view,
      co_await read_stream_view(opened, archive::get_stream_directory(archive::get_directory_id(location), stream_id)));
  co_return entry.source = std::make_shared<const Source>(opened, std::move(view), read_time);
}

std::vector<pb::ArchiveLocation> ArchivedImages::list_candidate_locations(const Image& image) const {
  std::vector<pb::ArchiveLocation> locations = archive::list_locations(*stream_.get_group_spec());
  if (!image.origin.url().empty()) {
    std::erase_if(locations, [&](const auto& location) { return !archive::is_same_location(location, image.origin); });
    return locations;
  }
  std::erase_if(locations, [&](const auto& location) { return from_proto(location.last_gsn()) < image.gsn; });
  // An import precedes every point of the group itself.
  if (!locations.empty() && locations.back().group_id() != stream_.identity.group_id) return {locations.back()};
  return locations;
}

ArchivedImages::SourcePointer ArchivedImages::find_cached_source(const Image& image,
                                                                 const std::vector<pb::ArchiveLocation>& locations,
                                                                 MonotonicTime oldest_time) {
  // No range contains the GSN of a final cut, but only a newer archive can have that in a gap of its log.
  SourcePointer oldest_source;
  bool are_all_read = true;
  for (const pb::ArchiveLocation& location : locations) {
    const SourcePointer& source = cache_[{location.url(), archive::get_directory_id(location)}].source;
    if (!source || source->read_time < oldest_time) {
      are_all_read = false;
    } else if (archive::has_covered_image(*source->view, image.gsn)) {
      return source;
    } else if (archive::has_image_of_point(*source->view, image.gsn, from_proto(image.origin.gsn()))) {
      oldest_source = source;
    }
  }
  return are_all_read ? oldest_source : nullptr;
}

Task<Result<ArchivedImages::SourcePointer>> ArchivedImages::find_source(Image image, MonotonicTime oldest_time) {
  const std::vector<pb::ArchiveLocation> locations = list_candidate_locations(image);
  if (locations.empty() && !image.origin.url().empty())
    co_return make_error(ErrorCode::kUnavailable, "the group's specification lacks archive={}", image.origin.url());
  if (SourcePointer source = find_cached_source(image, locations, oldest_time)) co_return source;
  const MonotonicTime start_time = stream_.get_time();
  Error error{ErrorCode::kTrimmed, fmt::format("it lacks point={}", image.gsn)};
  for (const pb::ArchiveLocation& location : locations) {
    if (const Result<SourcePointer> loaded = co_await load_source(location, start_time); !loaded)
      error = loaded.error();
    if (SourcePointer source = find_cached_source(image, locations, start_time)) co_return source;
  }
  co_return classify_archive_error(error);
}

Task<Result<ArchivedImages::View>> ArchivedImages::find_view(Image image, Duration maximum_age) {
  CO_ASSIGN_OR_RETURN(const SourcePointer source, co_await find_source(image, stream_.get_time() - maximum_age));
  co_return source->view;
}

Task<Result<ArchivedImages::View>> ArchivedImages::read_own_view() {
  const std::optional<pb::ArchiveLocation> location = archive::find_own_location(*stream_.get_group_spec());
  if (!location) co_return make_error(ErrorCode::kLostData, "the stream has no archive");
  const Result<SourcePointer> source = co_await load_source(*location, stream_.get_time());
  if (!source) co_return classify_archive_error(source.error());
  own_origin_ = archive::make_archived_point(*location, {});
  co_return (*source)->view;
}

// A cached view can name objects that a merge has replaced.
template <typename T>
Task<Result<T>> ArchivedImages::read_image(Image image,
                                           std::function<Task<Result<T>>(const archive::ImageReader&)> read) {
  MonotonicTime oldest_time = MonotonicTime::min();
  while (true) {
    CO_ASSIGN_OR_RETURN(const SourcePointer source, co_await find_source(image, oldest_time));
    CO_ASSIGN_OR_RETURN(const auto reader, archive::ImageReader::open_image(source->archive, source->view, image.gsn));
    Result<T> result = co_await read(reader);
    if (result) co_return result;
    if (is_retryable(result.error()) || std::exchange(oldest_time, stream_.get_time()) != MonotonicTime::min())
      co_return classify_archive_error(result.error());
  }
}

Task<Result<Buffer>> ArchivedImages::read_extents(Image image, VolumeId volume_id, std::vector<Extent> extents) {
  return read_image<Buffer>(std::move(image),
                            [volume_id, extents = std::move(extents)](const archive::ImageReader& reader) {
                              return reader.read_extents(volume_id, extents);
                            });
}

Task<Result<journal::ExtentListing>> ArchivedImages::list_changed_extents(Image image, Gsn since, VolumeId volume_id,
                                                                          Extent range) {
  return read_image<journal::ExtentListing>(std::move(image), [=](const archive::ImageReader& reader) {
    return since.is_zero() ? reader.list_data_extents(volume_id, range)
                           : reader.list_changed_extents(since, volume_id, range);
  });
}

Task<Result<archive::RecordListing>> ArchivedImages::list_records(Image image, VolumeId volume_id, ExtentSet extents) {
  return read_image<archive::RecordListing>(
      std::move(image), [volume_id, extents = std::move(extents)](const archive::ImageReader& reader) {
        return reader.list_records(volume_id, extents);
      });
}

Task<Status> ArchivedImages::export_extents(Image image, VolumeId volume_id, ExtentSet extents,
                                            archive::ContentConsumer consume_contents) {
  return read_image<void>(std::move(image), [=](const archive::ImageReader& reader) {
    return archive::export_extents(reader.get_archive(), reader.get_layers(), volume_id, extents, consume_contents);
  });
}

}  // namespace tidemark
