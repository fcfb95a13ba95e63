// Directed schedules for faults at one particular step of a failover or rollback.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Returns the volumes to the source site, and begins a new history from their content.
Task<> fail_back_to_new_history(Simulation& simulation);

// A synchronous group fails over without a host whose only copy is down. Once the copy returns, a held image must have
// every write that the host acknowledged.
void configure_excluded_tail(Settings& settings, SeededRandom& random);
Task<> exclude_host_without_copy(Simulation& simulation);

// The link is cut while the source site's confirmation of a write stop is in transit. The command and both sites must
// report the blocked hosts and the remedy, and each remedy must work.
void configure_lost_write_stop_vote(Settings& settings, SeededRandom& random);
Task<> lose_write_stop_vote(Simulation& simulation);

// A planned failover begins while the only host is stopped, and reaches the source site after that host has started and
// written. It must serve those writes.
void configure_late_write_stop(Settings& settings, SeededRandom& random);
Task<> start_host_before_write_stop(Simulation& simulation);

void configure_failover_timeout(Settings& settings, SeededRandom& random);
// A failover commits, but its volumes are not served in time. Its error must still name the undo bookmark.
Task<> delay_serving_after_failover(Simulation& simulation);

// The source etcd returns to a rollback's PHASE_PREPARE after the only host has begun to overwrite. That host restarts
// while the recovery site is unreachable. The rollback must finish, unless the host is down until the source site
// aborts it. The error must then name the host.
Task<> lose_rollback_phase(Simulation& simulation);

}  // namespace tidemark::simulation
