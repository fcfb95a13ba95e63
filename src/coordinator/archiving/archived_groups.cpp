#include "coordinator/archiving/archived_groups.h"

#include "archive/archive_location.h"
#include "archive/commit_log.h"
#include "archive/directories.h"
#include "archive/object_format.h"
#include "io/network/cluster_version.h"

namespace tidemark::coordinator {
namespace {

// Whether `unreadable` may be a fork of `definition`, or its other direction.
bool may_continue_group(const ArchivedGroups& groups, const UnreadableDirectory& unreadable,
                        const pb::ArchivedGroup& definition) {
  if (!unreadable.has_invalid_objects) return true;
  bool has_other_direction = false;
  for (const pb::ArchivedGroup& other : groups.definitions) {
    const bool is_paired = definition.pairing_id() != 0 && other.pairing_id() == definition.pairing_id();
    if (unreadable.directory.starts_with(archive::get_directory_prefix(other.id())))
      return is_paired || other.id() == definition.id();
    has_other_direction = has_other_direction || (is_paired && other.id() != definition.id());
  }
  return definition.pairing_id() != 0 && !has_other_direction;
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
  CO_ASSIGN_OR_RETURN(const auto directories, co_await list_group_directories(archive, group_id));
  std::vector<Task<Result<archive::Commit>>> tasks;
  tasks.reserve(directories.size());
  for (const std::string& directory : directories)
    tasks.push_back(read_usable_commit(archive, archive::get_definition_directory(directory)));
  const auto commits = co_await wait_for_all(std::move(tasks));
  ArchivedGroups groups;
  for (size_t index = 0; index < commits.size(); ++index) {
    const Result<archive::Commit>& commit = commits[index];
    auto definition = commit ? parse_group_definition(commit->content) : std::unexpected(commit.error());
    if (definition) {
      if (commit->sequence_number == 0 || (group_id && definition->id() != *group_id)) continue;
      groups.definition_numbers[archive::get_directory_id(*definition)] = commit->sequence_number;
      groups.definition_times[archive::get_directory_id(*definition)] = commit->creation_time;
      groups.definitions.push_back(std::move(*definition));
      continue;
    }
    const Error& error = definition.error();
    // Nothing authenticates the version in an object's header, unlike that in a definition.
    const bool has_other_version = error.code == ErrorCode::kIncompatibleVersion;
    if (is_retryable(error) || (commit && has_other_version)) co_return std::unexpected(error);
    const std::string& directory = directories[index];
    groups.warnings.push_back(fmt::format("the group in directory={} is unreadable: {}", directory, error.message));
    groups.unreadable_directories.push_back(
        {directory, has_other_version || error.code == ErrorCode::kCorruption, groups.warnings.back()});
  }
  co_return groups;
}

Status check_selection_is_readable(const ArchivedGroups& groups, const std::string& selector) {
  for (const pb::ArchivedGroup& definition : groups.definitions) {
    if (!selector.empty() && definition.name() != selector) continue;
    for (const UnreadableDirectory& unreadable : groups.unreadable_directories) {
      if (!may_continue_group(groups, unreadable, definition)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "{}; it may have later points of group={}, so repair it, or accept the readable ones with "
                        "--group {:016x}",
                        unreadable.warning, definition.name(), archive::get_directory_id(definition));
    }
  }
  return {};
}

}  // namespace tidemark::coordinator
