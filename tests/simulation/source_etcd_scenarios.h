// Scenarios and a fault in which the source site's etcd is restored from a backup.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Takes a backup now, and restores it up to 20 s later.
Task<> restore_source_etcd(Simulation& simulation);

void configure_restored_mode(Settings& settings, SeededRandom& random);
// The backup precedes a change to MODE_SYNC, and is loaded while a report exchange is in flight.
Task<> restore_etcd_during_exchange(Simulation& simulation);
// The repair of the mode gets the etcd revision of the assignment that the host already has.
Task<> reuse_assignment_version(Simulation& simulation);

void configure_lost_source_term(Settings& settings, SeededRandom& random);
// Only the hosts know a term that the restored etcd lacks, and their attachments stay valid.
Task<> lose_source_term(Simulation& simulation);

}  // namespace tidemark::simulation
