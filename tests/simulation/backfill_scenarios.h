// Directed schedules in which a copy has joined at the head, and still lacks an interval.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// One stream on two of three appliances, whose journal may turn over within seconds.
void configure_backfill(Settings& settings, SeededRandom& random);
void configure_standby_restores(Settings& settings, SeededRandom& random);

// Trimming, pins, reverts and child streams pass a delayed backfill. The copy must then serve every image alone.
Task<> change_history_during_backfill(Simulation& simulation);
// An appliance is lost, with restores before and after its standby joins. The backfill ends without further writes, and
// the standby then serves every point.
Task<> change_history_beside_standby(Simulation& simulation);
// Both ends of a backfill crash repeatedly, often between two disk operations. The same result is required.
Task<> crash_during_backfill(Simulation& simulation);
// The last complete copy fails during a backfill. No image may be served until it returns.
Task<> stop_last_complete_copy(Simulation& simulation);
// It is lost for good instead. The standby's suffix and an earlier member's prefix must have every committed write.
Task<> lose_last_complete_copy(Simulation& simulation);
// Both members are lost. The standby's suffix and the archive must have every committed write.
Task<> backfill_from_archive(Simulation& simulation);

}  // namespace tidemark::simulation
