// Admission control for `group create`, so that groups are not created faster than the sites start them.
#pragma once

#include "control/appliance_context.h"

namespace tidemark::coordinator {

class GroupAdmission {
 public:
  explicit GroupAdmission(ApplianceContext& appliance);

  // Waits for a slot, and for a bounded time while many groups are starting. Then creates the group.
  Task<Result<Json>> admit_and_create_group(AdminRequest request);

 private:
  ApplianceContext& appliance_;
  Semaphore slots_;
};

}  // namespace tidemark::coordinator
