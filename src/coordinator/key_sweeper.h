// Deletes the keys in etcd whose group or stream no longer exists.
#pragma once

#include "control/appliance_context.h"

namespace tidemark::coordinator {

// Identifiers are never reused, so any appliance may delete such a key at any time. The first available one does.
class KeySweeper {
 public:
  explicit KeySweeper(ApplianceContext& appliance);

 private:
  Task<> sweep_periodically();
  Transaction build_sweep() const;

  ApplianceContext& appliance_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
