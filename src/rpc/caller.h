// The typed calling interface of connections, clients and routes.
#pragma once

#include "base/task.h"
#include "base/time.h"
#include "rpc/message.h"

namespace tidemark {

// A call that fails with kUnavailable or kTimeout may have been executed. The caller object must outlive its calls.
class RpcCaller {
 public:
  virtual ~RpcCaller() = default;

  virtual Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) = 0;

  template <typename Request>
  Task<ReplyResult<Request>> call(const Request& request, Duration timeout, BufferChain payload = {}) {
    return parse_reply<typename Request::Reply>(
        call_raw(get_method_id<Request>(), {serialize_message(request), std::move(payload)}, timeout));
  }

  template <typename Request>
  Task<Result<ReplyWithPayload<typename Request::Reply>>> call_for_payload(const Request& request, Duration timeout,
                                                                           BufferChain payload = {}) {
    return parse_reply_with_payload<typename Request::Reply>(
        call_raw(get_method_id<Request>(), {serialize_message(request), std::move(payload)}, timeout));
  }

 private:
  template <typename Reply>
  static Task<Result<Reply>> parse_reply(Task<Result<IncomingMessage>> call) {
    CO_ASSIGN_OR_RETURN(const IncomingMessage message, co_await std::move(call));
    co_return parse_message<Reply>(message.body.get_span());
  }

  template <typename Reply>
  static Task<Result<ReplyWithPayload<Reply>>> parse_reply_with_payload(Task<Result<IncomingMessage>> call) {
    CO_ASSIGN_OR_RETURN(IncomingMessage message, co_await std::move(call));
    CO_ASSIGN_OR_RETURN(Reply reply, parse_message<Reply>(message.body.get_span()));
    co_return ReplyWithPayload<Reply>{std::move(reply), std::move(message.payload)};
  }
};

}  // namespace tidemark
