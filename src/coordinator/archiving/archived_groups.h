// The groups that an archive has.
#pragma once

#include "archive/archive.h"
#include "archive/archive.pb.h"

namespace tidemark::coordinator {

struct ArchivedGroups {
  std::vector<pb::ArchivedGroup> definitions;       // The newest one of each directory.
  std::map<uint64_t, uint64_t> definition_numbers;  // Their sequence numbers, by directory identifier.
  std::vector<std::string> warnings;                // One for each group without a readable definition.
};

// kIncompatibleVersion if the group's objects may have formats that this release does not know.
Result<pb::ArchivedGroup> parse_group_definition(const Buffer& content);

// With `group_id`, it reads only the directories of that group.
Task<Result<ArchivedGroups>> list_archived_groups(archive::Archive archive,
                                                  std::optional<uint64_t> group_id = std::nullopt);

}  // namespace tidemark::coordinator
