// Serves the requests of protocol/pairing.proto that the other direction sends to any appliance of this one.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Passes `request` to the group's coordinator at this site. `serve` takes the request, and runs on that appliance.
template <typename Request, typename Serve>
Task<ReplyResult<Request>> route_paired_request(ApplianceContext& context, Request request, Duration timeout,
                                                Serve serve) {
  const Site site = context.config.site;
  if (request.is_forwarded() || context.router.find_coordinator(site, request.group()) == context.config.name)
    co_return co_await serve(std::move(request));
  request.set_is_forwarded(true);
  co_return co_await context.router.get_coordinator_route(site, request.group()).call(request, timeout);
}

template <typename Request, typename Serve>
void add_paired_handler(ApplianceContext& context, Access access, Duration timeout, Serve serve) {
  context.dispatcher.add_handler<Request>(access, [&context, timeout, serve](Request request, CallContext&) {
    return route_paired_request(context, std::move(request), timeout, serve);
  });
}

// Part of the source site's status reason while an empty recovery site refuses pb::RestorePairedGroup.
inline constexpr std::string_view kUnrestoredGroupReason = "that site lacks the group, and cannot restore it yet";

inline constexpr Duration kPairExchangeTimeout = 2s;
inline constexpr Duration kPairCommandTimeout = 45s;

}  // namespace tidemark
