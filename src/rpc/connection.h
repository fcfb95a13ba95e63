// Requests and replies in both directions over one channel.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "io/execution/runtime.h"
#include "rpc/caller.h"
#include "rpc/dispatcher.h"

namespace tidemark {

// Owned through a shared_ptr. `runtime` and `dispatcher` must outlive its channel.
class RpcConnection : public RpcCaller, public std::enable_shared_from_this<RpcConnection> {
 public:
  RpcConnection(Runtime& runtime, RpcDispatcher& dispatcher, std::unique_ptr<Channel> channel);

  void start(std::function<void()> on_close = nullptr);
  // Fails the calls in progress with kUnavailable.
  void close(const std::string& reason);
  bool is_open() const { return channel_ != nullptr; }
  bool has_calls() const { return !pending_calls_.empty() || active_request_count_ != 0; }
  const PeerIdentity& get_peer() const { return peer_; }
  MonotonicTime get_last_receive_time() const { return last_receive_time_; }

  Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) override;
  void send_reply(uint64_t call_id, Result<OutgoingMessage> reply);
  // For the handler of the peer's call `call_id`. Returns false if the caller no longer waits for the reply. Otherwise,
  // with `has_progress`, the call's timeout starts again. Only an appliance can extend a timeout.
  Task<bool> confirm_call(uint64_t call_id, bool has_progress);

 private:
  struct PendingCall {
    void complete(Result<IncomingMessage> reply);

    std::optional<Result<IncomingMessage>> result;
    MonotonicTime progress_time;  // The timeout counts from here.
    Signal completed;
  };

  void receive_message(const Buffer& bytes);
  Result<OutgoingMessage> answer_confirmation(const Buffer& body);

  Runtime& runtime_;
  RpcDispatcher& dispatcher_;
  std::unique_ptr<Channel> channel_;
  PeerIdentity peer_;
  std::function<void()> on_close_;
  MonotonicTime last_receive_time_;
  uint64_t next_call_id_ = 1;
  uint32_t active_request_count_ = 0;
  std::map<uint64_t, PendingCall*> pending_calls_;
};

}  // namespace tidemark
