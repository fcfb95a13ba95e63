// The faults that a seed can inject.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

NameSet list_fault_names();

// Injects one instance of the fault, with random targets and duration, and returns when it has been undone. Instances
// may overlap.
Task<> inject_fault(Simulation& simulation, const std::string& name);

// Blocks the traffic between two node names, site names or "*" in both directions.
[[nodiscard]] UndoGuard partition_network(Simulation& simulation, const std::string& first, const std::string& second);
[[nodiscard]] std::vector<UndoGuard> crash_nodes(const std::vector<Node*>& nodes, CrashKind kind);
std::vector<Node*> list_site_nodes(Simulation& simulation, Site site);

}  // namespace tidemark::simulation
