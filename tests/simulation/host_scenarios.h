// Scenarios for the mechanisms that only groups with many hosts, or sites with many groups, use.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Makes a few streams pace their watermarks as hundreds do by default.
void limit_watermark_rate(Settings& settings, SeededRandom& random);

void configure_many_hosts(Settings& settings, SeededRandom& random);
// More hosts than the coordinator attaches at once restart together, while each commit takes etcd up to 400 ms. The
// group must be healthy long before one commit per host could have finished.
Task<> restart_many_hosts(Simulation& simulation);

void configure_paced_group(Settings& settings, SeededRandom& random);
// An idle group's point advances only every few seconds. It must report no lag, and the present time must resolve.
Task<> wake_idle_group(Simulation& simulation);

void configure_paced_site(Settings& settings, SeededRandom& random);
// An idle group whose lost copy cannot be replaced must become idle again.
Task<> lose_appliance_of_idle_group(Simulation& simulation);

}  // namespace tidemark::simulation
