// A recovery appliance fails within milliseconds of a write to a test image or a failed-over volume, and the client
// overwrites the same cells through another connection.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_interrupted_writes(Settings& settings, SeededRandom& random);
Task<> interrupt_export_writes(Simulation& simulation);

}  // namespace tidemark::simulation
