// The fault "old_etcd": the recovery site's etcd is restored from a snapshot.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The appliances refuse the snapshot, and etcd then returns with its current data.
Task<> restore_old_etcd_briefly(Simulation& simulation);

// Returns a snapshot for recover_from_old_etcd in some calls, if the run has the fault.
std::optional<StoreSnapshot> draw_etcd_snapshot(Simulation& simulation);

// Replaces etcd for good with `snapshot` or an empty cluster, and runs `site recover`. No workflow may be in progress.
Task<> recover_from_old_etcd(Simulation& simulation, StoreSnapshot snapshot);
// recover_from_old_etcd does nothing if a fault delays the catalogs. They must be saved once no fault is in force.
Task<> check_skipped_etcd_loss(Simulation& simulation);

// Reads a rollback's held image while etcd is empty. It must be unchanged when etcd's data returns.
Task<> read_held_image_during_empty_etcd(Simulation& simulation);

void configure_lost_volume_expiry(Settings& settings, SeededRandom& random);
// The snapshot precedes the expiry of a removed volume's last point. No point may return without that volume.
Task<> lose_expiry_of_removed_volume(Simulation& simulation);

}  // namespace tidemark::simulation
