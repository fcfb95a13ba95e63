// A directed schedule for the revocation of test images on a full disk.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The report of a full disk arrives after the space has been freed, and must revoke no image. A disk that stays full
// must revoke it.
void configure_delayed_space_report(Settings& settings, SeededRandom& random);
Task<> delay_space_report(Simulation& simulation);

}  // namespace tidemark::simulation
