// The random schedule with an archive in a faulty bucket, whose points are checked without the sites.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

Task<> run_archive(Simulation& simulation);

// Gives the group an archive in a bucket without faults.
Task<> enable_archive(Simulation& simulation);

}  // namespace tidemark::simulation
