// A ReplicatedGroup with read access to its archive, which suffices to resolve any point.
#pragma once

#include "coordinator/archiving/archive_progress.h"
#include "coordinator/archiving/archive_reads.h"
#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

struct RestorableGroup : ReplicatedGroup {
  RestorableGroup(ApplianceContext& appliance, Leadership leadership, ActivityTracker& activity,
                  const SourceObservation& source, const ArchiveProgress& archive)
      : ReplicatedGroup(appliance, std::move(leadership), activity, source), archive(archive) {}

  const ArchiveProgress& archive;
  ArchiveReads archive_reads;
};

}  // namespace tidemark::coordinator
