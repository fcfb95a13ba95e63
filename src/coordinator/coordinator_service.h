// The recovery site's coordinator role: elects a coordinator for each group and routes requests to it.
#pragma once

#include <memory>

#include "control/appliance_context.h"

namespace tidemark {

class GroupElection;

// Registers the RPC and admin handlers of the role. Cancel those handlers before destroying it.
class CoordinatorService {
 public:
  explicit CoordinatorService(ApplianceContext& context);
  ~CoordinatorService();

 private:
  std::unique_ptr<GroupElection> election_;
};

}  // namespace tidemark
