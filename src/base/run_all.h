// Runs tasks concurrently when only their errors matter.
#pragma once

#include "base/task_scope.h"

namespace tidemark {

// Returns the first error in the order of `tasks`, after all have finished.
inline Task<Status> run_all(std::vector<Task<Status>> tasks) {
  for (Status& status : co_await wait_for_all(std::move(tasks))) CO_RETURN_IF_ERROR(std::move(status));
  co_return Status();
}

}  // namespace tidemark
