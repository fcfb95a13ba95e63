#include "coordinator/archiving/archived_groups.h"

#include "archive/archive_location.h"
#include "archive/commit_log.h"
#include "archive/directories.h"
#include "archive/object_format.h"
#include "io/network/cluster_version.h"

namespace tidemark::coordinator {
namespace {

struct StoredDefinition {
  uint64_t sequence_number = 0;  // 0 if the directory has no readable definition.
  pb::ArchivedGroup definition;
};

Task<Result<StoredDefinition>> find_definition(archive::Archive archive, std::string group_directory) {
  CO_ASSIGN_OR_RETURN(const archive::Commit commit,
                      co_await read_usable_commit(archive, archive::get_definition_directory(group_directory)));
  CO_ASSIGN_OR_RETURN(auto definition, parse_group_definition(commit.content));
  co_return StoredDefinition{commit.sequence_number, std::move(definition)};
}

}  // namespace

Result<pb::ArchivedGroup> parse_group_definition(const Buffer& content) {
  ASSIGN_OR_RETURN(auto definition, archive::parse_message<pb::ArchivedGroup>(content));
  if (definition.cluster_version() > get_release().maximum_cluster_version) {
    RETURN_IF_ERROR(check_version_support(get_release(), definition.cluster_version(),
                                          "the archive of group=" + definition.name()));
  }
  return definition;
}

Task<Result<ArchivedGroups>> list_archived_groups(archive::Archive archive, std::optional<uint64_t> group_id) {
  CO_ASSIGN_OR_RETURN(ObjectListing listing, co_await list_all_objects(*archive.store, archive::kGroupsDirectory));
  if (group_id) {
    std::erase_if(listing.subdirectories, [prefix = archive::get_directory_prefix(*group_id)](const auto& directory) {
      return !directory.starts_with(prefix);
    });
  }
  std::vector<Task<Result<StoredDefinition>>> tasks;
  tasks.reserve(listing.subdirectories.size());
  for (const std::string& directory : listing.subdirectories) tasks.push_back(find_definition(archive, directory));
  auto results = co_await wait_for_all(std::move(tasks));
  ArchivedGroups groups;
  for (size_t index = 0; index < results.size(); ++index) {
    auto& result = results[index];
    if (result) {
      if (result->sequence_number == 0 || (group_id && result->definition.id() != *group_id)) continue;
      groups.definition_numbers[archive::get_directory_id(result->definition)] = result->sequence_number;
      groups.definitions.push_back(std::move(result->definition));
    } else if (is_retryable(result.error()) || result.error().code == ErrorCode::kIncompatibleVersion) {
      // Omitting the group could select its predecessor of the other direction, whose points are older.
      co_return std::unexpected(result.error());
    } else {
      groups.warnings.push_back(fmt::format("the group in directory={} is unreadable: {}",
                                            listing.subdirectories[index], result.error().message));
    }
  }
  co_return groups;
}

}  // namespace tidemark::coordinator
