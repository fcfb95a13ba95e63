// Whether the recovery disks can store what a rollback must commit before it ends.
#pragma once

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

}  // namespace tidemark::coordinator
