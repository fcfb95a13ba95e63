// A host that crashes and returns with a copy of its volume that lacks only the last moments.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The volume must be refused wherever evidence can exist. Otherwise the group must converge, and keep its points.
Task<> restore_stale_volume(Simulation& simulation);

// The last writes before the crash store the bytes that the old copy holds, so only a comparison of the unmarked
// regions reveals it. Over a slow link, that comparison runs while the group offers points, and a restart interrupts
// it.
void configure_rewritten_volume(Settings& settings, SeededRandom& random);
Task<> restore_rewritten_volume(Simulation& simulation);

// A host stops with the link down. It returns with a changed modification time, and either its intact volume or an old
// one that differs only in a block with an unreplicated write.
void configure_marked_volume(Settings& settings, SeededRandom& random);
Task<> restore_marked_volume(Simulation& simulation);

// A host has finished its part of a rollback, which a failover without that host replaces. The host is killed, and
// returns with an old volume that differs only in a block that the rollback did not overwrite.
void configure_rolled_back_volume(Settings& settings, SeededRandom& random);
Task<> restore_rolled_back_volume(Simulation& simulation);

// A volume whose state file was lost passes its comparison. Before any write, the host crashes and returns with an
// empty file.
Task<> erase_compared_volume(Simulation& simulation);

// A power loss drops a synchronous write that was never replicated. After a later clean stop, the host returns with a
// snapshot that has it. The volume must be refused, or the copies must become equal to it.
Task<> restore_dropped_write(Simulation& simulation);

// The first fdatasync after a crash of the splitter fails, so the volume loses an unflushed write. Replication
// continues.
Task<> fail_sync_at_start(Simulation& simulation);

}  // namespace tidemark::simulation
