// A schedule in which one host sends a backlog while the others are more than half of the journal ahead.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_uneven_catch_up(Settings& settings, SeededRandom& random);
// The other hosts reach the send horizon. If the trailing host then becomes silent, they must replicate again.
Task<> interrupt_uneven_catch_up(Simulation& simulation);
// One host falls behind the trim point, and the link is then slightly slower than the load. Points must resume.
Task<> catch_up_below_trim_point(Simulation& simulation);

void configure_catch_up_fault(Settings& settings, SeededRandom& random);
// The send horizon must outlast a pause or a crash of the recovery coordinator's appliance.
Task<> lose_coordinator_during_catch_up(Simulation& simulation);

}  // namespace tidemark::simulation
