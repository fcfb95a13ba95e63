// The random schedule with an archive in a faulty bucket, whose points are checked without the sites.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

Task<> run_archive(Simulation& simulation);

// The recovery etcd is empty for a moment during a key rotation. Archiving must continue with the appliances' keys.
Task<> rotate_key_during_empty_etcd(Simulation& simulation);

// Rotations are refused or interrupted, and key objects are lost. The operator copies keys only when a command says so,
// and those must open the archive and a later new one.
Task<> rotate_and_lose_keys(Simulation& simulation);

// Commands name the journal's oldest point while etcd is slow, so trimming passes it between resolution and pinning.
Task<> trim_resolved_points(Simulation& simulation);

// The journal trims points before their upload, and the archive is unreadable later. No gap may be listed as permanent.
Task<> list_temporary_gaps(Simulation& simulation);

// Gives the group an archive in a bucket without faults.
Task<> enable_archive(Simulation& simulation);

}  // namespace tidemark::simulation
