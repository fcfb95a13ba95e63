#include "rpc/failover_caller.h"

namespace tidemark {

Task<Result<IncomingMessage>> FailoverCaller::call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) {
  if (addresses_.empty()) co_return make_error(ErrorCode::kFailedPrecondition, "no server address is configured");
  const size_t index = address_index_;
  Result<IncomingMessage> reply = co_await get_current_client().call_raw(method_id, std::move(request), timeout);
  const bool has_failed = has_error_code(reply, ErrorCode::kUnavailable) || has_error_code(reply, ErrorCode::kTimeout);
  if (has_failed && address_index_ == index) address_index_ = (index + 1) % addresses_.size();
  co_return reply;
}

}  // namespace tidemark
