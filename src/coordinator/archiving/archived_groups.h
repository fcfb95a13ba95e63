// The groups that an archive has.
#pragma once

#include "archive/archive.h"
#include "archive/archive.pb.h"

namespace tidemark::coordinator {

struct ArchivedGroups {
  std::vector<pb::ArchivedGroup> definitions;  // The newest one of each group.
  std::vector<std::string> warnings;           // One for each group without a readable definition.
};

// kIncompatibleVersion if the group's objects may have formats that this release does not know.
Result<pb::ArchivedGroup> parse_group_definition(const Buffer& content);

Task<Result<ArchivedGroups>> list_archived_groups(archive::Archive archive);

}  // namespace tidemark::coordinator
