// Schedules in which the disks of all recovery appliances are replaced by older copies of themselves.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_stale_disks(Settings& settings, SeededRandom& random);

// A test image and a held bookmark at a lost point must be withdrawn, also if trimming has passed them.
Task<> lose_pinned_point(Simulation& simulation);
// A failover in progress must serve its target exactly, or fail. It can then be repeated at another point.
Task<> lose_failover_target(Simulation& simulation);
// Likewise for a rollback.
Task<> lose_rollback_target(Simulation& simulation);
// A rollback that loses every copy must not report success unless production equals its target.
Task<> lose_history_during_rollback(Simulation& simulation);
// A point of a failed-over group must not be offered again with other content.
Task<> lose_served_point(Simulation& simulation);
// A cleanly stopped host must not hold back the group after its streams have lost some watermarks.
Task<> lose_stopped_host_watermarks(Simulation& simulation);

void configure_expired_copy(Settings& settings, SeededRandom& random);
// When the source site and the only in-sync copies are lost, failover must serve the last image of the copies outside
// the set, although trimming has passed it.
Task<> salvage_expired_copy(Simulation& simulation);

void configure_stale_synchronous_tail(Settings& settings, SeededRandom& random);
// The same with one or two witnesses, which may be slow.
void configure_witnessed_synchronous_tail(Settings& settings, SeededRandom& random);
// Both sites crash, and one stream's disks may go back by less than the checkpoint interval. The failover image must be
// consistent, and hold every acknowledged write unless a disk is old and the result has a warning.
Task<> lose_synchronous_tail(Simulation& simulation);

}  // namespace tidemark::simulation
