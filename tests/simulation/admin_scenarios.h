// Schedules that check admin operations without faults.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// A late attempt of `bookmark create` or `image open` must not recreate what was deleted meanwhile.
Task<> repeat_deleted_creations(Simulation& simulation);

void configure_count_limits(Settings& settings, SeededRandom& random);
// A group accepts exactly the documented number of images, holds, bookmarks and size changes.
Task<> reach_count_limits(Simulation& simulation);

void configure_failback_rounds(Settings& settings, SeededRandom& random);
// A failback repeats its copy rounds while clients write, and returns every acknowledged write.
Task<> fail_back_under_load(Simulation& simulation);

}  // namespace tidemark::simulation
