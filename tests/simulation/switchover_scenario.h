// A group with standby hosts, whose production moves between the sites.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// These draw faults for both directions. The first has only planned switchovers, and the last every kind of step.
void configure_switchovers(Settings& settings, SeededRandom& random);
void configure_site_losses(Settings& settings, SeededRandom& random);
void configure_takeovers(Settings& settings, SeededRandom& random);
void configure_takeover_votes(Settings& settings, SeededRandom& random);
void configure_outdated_failovers(Settings& settings, SeededRandom& random);
void configure_standby_disks(Settings& settings, SeededRandom& random);
void configure_both_directions(Settings& settings, SeededRandom& random);
// It draws no faults.
void configure_unreported_activations(Settings& settings, SeededRandom& random);
// The standby hosts first follow a random schedule of the other workflows.
void configure_random_standby(Settings& settings, SeededRandom& random);

// Runs a random sequence of the steps in Settings::site_steps, and ends with production at the source site.
//
//   switchover   Clients keep connecting to both sites, and all their requests must be linearizable.
//   site_loss    A failover and a switchover without the production site, which returns intact or empty.
//   takeover     Both sites write. Health must be critical until the operator has chosen, and the other site's
//                writes must be preserved.
//   repeated_commands   Likewise, but the failover is repeated, and the choice is retried after a crash.
//   contested_takeover  A takeover races with a failover and with the standby hosts' first copy. At most one command
//                may succeed, and some command must serve the group afterwards.
//   outdated_failover   The destination is lost before its first point. A failover to an earlier one must leave the
//                origin's disks unchanged until `standby add --overwrite`.
//   interruption The destination is lost during a switchover. The other site must have every synchronous write.
//   unreported_activation  Likewise, after it has sent writes but no report. The mode must not change.
//   mode, grow_volume
//
// After each step, a bookmark must exceed the previous one and equal production. All must still restore at the end.
Task<> move_between_sites(Simulation& simulation);

}  // namespace tidemark::simulation
