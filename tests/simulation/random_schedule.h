// Concurrent random faults, workflows and checks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Starts instances of the settings' faults and workflows, and image checks, during `active_duration`. Returns when all
// of them have finished.
Task<> run_random_schedule(Simulation& simulation);
// Ends with a power loss of every node, which exposes whatever the schedule has left unsynced.
Task<> run_schedule_and_cut_power(Simulation& simulation);
// Only the faults and the checks of points.
Task<> run_faults_and_checks(Simulation& simulation);

// Starts faults of `names` until `deadline`, and returns when all have been undone.
Task<> inject_faults(Simulation& simulation, Duration deadline, NameSet names);

}  // namespace tidemark::simulation
