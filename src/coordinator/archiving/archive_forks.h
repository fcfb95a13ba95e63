// The directories that a group has in one archive after restores and drills. See docs/internals/archive.md. It does no
// I/O.
#pragma once

#include "control/archive_state.pb.h"
#include "coordinator/archiving/archived_groups.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

inline constexpr uint16_t kArchiveForkClusterVersion = 5;

// Whether the sequence numbers of a directory's newest definition at two times show that a site writes to it.
bool has_other_writer(uint64_t earlier_number, uint64_t later_number);

// Returns null unless the directory `directory_id` existed when `fork` was created.
const pb::ArchiveFork::Predecessor* find_predecessor(const pb::ArchiveFork& fork, uint64_t directory_id);

// Returns the directory that the name of the group `group_id` selects, or null if it has none. A fork replaces the
// directory that was current before it, unless another site has gone on writing to that.
const pb::ArchivedGroup* find_current_definition(const ArchivedGroups& groups, uint64_t group_id);
// Returns one definition per group identifier: the current one, or the one whose directory `selector` names.
std::vector<pb::ArchivedGroup> select_directories(const ArchivedGroups& groups, const std::string& selector);

// Whether the last writer of `definition` has its other direction in a fork outside `selected` and their parents. A
// drill that switches over continues production's idle direction in this way.
bool follows_unselected_fork(const ArchivedGroups& groups, const std::vector<pb::ArchivedGroup>& selected,
                             const pb::ArchivedGroup& definition);

// Whether the two are directories of one group, or of its two directions.
bool share_history(const pb::ArchivedGroup& left, const pb::ArchivedGroup& right);

// Whether the writer of `definition` may have had an appliance on the machine `machine_id`.
bool may_list_machine(const pb::ArchivedGroup& definition, std::string_view machine_id);

// Fails if a directory that the name `selector` does not select was written after those that it selects, or by an exact
// clone of their site. Either can be production's then. An empty `selector` stands for every name, and an identifier
// passes.
Status check_selection_is_unambiguous(const ArchivedGroups& groups, const std::string& selector);
// Returns the directory that the group's name selects instead of `own`, or that an exact clone has written beside it.
std::optional<uint64_t> find_conflicting_directory(const ArchivedGroups& groups, const pb::ArchiveLocation& own);

struct ForkParent {
  pb::ArchiveLocation location;
  pb::ArchivedGroup definition;  // It ends with `location`.
};
// Returns the directories in `groups` from which `definition` descends, newest first.
std::vector<ForkParent> list_fork_parents(const ArchivedGroups& groups, const pb::ArchivedGroup& definition);
// Whether another site was writing to the parent of `definition` at its fork.
bool has_forked_beside_writer(const pb::ArchivedGroup& definition);
// Returns a warning for each other directory of the group of `definition`.
std::vector<std::string> describe_other_directories(const ArchivedGroups& groups, const pb::ArchivedGroup& definition);

// Returns a successor of `own` and of `directories`, which are all those of its group.
pb::ArchiveFork build_fork(const pb::ArchiveLocation& own, const ArchivedGroups& directories, uint64_t random_bits);

struct ForkRequest {
  pb::ArchiveFork fork;
  Gsn last_defined_gsn;  // Of the parent.
  Gsn journal_gsn;       // The newest label of any stream.
  bool has_other_writer = false;
  std::vector<pb::LogContinuity> continuities;
};
// Makes the group write to a new directory, and only read its present one.
void fork_archive(pb::GroupSpec& spec, const ForkRequest& request);
// Makes the directory of `definition`, with its parents, the group's own.
void adopt_directory(pb::GroupSpec& spec, const pb::ArchivedGroup& definition);

}  // namespace tidemark::coordinator
