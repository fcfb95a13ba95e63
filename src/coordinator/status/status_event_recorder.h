// Records the changes of a group's status as events, so that an operator can later see when protection was limited.
#pragma once

#include <functional>

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// A new coordinator records the start of every current condition again.
class StatusEventRecorder {
 public:
  using StatusGetter = std::function<Task<Result<Json>>()>;

  StatusEventRecorder(GroupContext& group, StatusGetter get_status);

 private:
  Task<> record_changes();

  GroupContext& group_;
  StatusGetter get_status_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
