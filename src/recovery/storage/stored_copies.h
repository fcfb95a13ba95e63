// Finds the copies in an appliance's data directory when it starts.
#pragma once

#include <map>
#include <set>

#include "control/child_streams.h"
#include "io/files/file_system.h"
#include "protocol/catalog.pb.h"
#include "recovery/copy.pb.h"

namespace tidemark {

using ChildStates = std::map<StreamId, pb::StoredCopyState>;

struct StoredCopies {
  std::map<StreamId, uint64_t> group_ids;
  std::map<StreamId, ChildStream> children;
  ChildStates child_states;  // Of the children whose copy has been current.
  std::set<StreamId> unconverted_stream_ids;
};

// A copy's directory is named "GROUP_ID-STREAM_ID", or "GROUP_ID-PARENT_ID-image-IMAGE_ID" for a child stream. The
// overlays of an earlier version are detached first. Blocks.
Result<StoredCopies> list_stored_copies(FileSystem& file_system, const std::string& copies_directory);

// Returns the history and view of the copy in each of `directories`. Those of a corrupt copy are 0.
Result<pb::GetStoredGroup::Reply> read_stored_copies(FileSystem& file_system,
                                                     const std::map<StreamId, std::string>& directories);

// Removes the copy, or appends `suffix` to its name if `site recover` has superseded it: its view is below
// `first_view`.
Status remove_or_quarantine_copy(FileSystem& file_system, const std::string& directory, uint64_t first_view,
                                 const std::string& suffix);

}  // namespace tidemark
