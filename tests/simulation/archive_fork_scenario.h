// Restores of a whole deployment that has an archive.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_archiving_deployment(Settings& settings, SeededRandom& random);
// Backs up every machine, and runs those backups as drills with outages of the store, while production is stopped.
// Then production continues. Every archived bookmark must keep its image, and `latest` must be of the running history.
Task<> restore_archiving_deployment(Simulation& simulation);

}  // namespace tidemark::simulation
