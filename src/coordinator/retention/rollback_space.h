// Whether the recovery disks can store what a rollback must commit before it ends.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

struct RollbackWrites {
  std::vector<StreamId> stream_ids;
  bool awaits_resync = false;  // Of the restored blocks, instead of one revert record per stream.
  enum class Backlog : uint8_t {
    kDraining,   // The rollback will wait for the hosts' unreplicated writes, and can still be cancelled then.
    kDrained,    // There are none.
    kUndrained,  // The buffered ones precede the revert record.
  } backlog = Backlog::kDraining;
};

// Returns kNoSpace if the disk of a stream's primary would not accept `writes`.
Status check_space_for_rollback(const ReplicatedGroup& group, const RollbackWrites& writes);

// For a synchronous rollback of some volumes whose hosts have drained. Returns kNoSpace unless the disk of each primary
// has room for the blocks that have changed since the target, and for a failover's undo of them.
Task<Status> check_space_for_restored_blocks(ReplicatedGroup& group);

// Returns the primaries that have no room for as many bytes as their streams have appended after `cut`.
std::set<std::string> list_primaries_without_undo_space(const ReplicatedGroup& group,
                                                        const std::vector<StreamId>& stream_ids, const pb::Cut& cut);

}  // namespace tidemark::coordinator
