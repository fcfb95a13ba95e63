// Nodes change between the shipped release and its successor of tests/next_release.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Restarts one node with the other release. Or upgrades every node, and tries to finalize the upgrade.
Task<> change_releases(Simulation& simulation);

// Waits until every running node stores the same cluster version, which only a finalization may have raised.
Task<> wait_for_common_version(Simulation& simulation);

}  // namespace tidemark::simulation
