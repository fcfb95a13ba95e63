// Fork-join parallelism inside a job.
#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace tidemark {

// Calls `function(index)` for each index below `count`, and returns the error of the lowest failed index. Idle threads
// of the caller's WorkerPool take a share; the caller never waits for one to become idle. On any other thread, as in
// the simulation, the calls run in order.
Status run_in_parallel(size_t count, const std::function<Status(size_t)>& function);

}  // namespace tidemark
