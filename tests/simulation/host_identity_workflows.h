// A second machine that starts with a copy of a host's disks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Returns a machine with the volumes of `host`, which is not started. Without `is_exact`, it has another machine_id.
std::unique_ptr<Node> copy_host(Simulation& simulation, Node& host, const std::string& name, bool is_exact = true);

// It has the host's name, and must never replicate. Without faults, the host keeps its group or takes it back.
Task<> run_cloned_host(Simulation& simulation);
// It has another name, and must neither serve a protected volume nor release it.
Task<> run_renamed_host(Simulation& simulation);

}  // namespace tidemark::simulation
