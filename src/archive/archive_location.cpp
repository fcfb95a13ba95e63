#include "archive/archive_location.h"

#include "archive/directories.h"
#include "archive/directory_passes.h"
#include "archive/key_store.h"

namespace tidemark::archive {

pb::ArchiveLocation get_own_location(const pb::GroupSpec& spec) {
  pb::ArchiveLocation own;
  own.set_url(spec.settings().archive().url());
  own.set_group_id(spec.id());
  if (spec.archive_fork().url() == own.url()) own.set_directory_id(spec.archive_fork().directory_id());
  *own.mutable_last_gsn() = to_proto(kMaximumGsn);
  own.set_offers_points(true);
  return own;
}

std::vector<pb::ArchiveLocation> list_locations(const pb::GroupSpec& spec) {
  std::vector<pb::ArchiveLocation> locations;
  if (!spec.settings().archive().url().empty()) locations.push_back(get_own_location(spec));
  locations.insert(locations.end(), spec.former_archives().rbegin(), spec.former_archives().rend());
  return locations;
}

StreamId get_archived_stream_id(StreamId own_id, uint64_t group_id, const pb::ArchiveLocation& location) {
  const auto& paired_ids = location.paired_stream_ids();
  if (paired_ids.empty()) return own_id ^ group_id ^ location.group_id();
  return paired_ids.contains(own_id ^ group_id) ? paired_ids.at(own_id ^ group_id) : 0;
}

StreamId get_own_stream_id(StreamId archived_id, uint64_t group_id, const pb::ArchiveLocation& location) {
  if (location.paired_stream_ids().empty()) return archived_id ^ group_id ^ location.group_id();
  for (const auto& [key, paired_id] : location.paired_stream_ids()) {
    if (paired_id == archived_id) return key ^ group_id;
  }
  return 0;
}

Task<Result<std::vector<std::string>>> list_group_directories(Archive archive, std::optional<uint64_t> group_id) {
  CO_ASSIGN_OR_RETURN(ObjectListing listing, co_await list_all_objects(*archive.store, kGroupsDirectory));
  std::erase_if(listing.subdirectories, [&](const std::string& directory) {
    return group_id && !directory.starts_with(get_directory_prefix(*group_id));
  });
  co_return std::move(listing.subdirectories);
}

Task<Result<Archive>> open_location(ArchivePool& pool, pb::ArchiveLocation location) {
  CO_ASSIGN_OR_RETURN(Archive located, co_await pool.locate_archive(location.url()));
  if (location.has_as_of_time_us()) located.as_of_time = to_wall_time(location.as_of_time_us());
  co_return co_await load_keys(located, Access::kRead);
}

Task<Status> lock_location(ArchivePool& pool, pb::ArchiveLocation location, WallTime lock_end_time) {
  CO_ASSIGN_OR_RETURN(const Archive located, co_await pool.locate_archive(location.url()));
  CO_ASSIGN_OR_RETURN(const ObjectListing streams,
                      co_await list_all_objects(*located.store, get_streams_directory(get_directory_id(location))));
  std::vector directories{get_definition_directory(get_group_directory(get_directory_id(location)))};
  for (const std::string& stream : streams.subdirectories)
    directories.insert(directories.end(), {get_manifest_directory(stream), get_object_directory(stream)});
  const ObjectFilter is_needed = [](const std::string&) { return true; };
  for (const std::string& directory : directories)
    CO_RETURN_IF_ERROR(co_await lock_needed_objects(*located.store, directory, is_needed, lock_end_time));
  co_return Status();
}

}  // namespace tidemark::archive
