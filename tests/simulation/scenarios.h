// The schedules that a simulation can run. Each is still randomized by the seed.
#pragma once

#include <span>
#include <string_view>

#include "simulation/simulation.h"

namespace tidemark::simulation {

struct Scenario {
  std::string_view name;
  // Adjusts the drawn settings.
  void (*configure)(Settings& settings, SeededRandom& random);
  // Runs between Simulation::start and Simulation::check_convergence, and undoes its faults before it returns.
  Task<> (*run)(Simulation& simulation);
};

// The first is "random", which draws its faults and workflows.
std::span<const Scenario> list_scenarios();
// The scenario of `seed` in a campaign of all scenarios.
const Scenario& select_scenario(uint64_t seed);

}  // namespace tidemark::simulation
