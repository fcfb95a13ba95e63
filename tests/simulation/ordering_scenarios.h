// Directed schedules for the rules of ordering and of synchronous mode that random faults rarely put to the test.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Two hosts and two source appliances, for the next two schedules.
void configure_deposed_coordinator(Settings& settings, SeededRandom& random);
// A deposed coordinator must stop covering for a stopped host that returns through its successor.
Task<> return_host_past_deposed_coordinator(Simulation& simulation);
// A host that goes back to a deposed coordinator must adopt neither its term nor its mode.
Task<> return_host_to_deposed_coordinator(Simulation& simulation);

// A batch that arrives after its host has lost power must not escape the comparison that follows the restart.
void configure_late_batch(Settings& settings, SeededRandom& random);
Task<> deliver_late_batch(Simulation& simulation);

// A host that restarts in synchronous mode acknowledges nothing without the recovery site, whatever it can reach.
void configure_synchronous_restart(Settings& settings, SeededRandom& random);
Task<> restart_synchronous_host(Simulation& simulation);

// A failover must not rely on a fence that only the primary has, because the backup can take over without it.
void configure_lost_fence(Settings& settings, SeededRandom& random);
Task<> lose_primary_after_fence(Simulation& simulation);
// A primary that cannot confirm its view when a failover ends must serve the volumes once it can.
Task<> delay_backups_after_failover(Simulation& simulation);

// Fails over to a final point far above the latest point, while the hosts are at different steps of a mode change.
void configure_final_point(Settings& settings, SeededRandom& random);
enum class ModeChangeStep : uint8_t {
  kLeaving,    // One host is still in its session, and the others have ended theirs.
  kCancelled,  // The same, and the others have begun new ones.
  kRestarted,  // One host's session ended with its epoch, and the group is asynchronous.
  kReentering  // The group has left the mode and entered it again, and one stream has no new session.
};
Task<> fail_over_during_mode_change(Simulation& simulation, ModeChangeStep step);
// A rollback that cannot finish must not keep a failover from using that final point.
Task<> fail_over_during_stalled_rollback(Simulation& simulation);
// Likewise while attempts of the rollback are repeated. They must not restart it and so block the failover.
Task<> fail_over_during_rollback_attempts(Simulation& simulation);

}  // namespace tidemark::simulation
