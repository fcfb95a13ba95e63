// The workflows that change which data a group serves.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Rolls production back to a random offered point.
Task<> roll_back(Simulation& simulation);

// Fails over, with the source site running, cut off or destroyed, writes at the recovery site, and fails back.
Task<> fail_over_and_back(Simulation& simulation);
// The same, with a fault from shortly before the `failover` command until that has succeeded.
Task<> fail_over_during_fault(Simulation& simulation, std::function<UndoGuard()> inject_fault);
// Starts a rollback to `target`, fails over to the latest point once the hosts may overwrite, and fails back.
Task<> fail_over_during_rollback(Simulation& simulation, OpenImage target, std::function<void()> on_failover);

// Requests a rollback to `point` once, and ignores the result. It also overwrites while a host's writes do not arrive.
Task<> attempt_rollback(Simulation& simulation, Gsn point);
// Repeats `rollback` until it succeeds, and accepts the volumes that a restored source etcd has left partly
// overwritten.
Task<> complete_rollback(Simulation& simulation, Gsn point);
// Repeats `failback` until the source site serves. Each mapping is HOST=NEW_HOST.
Task<> request_failback(Simulation& simulation, std::vector<std::string> host_mappings = {});

}  // namespace tidemark::simulation
