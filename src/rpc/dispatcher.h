// Maps incoming requests to handlers.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/task_scope.h"
#include "io/network/network.h"
#include "rpc/message.h"

namespace tidemark {

class RpcConnection;

// Which certificates may call a method. A handler with kNodes checks what the splitter may touch. The first two
// admit only the dispatcher's direction; the paired ones admit both.
enum class Access : uint8_t { kAppliances, kNodes, kPairedAppliances, kPairedNodes };

// Valid until the handler returns.
struct CallContext {
  PeerIdentity peer;
  std::shared_ptr<RpcConnection> connection;  // For calls in the reverse direction.
  Buffer payload;
  BufferChain reply_payload;
  uint64_t call_id = 0;
};

// A handler runs to its end even if its caller disconnects or times out, so it must bound its own waits. Requests may
// be duplicated, so it must be idempotent.
class RpcDispatcher {
 public:
  using RawHandler = std::function<Task<Result<Buffer>>(Buffer body, CallContext& context)>;
  template <typename Request>
  using Handler = std::function<Task<ReplyResult<Request>>(Request request, CallContext& context)>;

  RpcDispatcher() = default;
  explicit RpcDispatcher(Direction direction) : direction_(direction) {}

  void add_raw_handler(MethodId method_id, Access access, RawHandler handler);

  template <typename Request>
  void add_handler(Access access, Handler<Request> handler) {
    add_raw_handler(get_method_id<Request>(), access,
                    [handler = std::move(handler)](Buffer body, CallContext& context) {
                      return run_typed_handler<Request>(handler, std::move(body), context);
                    });
  }

  // `handler` may answer a node's request on the thread that receives it; see Channel::set_responder. If it returns
  // nullopt, the method's ordinary handler runs. It applies to the connections that start later.
  template <typename Request>
  void add_immediate_handler(
      std::function<std::optional<typename Request::Reply>(const Request& request, const PeerIdentity& peer)> handler) {
    immediate_handlers_[get_method_id<Request>()] = [handler](ByteSpan body, const PeerIdentity& peer) {
      const Result<Request> request = parse_message<Request>(body);
      const auto reply = request ? handler(*request, peer) : std::nullopt;
      return reply ? std::optional(serialize_message(*reply)) : std::nullopt;
    };
  }
  // Returns nullptr if no immediate handler is open to `peer`.
  Channel::Responder create_responder(const PeerIdentity& peer) const;

  // Starts the handler and sends its reply on `context.connection`.
  void dispatch(MethodId method_id, uint64_t call_id, Buffer body, CallContext context);

  // Call this before destroying the objects that handlers use.
  void cancel_handlers() { tasks_.cancel_all(); }

 private:
  struct Method {
    Access access;
    RawHandler handler;
  };

  template <typename Request>
  static Task<Result<Buffer>> run_typed_handler(const Handler<Request>& handler, Buffer body, CallContext& context) {
    CO_ASSIGN_OR_RETURN(Request request, parse_message<Request>(body.get_span()));
    CO_ASSIGN_OR_RETURN(const auto reply, co_await handler(std::move(request), context));
    co_return serialize_message(reply);
  }

  Task<> serve_request(MethodId method_id, uint64_t call_id, Buffer body, CallContext context);
  Task<Result<Buffer>> run_handler(MethodId method_id, Buffer body, CallContext& context);

  Direction direction_ = Direction::kForward;
  std::map<MethodId, Method> methods_;
  std::map<MethodId, std::function<std::optional<Buffer>(ByteSpan body, const PeerIdentity& peer)>> immediate_handlers_;
  TaskScope tasks_;
};

}  // namespace tidemark
