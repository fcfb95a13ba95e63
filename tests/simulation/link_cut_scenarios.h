// Directed schedules in which hosts, sequencers and the mode change while the link is cut.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Returns the time between the ranges of a `point list` result, after `first_point`.
Duration sum_gap_time(const Json& listing, Gsn first_point);

void configure_link_cut(Settings& settings, SeededRandom& random);

// Hosts stop and start, and the sequencer restarts, before and during a cut. Afterwards, the time without points must
// not exceed their downtime and a constant for each of them.
Task<> restart_during_link_cut(Simulation& simulation);

// A host that was stopped before a cut starts in the middle of it. Its downtime must keep its points.
Task<> start_late_during_link_cut(Simulation& simulation);

// A splitter is killed during a cut. The rest of the cut must have points.
Task<> crash_during_link_cut(Simulation& simulation);

// The mode becomes asynchronous during a cut, or synchronous while a stopped host has a backlog. The cut must keep its
// points, and that host's clients must not wait for the backlog.
Task<> change_mode_during_link_cut(Simulation& simulation);

// A host records without the link, or an appliance covers for it, while the recovery site fails over. Nothing of that
// may reach the journal or change a point.
Task<> fail_over_during_link_cut(Simulation& simulation);

// A host starts during a cut with a snapshot of its disk from an earlier clean stop, or with an old volume below its
// current state. Its writes must reach no stream, and the volume must be refused once the link returns.
Task<> start_old_disk_during_link_cut(Simulation& simulation);

void configure_paced_link_cut(Settings& settings, SeededRandom& random);
// The sequencer's successor shows no lower latest point, also on a site with many groups.
Task<> lose_sequencer_at_link_cut(Simulation& simulation);

}  // namespace tidemark::simulation
