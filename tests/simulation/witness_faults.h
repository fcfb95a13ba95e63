// The faults of a stream's witness. Each is injected as inject_fault describes, and does nothing without a witness.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The requests to a witness, or its replies, are held.
Task<> delay_witness(Simulation& simulation);
// A witness returns with an older file of records, or without one. The other recovery appliances may lose power with
// it.
Task<> lose_witness_records(Simulation& simulation);

}  // namespace tidemark::simulation
