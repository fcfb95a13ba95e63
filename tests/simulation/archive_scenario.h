// The random schedule with an archive in a faulty bucket, whose points are checked without the sites.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

Task<> run_archive(Simulation& simulation);

// The recovery etcd is empty for a moment during a key rotation. Archiving must continue with the appliances' keys.
Task<> rotate_key_during_empty_etcd(Simulation& simulation);

// Gives the group an archive in a bucket without faults.
Task<> enable_archive(Simulation& simulation);

}  // namespace tidemark::simulation
