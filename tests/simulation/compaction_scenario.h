// A load that exceeds what compaction can follow, on small and slow recovery disks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_compaction_debt(Settings& settings, SeededRandom& random);
// The disks have room for the live data, so none may fill, and the test image must stay open.
Task<> overload_compaction(Simulation& simulation);

void configure_compaction_pacing(Settings& settings, SeededRandom& random);
void configure_asynchronous_compaction_pacing(Settings& settings, SeededRandom& random);
// The same with less room, and a load that would fill it before the coordinator has dropped kept points.
Task<> overload_compaction_on_smallest_disks(Simulation& simulation);

void configure_thinning_burst(Settings& settings, SeededRandom& random);
// The same on fast disks, on which kept points grow several times faster.
Task<> outrun_thinning(Simulation& simulation);

// The disks fill during a long gap. They have room to end it only if its log is trimmed.
void configure_full_disks_in_gap(Settings& settings, SeededRandom& random);
Task<> fill_disks_during_gap(Simulation& simulation);

}  // namespace tidemark::simulation
