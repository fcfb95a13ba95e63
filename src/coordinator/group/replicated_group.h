// A JournaledGroup with read access to the reports of its source site.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/group/source_observation.h"

namespace tidemark::coordinator {

struct ReplicatedGroup : JournaledGroup {
  ReplicatedGroup(ApplianceContext& appliance, Leadership leadership, ActivityTracker& activity,
                  const SourceObservation& source)
      : JournaledGroup(appliance, std::move(leadership), activity), source(source) {}

  const SourceObservation& source;
};

}  // namespace tidemark::coordinator
