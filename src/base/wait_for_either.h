// wait_for_first for tasks without a result.
#pragma once

#include "base/task_scope.h"

namespace tidemark {

// Returns when one task has finished, and cancels the other.
inline Task<> wait_for_either(Task<> first, Task<> second) {
  const auto add_result = [](Task<> task) -> Task<bool> {
    co_await std::move(task);
    co_return true;
  };
  co_await wait_for_first(add_result(std::move(first)), add_result(std::move(second)));
}

}  // namespace tidemark
