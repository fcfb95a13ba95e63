// Records an event when another appliance of the site stops answering, and when it answers again.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// The live appliance with the lowest name records the start of an outage, and later also its end.
class ApplianceEventRecorder {
 public:
  explicit ApplianceEventRecorder(ApplianceContext& context);

 private:
  Task<> record_changes();

  ApplianceContext& context_;
  TaskScope tasks_;
};

}  // namespace tidemark
