// The recovery site's coordinator role: elects a coordinator for each group and routes requests to it.
#pragma once

#include "control/peers/group_election.h"
#include "coordinator/key_sweeper.h"
#include "coordinator/status/evidence_prober.h"

namespace tidemark {

// Registers the RPC and admin handlers of the role. Cancel those handlers before destroying it.
class CoordinatorService {
 public:
  explicit CoordinatorService(ApplianceContext& context);

 private:
  coordinator::EvidenceProber prober_;
  GroupElection election_;
  coordinator::KeySweeper sweeper_;
};

}  // namespace tidemark
