#include "coordinator/archiving/archived_groups.h"

#include "archive/commit_log.h"
#include "archive/directories.h"
#include "archive/object_format.h"
#include "io/network/cluster_version.h"

namespace tidemark::coordinator {
namespace {

Task<Result<std::optional<pb::ArchivedGroup>>> find_definition(archive::Archive archive, std::string group_directory) {
  CO_ASSIGN_OR_RETURN(const archive::Commit commit,
                      co_await read_usable_commit(archive, archive::get_definition_directory(group_directory)));
  if (commit.sequence_number == 0) co_return std::nullopt;
  co_return parse_group_definition(commit.content);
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

Task<Result<ArchivedGroups>> list_archived_groups(archive::Archive archive) {
  CO_ASSIGN_OR_RETURN(const ObjectListing listing,
                      co_await list_all_objects(*archive.store, archive::kGroupsDirectory));
  std::vector<Task<Result<std::optional<pb::ArchivedGroup>>>> tasks;
  tasks.reserve(listing.subdirectories.size());
  for (const std::string& directory : listing.subdirectories) tasks.push_back(find_definition(archive, directory));
  auto results = co_await wait_for_all(std::move(tasks));
  ArchivedGroups groups;
  for (size_t index = 0; index < results.size(); ++index) {
    auto& result = results[index];
    if (result) {
      if (*result) groups.definitions.push_back(std::move(**result));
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
