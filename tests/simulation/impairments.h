// States of incomplete replication, in which an operator may then start a workflow.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Lasts until `guards` is cleared.
struct Impairment {
  std::vector<UndoGuard> guards;
  // Whether a host or the link is down, so that a workflow which needs the hosts cannot finish.
  bool is_outage = false;
  // If one host is down or cut off.
  std::string silent_host;
};

// Draws a lost site, a cut link, a silent host, a resync in progress or nothing. The production workload, if it runs,
// writes meanwhile.
Task<Impairment> impair_replication(Simulation& simulation);
// Draws a lost site, a cut link or a silent host, which takes effect at once.
Impairment start_outage(Simulation& simulation);
// Limits each connection between the sites so that copying a volume takes about a second.
[[nodiscard]] UndoGuard throttle_link(Simulation& simulation);

}  // namespace tidemark::simulation
