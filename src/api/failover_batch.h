// POST /v1/failovers. A browser has only six connections to a server, and stops sending requests when its page closes,
// so the appliance runs the failovers of many groups for it.
#pragma once

#include <functional>

#include "api/http_mapping.h"
#include "base/task.h"
#include "base/time.h"

namespace tidemark {

// Authorizes and runs one admin operation.
using OperationServer = std::function<Task<HttpResponse>(HttpRequest, RequestTarget)>;

// Each element of the body's `groups` becomes one failover request, with the headers of `request` and the query of
// `target`. One group's error does not affect the others. Relative times count back from `start_time`.
Task<Result<Json>> serve_failover_batch(OperationServer serve_operation, HttpRequest request, RequestTarget target,
                                        WallTime start_time);

}  // namespace tidemark
