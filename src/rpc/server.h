// Accepts connections and serves their requests.
#pragma once

#include <map>
#include <memory>

#include "rpc/connection.h"

namespace tidemark {

// Destruction closes the accepted connections.
class RpcServer {
 public:
  RpcServer(Runtime& runtime, RpcDispatcher& dispatcher) : runtime_(runtime), dispatcher_(dispatcher) {}
  RpcServer(const RpcServer&) = delete;
  ~RpcServer();

  Status listen(const std::string& address);

 private:
  void accept_channel(std::unique_ptr<Channel> channel);

  Runtime& runtime_;
  RpcDispatcher& dispatcher_;
  uint64_t next_connection_id_ = 0;
  std::map<uint64_t, std::shared_ptr<RpcConnection>> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tidemark
