// Faults of recovery appliances under a load that takes a large part of their disks and links.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_healing(Settings& settings, SeededRandom& random);
void configure_single_transfer(Settings& settings, SeededRandom& random);
void configure_many_streams(Settings& settings, SeededRandom& random);

// An appliance returns after its copies were reassigned, and receives only what it missed.
Task<> cut_off_loaded_appliance(Simulation& simulation);
// A disk is far slower than the load, and the points keep flowing.
Task<> slow_down_loaded_disk(Simulation& simulation);
// The same with an appliance's network interface.
Task<> slow_down_loaded_link(Simulation& simulation);
// The same, with all connections in one queue.
Task<> slow_down_single_queue_link(Simulation& simulation);
// Every disk is slower than the load. No copy may be blamed for that.
Task<> overload_every_disk(Simulation& simulation);
// Every appliance is short of CPU, by an amount that varies. No copy leaves its in-sync set.
Task<> overload_every_cpu(Simulation& simulation);
// The slowest disk of an overloaded site keeps changing. The removals end, and the removed copies return under that
// load.
Task<> overload_disks_unevenly(Simulation& simulation);
// One appliance is short of CPU. Its copies do not repeat their joins at the head.
Task<> overload_single_cpu(Simulation& simulation);
// An appliance is lost, and the rebuild uses the spare capacity while the points keep flowing.
Task<> lose_loaded_appliance(Simulation& simulation);
// A returning appliance writes more slowly than the load. Appends wait for it at most once.
Task<> outrun_catch_up(Simulation& simulation);
// Such an appliance delays appends no longer than a slow member of the in-sync set would.
Task<> enforce_transfer_to_slow_disk(Simulation& simulation);
// The same with its link.
Task<> return_with_slow_link(Simulation& simulation);
// Appliances pause for less than a second, and no in-sync set changes.
Task<> pause_loaded_appliances(Simulation& simulation);
// The same for disks that stall for up to 1.7 s.
Task<> stall_loaded_disks(Simulation& simulation);
// The backlog of a link cut does not raise the estimated write rates.
Task<> estimate_rates_across_link_cut(Simulation& simulation);

}  // namespace tidemark::simulation
