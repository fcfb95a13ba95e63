// A directed schedule of slow rebuilds and catch-ups while the journal turns over.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The journal must keep its size bound, the copy must join under load, and it must then serve every pin alone.
void configure_rebuild_under_load(Settings& settings, SeededRandom& random);
Task<> rebuild_under_load(Simulation& simulation);
// Nothing can be trimmed without the recovery site's etcd. Points continue, status says why the journal is over its
// size, and the bound returns with etcd.
Task<> exceed_journal_size(Simulation& simulation);

}  // namespace tidemark::simulation
