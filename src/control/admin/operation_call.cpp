#include "control/admin/operation_call.h"

namespace tidemark {

Task<Status> check_reachability(RpcCaller& route, Duration timeout) {
  const auto reply = co_await route.call(pb::Ping(), timeout);
  if (!reply) co_return std::unexpected(Error{ErrorCode::kWrongNode, reply.error().message});
  co_return Status();
}

Task<Result<Json>> fail_on_silence(Runtime& runtime, RpcCaller& route) {
  while (true) {
    co_await sleep_for(runtime, kOperationPingInterval);
    CO_RETURN_IF_ERROR(co_await route.call(pb::Ping(), kOperationPingTimeout));
  }
}

}  // namespace tidemark
