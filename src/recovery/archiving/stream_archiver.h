// Copies a primary's committed log to the group's archive. See docs/internals/archive.md.
#pragma once

#include "recovery/replication/replicator.h"

namespace tidemark {

using CommittedReader = std::function<Task<Result<Buffer>>(pb::QueryCopy)>;

// The parts of a Primary that its archiver uses. They must outlive the task.
struct ArchivedPrimary {
  LocalCopy& copy;
  CopyStore& store;
  Replicator& replicator;
  CommittedReader read_committed;
};

// Follows the group's archive setting, and never returns.
Task<> archive_stream(ArchivedPrimary primary);

}  // namespace tidemark
