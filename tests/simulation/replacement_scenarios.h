// Directed schedules in which the source site's etcd or a production volume is replaced.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Appliances that keep running must follow a new, empty etcd cluster, also one that has already passed their revision.
// A host that is removed from the group meanwhile must be released.
void configure_replaced_etcd(Settings& settings, SeededRandom& random);
Task<> replace_source_etcd(Simulation& simulation);

// A host leaves the group, joins it again and restarts. An appliance that has missed the addition must not release it.
void configure_stale_release(Settings& settings, SeededRandom& random);
Task<> restart_host_at_stale_appliance(Simulation& simulation);

// An old volume must stay refused while the operator's choice cannot be stored.
Task<> fail_volume_acceptance(Simulation& simulation);

// The source etcd of a synchronous group is replaced, and one host has not attached again when the group fails over.
Task<> fail_over_after_etcd_loss(Simulation& simulation);
// The source etcd is replaced after `group set-mode sync`, which the recovery etcd could not record.
Task<> lose_etcd_before_mode_is_recorded(Simulation& simulation);
// The source etcd is replaced and every node restarts, so that only the streams have the previous terms.
Task<> lose_terms(Simulation& simulation);

}  // namespace tidemark::simulation
