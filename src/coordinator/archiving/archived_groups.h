// The groups that an archive has.
#pragma once

#include "archive/archive.h"
#include "archive/archive.pb.h"

namespace tidemark::coordinator {

struct UnreadableDirectory {
  std::string directory;
  bool has_invalid_objects = false;  // Otherwise the store has failed, and the definition may be intact.
  std::string warning;
};

struct ArchivedGroups {
  std::vector<pb::ArchivedGroup> definitions;       // The newest one of each directory.
  std::map<uint64_t, uint64_t> definition_numbers;  // Their sequence numbers, by directory identifier.
  std::map<uint64_t, WallTime> definition_times;    // Likewise, when the store received them.
  std::vector<std::string> warnings;                // One for each group without a readable definition.
  std::vector<UnreadableDirectory> unreadable_directories;
};

// kIncompatibleVersion if the group's objects may have formats that this release does not know.
Result<pb::ArchivedGroup> parse_group_definition(const Buffer& content);

// With `group_id`, it reads only the directories of that group.
Task<Result<ArchivedGroups>> list_archived_groups(archive::Archive archive,
                                                  std::optional<uint64_t> group_id = std::nullopt);

// Fails if an unreadable directory may have later points of a group that `selector` selects by name, or of any group
// if `selector` is empty. An identifier selects its directory regardless.
Status check_selection_is_readable(const ArchivedGroups& groups, const std::string& selector);

}  // namespace tidemark::coordinator
