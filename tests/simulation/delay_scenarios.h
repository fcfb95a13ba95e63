// Directed schedules in which delayed messages or commits must not make status or the latest point untrue.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// A host's report that arrives late must not clear the lag flag.
void configure_delayed_report(Settings& settings, SeededRandom& random);
Task<> delay_host_report(Simulation& simulation);
// Neither must a report of the source site from before the start of the recovery coordinator.
Task<> delay_source_report(Simulation& simulation);

// The clean stop of a restarted host, whose lag is unknown, must not clear the lag flag.
void configure_restarted_host_lag(Settings& settings, SeededRandom& random);
Task<> stop_restarted_host(Simulation& simulation);

// The latest point must not move backwards when a stream catches up while a trim that passes it is being committed.
void configure_delayed_trim(Settings& settings, SeededRandom& random);
Task<> delay_trim_commit(Simulation& simulation);

// A deposed coordinator must not report a command as done because its outdated state needs no change.
void configure_deposed_command(Settings& settings, SeededRandom& random);
Task<> resume_through_deposed_coordinator(Simulation& simulation);
// One that learns of its own commit and of its successor's at once must not continue the failover.
Task<> depose_coordinator_during_failover(Simulation& simulation);

// A repeated attempt of a rollback must not return the result of an earlier rollback whose execution has not ended.
void configure_repeated_rollback(Settings& settings, SeededRandom& random);
Task<> repeat_rollback_attempt(Simulation& simulation);

}  // namespace tidemark::simulation
