// Draws the targets and durations of faults.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// From below every timeout of the product to above most.
inline Task<> wait_for_fault_duration(Simulation& simulation) {
  return simulation.sleep_up_to(
      simulation.random.draw_choice<Duration>({30ms, 30ms, 300ms, 300ms, 300ms, 2s, 2s, 2s, 2s, 8s, 8s, 25s}));
}

inline Site draw_site(Simulation& simulation) {
  return simulation.random.draw_choice({Site::kSource, Site::kRecovery});
}

inline Node& draw_node(Simulation& simulation, const std::vector<Node*>& nodes) {
  return *simulation.random.draw_element(nodes);
}

inline Node& draw_any_node(Simulation& simulation) { return draw_node(simulation, simulation.deployment.list_nodes()); }

inline Node& draw_recovery_appliance(Simulation& simulation) {
  return draw_node(simulation, simulation.deployment.list_appliances(Site::kRecovery));
}

}  // namespace tidemark::simulation
