// A long run that turns the journal over by age.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Writes for twice the retention. Then every second of the window must resolve, sampled seconds must restore exactly,
// older ones must be trimmed, and the journal and etcd must be small.
Task<> run_past_retention(Simulation& simulation);

}  // namespace tidemark::simulation
