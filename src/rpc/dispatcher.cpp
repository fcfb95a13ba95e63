#include "rpc/dispatcher.h"

#include "rpc/connection.h"
#include "rpc/frame.h"

namespace tidemark {

void RpcDispatcher::add_raw_handler(MethodId method_id, Access access, RawHandler handler) {
  const bool is_new = methods_.emplace(method_id, Method{access, std::move(handler)}).second;
  TIDEMARK_CHECK(is_new, "method_id={:x} already has a handler", method_id);
}

Channel::Responder RpcDispatcher::create_responder(const PeerIdentity& peer) const {
  if (immediate_handlers_.empty() || (peer.role != Role::kAppliance && peer.role != Role::kSplitter)) return nullptr;
  if (peer.direction != direction_) return nullptr;
  return [handlers = immediate_handlers_, peer](const Buffer& message) -> std::optional<BufferChain> {
    const Result<Frame> frame = parse_frame(message);
    if (!frame || frame->header.kind != FrameKind::kRequest) return std::nullopt;
    const auto handler = handlers.find(frame->header.method_id);
    if (handler == handlers.end()) return std::nullopt;
    std::optional<Buffer> reply = handler->second(frame->message.body.get_span(), peer);
    if (!reply) return std::nullopt;
    return encode_frame({.call_id = frame->header.call_id, .kind = FrameKind::kReply}, {std::move(*reply), {}});
  };
}

void RpcDispatcher::dispatch(MethodId method_id, uint64_t call_id, Buffer body, CallContext context) {
  tasks_.spawn(serve_request(method_id, call_id, std::move(body), std::move(context)));
}

Task<> RpcDispatcher::serve_request(MethodId method_id, uint64_t call_id, Buffer body, CallContext context) {
  Result<Buffer> reply = co_await run_handler(method_id, std::move(body), context);
  if (reply) {
    context.connection->send_reply(call_id, OutgoingMessage{std::move(*reply), std::move(context.reply_payload)});
  } else {
    context.connection->send_reply(call_id, std::unexpected(std::move(reply).error()));
  }
}

Task<Result<Buffer>> RpcDispatcher::run_handler(MethodId method_id, Buffer body, CallContext& context) {
  const auto method = methods_.find(method_id);
  if (method == methods_.end()) {
    co_return make_error(ErrorCode::kIncompatibleVersion,
                         "this node does not serve method_id={:x}; check its site and version", method_id);
  }
  const Role role = context.peer.role;
  const Access access = method->second.access;
  const bool admits_splitters = access == Access::kNodes || access == Access::kPairedNodes;
  if (role != Role::kAppliance && (role != Role::kSplitter || !admits_splitters)) {
    co_return make_error(ErrorCode::kPermissionDenied, "the certificate of name={} may not call method_id={:x}",
                         context.peer.name, method_id);
  }
  if (context.peer.direction != direction_ && access != Access::kPairedAppliances && access != Access::kPairedNodes) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "name={} has direction={}, but has called a node with direction={}; correct its addresses",
                         context.peer.name, get_direction_name(context.peer.direction), get_direction_name(direction_));
  }
  co_return co_await method->second.handler(std::move(body), context);
}

}  // namespace tidemark
