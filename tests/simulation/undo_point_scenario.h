// A rollback that begins while the newest writes exist only on production.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_undo_point(Settings& settings, SeededRandom& random);
// If the backlog arrives late, the undo bookmark must hold it. If it never arrives, the rollback must change nothing.
Task<> roll_back_with_backlog(Simulation& simulation);

}  // namespace tidemark::simulation
