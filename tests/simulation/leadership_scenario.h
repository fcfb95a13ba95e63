// A schedule in which a coordinator and the other appliances of its site reach etcd but not each other.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_split_site(Settings& settings, SeededRandom& random);
// The leadership must settle on an appliance that can serve the group, and move on when that appliance is killed.
Task<> split_site(Simulation& simulation);

}  // namespace tidemark::simulation
