// A request from either site to the primary copy of a stream.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Repeats `request` after a retryable error until `timeout` has elapsed.
template <typename Request>
Task<ReplyResult<Request>> call_primary(ApplianceContext& appliance, Request request, Duration timeout,
                                        BufferChain payload = {}) {
  constexpr Duration kAttemptTimeout = 2s;
  constexpr Duration kRetryDelay = 20ms;
  const MonotonicTime deadline = appliance.runtime.get_monotonic_time() + timeout;
  while (true) {
    RpcCaller& route = appliance.router.get_primary_route(request.stream_id());
    ReplyResult<Request> reply = co_await route.call(request, std::min(timeout, kAttemptTimeout), payload);
    if (reply || !is_retryable(reply.error())) co_return reply;
    if (appliance.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the primary copy of stream={:x} is unavailable: {}",
                           request.stream_id(), reply.error().message);
    }
    co_await sleep_for(appliance.runtime, kRetryDelay);
  }
}

}  // namespace tidemark
