// Requests from a coordinator to the primary copies of its streams.
#pragma once

#include <vector>

#include "control/peers/primary_call.h"

namespace tidemark::coordinator {

// Sends `requests` concurrently. Returns their replies in the same order, or the first error.
template <typename Request>
Task<Result<std::vector<typename Request::Reply>>> call_primaries(ApplianceContext& appliance,
                                                                  std::vector<Request> requests, Duration timeout) {
  std::vector<Task<ReplyResult<Request>>> calls;
  calls.reserve(requests.size());
  for (Request& request : requests) calls.push_back(call_primary(appliance, std::move(request), timeout));
  std::vector<typename Request::Reply> replies;
  for (ReplyResult<Request>& reply : co_await wait_for_all(std::move(calls))) {
    if (!reply) co_return std::unexpected(std::move(reply).error());
    replies.push_back(std::move(*reply));
  }
  co_return replies;
}

// Returns a copy of `request` for each of `stream_ids`.
template <typename Request>
std::vector<Request> address_to_streams(Request request, const std::vector<StreamId>& stream_ids) {
  std::vector<Request> requests;
  for (const StreamId stream_id : stream_ids) {
    request.set_stream_id(stream_id);
    requests.push_back(request);
  }
  return requests;
}

}  // namespace tidemark::coordinator
