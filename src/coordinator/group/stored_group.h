// A group's records in etcd, and the appliance that coordinates it. See "Dependencies of a module" in
// docs/internals/control-plane.md.
#pragma once

#include "coordinator/group_store.h"
#include "protocol/group_lock.h"

namespace tidemark::coordinator {

// Outlives every task that refers to it.
struct StoredGroup {
  StoredGroup(ApplianceContext& appliance, Leadership leadership)
      : appliance(appliance), runtime(appliance.runtime), store(appliance, std::move(leadership)) {}

  const std::string& get_name() const { return store.get_group_name(); }
  Status check_unlocked(std::string_view action) const {
    return check_group_is_unlocked(*store.get_spec(), runtime.get_wall_time(), action);
  }
  void record_event(std::string kind, std::string message) const {
    appliance.events.record_event(get_name(), std::move(kind), std::move(message));
  }

  ApplianceContext& appliance;
  Runtime& runtime;
  GroupStore store;
};

}  // namespace tidemark::coordinator
