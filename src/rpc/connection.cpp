#include "rpc/connection.h"

#include "base/object_bytes.h"
#include "rpc/frame.h"
#include "rpc/versioned_channel.h"

namespace tidemark {
namespace {

constexpr uint32_t kMaximumActiveRequests = 65536;
constexpr Duration kConfirmationTimeout = 2s;

}  // namespace

void RpcConnection::PendingCall::complete(Result<IncomingMessage> reply) {
  if (result) return;
  result = std::move(reply);
  completed.notify_all();
}

RpcConnection::RpcConnection(Runtime& runtime, RpcDispatcher& dispatcher, std::unique_ptr<Channel> channel)
    : runtime_(runtime),
      dispatcher_(dispatcher),
      channel_(create_versioned_channel(runtime, std::move(channel))),
      peer_(channel_->get_peer()),
      last_receive_time_(runtime.get_monotonic_time()) {}

void RpcConnection::start(std::function<void()> on_close) {
  on_close_ = std::move(on_close);
  channel_->set_responder(dispatcher_.create_responder(peer_));
  channel_->start([this](const Buffer& bytes) { receive_message(bytes); },
                  [this](const Error& error) { close(error.message); });
}

void RpcConnection::close(const std::string& reason) {
  if (!channel_) return;
  const auto self = shared_from_this();
  for (const auto& [call_id, call] : pending_calls_) {
    call->complete(make_error(ErrorCode::kUnavailable, "connection to node={} closed: {}", peer_.name, reason));
  }
  channel_.reset();
  if (on_close_) std::exchange(on_close_, nullptr)();
}

Task<Result<IncomingMessage>> RpcConnection::call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) {
  if (!channel_) co_return make_error(ErrorCode::kUnavailable, "connection to node={} is closed", peer_.name);
  const auto self = shared_from_this();
  const uint64_t call_id = next_call_id_++;
  PendingCall call{.progress_time = runtime_.get_monotonic_time()};
  pending_calls_.emplace_hint(pending_calls_.end(), call_id, &call);
  const ScopeExit unregister_call([this, call_id] { pending_calls_.erase(call_id); });
  channel_->send(encode_frame({.call_id = call_id, .method_id = method_id}, std::move(request)));
  Duration remaining_time = timeout;
  do {
    co_await wait_for_signal(runtime_, call.completed, remaining_time);
    remaining_time = call.progress_time + timeout - runtime_.get_monotonic_time();
  } while (!call.result && remaining_time > 0us);
  if (!call.result) {
    co_return make_error(ErrorCode::kTimeout, "no reply from node={} within timeout_ms={}", peer_.name, timeout / 1ms);
  }
  co_return std::move(*call.result);
}

Task<bool> RpcConnection::confirm_call(uint64_t call_id, bool has_progress) {
  const CallConfirmation confirmation{call_id, has_progress};
  OutgoingMessage request{Buffer::copy_from(get_object_bytes(confirmation)), {}};
  const auto reply = co_await call_raw(kConfirmationMethodId, std::move(request), kConfirmationTimeout);
  co_return reply || reply.error().code == ErrorCode::kTimeout;
}

Result<OutgoingMessage> RpcConnection::answer_confirmation(const Buffer& body) {
  CallConfirmation confirmation;
  if (body.size() != sizeof(confirmation)) {
    return make_error(ErrorCode::kInvalidArgument, "a call confirmation has body_bytes={}", body.size());
  }
  std::ranges::copy(body.get_span(), get_mutable_object_bytes(confirmation).begin());
  const auto entry = pending_calls_.find(confirmation.call_id);
  if (entry == pending_calls_.end()) {
    return make_error(ErrorCode::kNotFound, "call_id={} has ended", confirmation.call_id);
  }
  if (confirmation.has_progress != 0 && peer_.role == Role::kAppliance) {
    entry->second->progress_time = runtime_.get_monotonic_time();
  }
  return OutgoingMessage();
}

void RpcConnection::send_reply(uint64_t call_id, Result<OutgoingMessage> reply) {
  --active_request_count_;
  if (!channel_) return;
  if (reply) {
    channel_->send(encode_frame({.call_id = call_id, .kind = FrameKind::kReply}, std::move(*reply)));
    return;
  }
  const FrameHeader header{
      .call_id = call_id, .kind = FrameKind::kError, .error_code = std::to_underlying(reply.error().code)};
  channel_->send(encode_frame(header, {Buffer::copy_from(to_bytes(reply.error().message)), {}}));
}

void RpcConnection::receive_message(const Buffer& bytes) {
  last_receive_time_ = runtime_.get_monotonic_time();
  Result<Frame> frame = parse_frame(bytes);
  if (!frame) return close(frame.error().message);
  auto& [header, message] = *frame;
  if (header.kind == FrameKind::kRequest) {
    if (++active_request_count_ > kMaximumActiveRequests) {
      return close(fmt::format("more than {} concurrent requests", kMaximumActiveRequests));
    }
    if (header.method_id == kConfirmationMethodId) return send_reply(header.call_id, answer_confirmation(message.body));
    return dispatcher_.dispatch(header.method_id, header.call_id, std::move(message.body),
                                {peer_, shared_from_this(), std::move(message.payload), {}, header.call_id});
  }
  const auto entry = pending_calls_.find(header.call_id);
  if (entry == pending_calls_.end()) return;
  if (header.kind == FrameKind::kReply) return entry->second->complete(std::move(message));
  entry->second->complete(
      std::unexpected(Error{static_cast<ErrorCode>(header.error_code), std::string(to_text(message.body.get_span()))}));
}

}  // namespace tidemark
