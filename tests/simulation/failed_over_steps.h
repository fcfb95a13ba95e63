// The part of an operator sequence between a failover and the end of the failback.
#pragma once

#include "simulation/impairments.h"
#include "simulation/operator_sequence.h"

namespace tidemark::simulation {

// Fails over during `impairment`, runs random steps while the recovery site serves, and fails back. The recovery site
// has the writes before `replicated_tick`.
Task<> run_failed_over_steps(OperatorSequence& sequence, Impairment impairment, Tick replicated_tick);

}  // namespace tidemark::simulation
