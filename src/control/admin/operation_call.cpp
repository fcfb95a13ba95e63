#include "control/admin/operation_call.h"

namespace tidemark {

Task<Status> check_reachability(RpcCaller& route, Duration timeout) {
  const auto reply = co_await route.call(pb::Ping(), timeout);
  if (!reply) co_return std::unexpected(Error{ErrorCode::kWrongNode, reply.error().message});
  co_return Status();
}

Result<Json> report_unknown_outcome(const AdminRequest& request, Result<Json> result) {
  const bool is_change = !find_admin_operation(request.operation)->is_read_only() && !request.is_dry_run();
  // An appliance further along the route may have added it.
  if (is_change && has_error_code(result, ErrorCode::kUnavailable) &&
      !result.error().message.ends_with(kUnknownOutcomeAdvice))
    result.error().message += kUnknownOutcomeAdvice;
  return result;
}

Task<Result<Json>> fail_on_silence(Runtime& runtime, RpcCaller& route) {
  while (true) {
    co_await sleep_for(runtime, kOperationPingInterval);
    const auto reply = co_await route.call(pb::Ping(), kOperationPingTimeout);
    if (!reply) co_return std::unexpected(Error{ErrorCode::kUnavailable, reply.error().message});
  }
}

}  // namespace tidemark
