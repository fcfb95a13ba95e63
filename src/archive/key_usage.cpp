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

Task<Result<std::vector<std::string>>> list_commit_directories(ObjectStore& store, bool includes_streams) {
  CO_ASSIGN_OR_RETURN(const ObjectListing groups, co_await list_all_objects(store, kGroupsDirectory));
  std::vector<std::string> directories;
  for (const std::string& group : groups.subdirectories) {
    directories.push_back(get_definition_directory(group));
    if (!includes_streams) continue;
    CO_ASSIGN_OR_RETURN(const ObjectListing streams, co_await list_all_objects(store, get_streams_directory(group)));
    std::ranges::transform(streams.subdirectories, std::back_inserter(directories), get_manifest_directory);
  }
  co_return directories;
}

}  // namespace

Task<Result<KeyUsage>> read_log_key_usage(Archive archive, std::string directory) {
  CO_ASSIGN_OR_RETURN(ObjectListing listing, co_await list_all_objects(*archive.store, std::move(directory)));
  std::erase_if(listing.objects, [&](const ListedObject& object) { return object.creation_time > archive.as_of_time; });
  CO_ASSIGN_OR_RETURN(const CommitKeyIds key_ids, co_await bisect_commits(archive, std::move(listing.objects)));
  KeyUsage usage;
  for (const auto& [index, key_id] : key_ids) {
    if (!key_id) continue;
    if (archive.keyring->find_key(*key_id) != nullptr) {
      usage.key_ids.insert(*key_id);
    } else if (usage.key_ids.empty() && !usage.missing_key_id) {
      usage.missing_key_id = key_id;
    }
  }
  co_return usage;
}

Task<Result<KeyUsage>> read_archive_key_usage(Archive archive, bool includes_streams) {
  CO_ASSIGN_OR_RETURN(const auto directories, co_await list_commit_directories(*archive.store, includes_streams));
  KeyUsage total;
  for (const std::string& directory : directories) {
    CO_ASSIGN_OR_RETURN(KeyUsage usage, co_await read_log_key_usage(archive, directory));
    total.key_ids.merge(usage.key_ids);
    if (usage.missing_key_id) total.missing_key_id = usage.missing_key_id;
  }
  co_return total;
}

}  // namespace tidemark::archive
