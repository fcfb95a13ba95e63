// Records the changes of a group's status as events, so that an operator can later see when protection was limited.
#pragma once

#include <functional>

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// A new coordinator records the start of every current condition again.
class StatusEventRecorder {
 public:
  using StatusGetter = std::function<Task<Result<Json>>()>;

  StatusEventRecorder(ReplicatedGroup& group, ActivityTracker& activity, StatusGetter get_status);

 private:
  Task<> record_changes();

  ReplicatedGroup& group_;
  ActivityTracker& activity_;
  StatusGetter get_status_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
