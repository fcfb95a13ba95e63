// Schedules that change a group's leader.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_split_site(Settings& settings, SeededRandom& random);
// A coordinator and the other appliances of its site reach etcd but not each other. The leadership must settle on an
// appliance that can serve the group, and move on when that appliance is killed.
Task<> split_site(Simulation& simulation);

// Runs the random schedule while the balancer separates two busy groups on one appliance of a site.
Task<> run_unbalanced_schedule(Simulation& simulation);

}  // namespace tidemark::simulation
