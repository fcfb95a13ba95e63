// Runs one operation on several groups in parallel, with a result per group.
#pragma once

#include <set>

#include "cli/operation_command.h"

namespace tidemark::cli {

// Each request needs up to two of an appliance's 256 API connections.
inline constexpr size_t kMaximumConcurrentGroupCount = 96;

inline bool is_any_group(const Json& /*status*/) { return true; }

// kEither asks the source site if the recovery site does not answer, because production can be at either.
enum class ListingSites : uint8_t { kEither, kRecoveryOnly };

// Returns `groups` or, if it is empty, every group for which `is_selected` holds.
Task<Result<std::set<std::string>>> select_groups(AdminClient& client, std::vector<std::string> groups,
                                                  std::function<bool(const Json& status)> is_selected,
                                                  ListingSites sites = ListingSites::kEither);

// As wait_for_all, with at most kMaximumConcurrentGroupCount of `tasks` running.
template <typename T>
Task<std::vector<T>> run_group_tasks(std::vector<Task<T>> tasks) {
  const auto run_in_slot = [](Semaphore& slots, Task<T> task) -> Task<T> {
    const Semaphore::Reservation slot = co_await slots.acquire();
    co_return co_await std::move(task);
  };
  Semaphore slots{kMaximumConcurrentGroupCount};
  for (Task<T>& task : tasks) task = run_in_slot(slots, std::move(task));
  co_return co_await wait_for_all(std::move(tasks));
}

Status check_target_of_several_groups(const std::string& when);

// An empty `groups` selects those for which definition.is_selected_by_all holds. A group's failure does not stop the
// others, and makes the exit status 1.
Task<Result<Output>> execute_for_groups(AdminClient& client, const OperationCommand& definition,
                                        std::vector<std::string> groups, Json arguments, bool is_confirmed);

}  // namespace tidemark::cli
