// What operators do to a group while it is under load, with the checks of each procedure's result.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

NameSet list_workflow_names();

// Runs one instance of the workflow. It leaves the production workload running.
Task<> run_workflow(Simulation& simulation, const std::string& name);
// Whether the workflow may run concurrently with any other. The remaining ones run one at a time.
bool is_concurrent_workflow(const std::string& name);

// Sets the mode, and has the workload's acknowledgements count accordingly.
Task<> set_mode(Simulation& simulation, bool is_synchronous);

}  // namespace tidemark::simulation
