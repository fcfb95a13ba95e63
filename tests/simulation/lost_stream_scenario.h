// A schedule in which the only copy of one stream is lost, while the other streams of its host survive.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_lost_new_stream(Settings& settings, SeededRandom& random);
// A held bookmark from before the lost stream was added must stay offered.
Task<> lose_new_stream(Simulation& simulation);

}  // namespace tidemark::simulation
