#include "archive/key_usage.h"

#include <map>
#include <numeric>

#include "archive/commit_log.h"
#include "archive/directories.h"

namespace tidemark::archive {
namespace {

// By index in a listing of commits. A damaged commit has no key.
using CommitKeyIds = std::map<size_t, std::optional<uint64_t>>;

// The commits of one key are consecutive, so a range with the same key at both ends has no other.
Task<Result<CommitKeyIds>> bisect_commits(Archive archive, std::vector<ListedObject> commits) {
  CommitKeyIds key_ids;
  std::vector<std::pair<size_t, size_t>> ranges;
  if (!commits.empty()) ranges.emplace_back(0, commits.size() - 1);
  while (!ranges.empty()) {
    const auto [first, last] = ranges.back();
    ranges.pop_back();
    for (const size_t index : std::array{first, last}) {
      if (key_ids.contains(index)) continue;
      CO_ASSIGN_OR_RETURN(key_ids[index], co_await read_commit_key_id(archive, commits[index]));
    }
    if (last - first <= 1 || (key_ids[first] && key_ids[first] == key_ids[last])) continue;
    ranges.emplace_back(first, std::midpoint(first, last));
    ranges.emplace_back(std::midpoint(first, last), last);
  }
  co_return key_ids;
}

Task<Status> add_log_usage(Archive archive, std::string directory, bool lists_every_page, KeyUsage& usage) {
  Task<Result<ObjectListing>> request = lists_every_page
                                            ? list_all_objects(*archive.store, directory)
                                            : archive.store->list_objects(directory, {}, ObjectStore::kMaximumPageSize);
  CO_ASSIGN_OR_RETURN(ObjectListing listing, co_await std::move(request));
  std::erase_if(listing.objects, [&](const ListedObject& object) { return object.creation_time > archive.as_of_time; });
  CO_ASSIGN_OR_RETURN(const CommitKeyIds key_ids, co_await bisect_commits(archive, std::move(listing.objects)));
  bool is_newest = true;
  for (const auto& [index, key_id] : key_ids) {
    if (!key_id) continue;
    if (archive.keyring->find_key(*key_id) != nullptr) {
      usage.key_ids.insert(*key_id);
    } else if (is_newest) {
      usage.missing_key_id = key_id;
    }
    is_newest = false;
  }
  co_return Status();
}

Task<Status> add_stream_usage(Archive archive, std::string group_directory, bool lists_every_page, KeyUsage& usage) {
  CO_ASSIGN_OR_RETURN(const ObjectListing streams,
                      co_await list_all_objects(*archive.store, get_streams_directory(group_directory)));
  for (const std::string& stream : streams.subdirectories)
    CO_RETURN_IF_ERROR(co_await add_log_usage(archive, get_manifest_directory(stream), lists_every_page, usage));
  co_return Status();
}

}  // namespace

Task<Result<KeyUsage>> read_archive_key_usage(Archive archive, bool includes_streams) {
  CO_ASSIGN_OR_RETURN(const ObjectListing groups, co_await list_all_objects(*archive.store, kGroupsDirectory));
  KeyUsage usage;
  for (const std::string& group : groups.subdirectories) {
    CO_RETURN_IF_ERROR(
        co_await add_log_usage(archive, get_definition_directory(group), /*lists_every_page=*/true, usage));
    if (includes_streams)
      CO_RETURN_IF_ERROR(co_await add_stream_usage(archive, group, /*lists_every_page=*/true, usage));
  }
  co_return usage;
}

Task<Result<KeyUsage>> read_recent_key_usage(Archive archive, std::string group_directory) {
  KeyUsage usage;
  CO_RETURN_IF_ERROR(
      co_await add_log_usage(archive, get_definition_directory(group_directory), /*lists_every_page=*/false, usage));
  CO_RETURN_IF_ERROR(co_await add_stream_usage(archive, group_directory, /*lists_every_page=*/false, usage));
  co_return usage;
}

}  // namespace tidemark::archive
