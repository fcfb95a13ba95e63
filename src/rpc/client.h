// Outgoing connections that are established on demand.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "rpc/connection.h"

namespace tidemark {

// Calls one address. It connects at the first call and after a failure, and replaces a connection that stays silent. It
// never repeats a call. `dispatcher` serves the peer's calls in the reverse direction. Unless `peer_name` is empty, a
// peer whose certificate has another name counts as unreachable.
class RpcClient : public RpcCaller {
 public:
  RpcClient(Runtime& runtime, RpcDispatcher& dispatcher, std::string address, ChannelClass channel_class,
            std::string peer_name = {});
  ~RpcClient() override;

  Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) override;
  // Closes the connection if it has no call in either direction, and has received nothing for `idle_time`.
  void close_idle_connection(Duration idle_time);

 private:
  bool is_connected() const { return connection_ && connection_->is_open(); }
  Task<Status> wait_for_connection(Duration timeout);
  Task<> connect();

  Runtime& runtime_;
  RpcDispatcher& dispatcher_;
  std::string address_;
  ChannelClass channel_class_;
  std::string peer_name_;
  std::shared_ptr<RpcConnection> connection_;
  bool is_connecting_ = false;
  Error connect_error_;
  MonotonicTime next_connect_time_;
  MonotonicTime first_unanswered_call_time_;
  Signal connect_finished_;
  TaskScope tasks_;
};

// Clients live as long as the pool.
class RpcClientPool {
 public:
  RpcClientPool(Runtime& runtime, RpcDispatcher& dispatcher) : runtime_(runtime), dispatcher_(dispatcher) {}

  // Each `connection_index` is a separate connection.
  RpcClient& get_client(const std::string& address, ChannelClass channel_class, uint32_t connection_index = 0,
                        const std::string& peer_name = {});

 private:
  Runtime& runtime_;
  RpcDispatcher& dispatcher_;
  std::map<std::tuple<std::string, ChannelClass, uint32_t, std::string>, RpcClient, std::less<>> clients_;
};

}  // namespace tidemark
