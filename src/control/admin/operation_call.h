// Sends an admin operation to another appliance.
#pragma once

#include "control/admin/admin_request.h"
#include "control/site.pb.h"
#include "io/execution/runtime.h"
#include "rpc/caller.h"

namespace tidemark {

inline constexpr Duration kOperationPingInterval = 1s;
inline constexpr Duration kOperationPingTimeout = 4s;
inline constexpr std::string_view kUnknownOutcomeAdvice =
    "; the outcome is unknown, so check `tidemark group status` and `tidemark event list` before you repeat the "
    "command";
// In the error of a request that is safe to send to another appliance, which may reach etcd and the coordinator.
inline constexpr std::string_view kCutOffPhrase = "; this appliance is cut off from etcd or the coordinator";

// Fails with kWrongNode: nothing has been executed, so the operation can be routed again.
Task<Status> check_reachability(RpcCaller& route, Duration timeout);

// A change that has failed with kUnavailable can still take effect. This adds that to the error's message.
Result<Json> report_unknown_outcome(const AdminRequest& request, Result<Json> result);

// Returns only with kUnavailable, when a ping fails.
Task<Result<Json>> fail_on_silence(Runtime& runtime, RpcCaller& route);

// Waits for the result as long as the appliance answers pings.
template <typename Message>
Task<Result<Json>> call_operation(Runtime& runtime, RpcCaller& route, Message message) {
  const auto call = [](RpcCaller& caller, Message request) -> Task<Result<Json>> {
    constexpr Duration kOperationTimeout = 24h * 30;
    CO_ASSIGN_OR_RETURN(const auto reply, co_await caller.call(request, kOperationTimeout));
    co_return parse_json_object(reply.result_json());
  };
  return wait_for_first(call(route, std::move(message)), fail_on_silence(runtime, route));
}

}  // namespace tidemark
