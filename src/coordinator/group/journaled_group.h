// A StoredGroup with the copies of its journal, and the points that they offer.
#pragma once

#include "coordinator/copy_monitor.h"
#include "coordinator/group/stored_group.h"
#include "coordinator/group_snapshot.h"

namespace tidemark::coordinator {

struct JournaledGroup : StoredGroup {
  JournaledGroup(ApplianceContext& appliance, Leadership leadership, ActivityTracker& activity)
      : StoredGroup(appliance, std::move(leadership)), copies(appliance, store, changed, activity) {}

  GroupSnapshot get_snapshot() {
    return {*store.get_spec(), *store.get_state(), *store.get_retention(), copies.get_points()};
  }
  GroupSnapshot get_snapshot(const GroupDraft& draft) {
    return {*draft.spec, *draft.state, *draft.retention, copies.get_points()};
  }

  // Notified after each report from a copy, from the source site or from the paired direction.
  Signal changed;
  CopyMonitor copies;
};

}  // namespace tidemark::coordinator
