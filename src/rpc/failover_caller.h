// Calls any one of several equivalent servers.
#pragma once

#include <string>
#include <vector>

#include "rpc/client.h"

namespace tidemark {

// Keeps using one address, and moves to the next when a call fails with kUnavailable or kTimeout. It never repeats a
// call. Without addresses, every call fails with kFailedPrecondition.
class FailoverCaller : public RpcCaller {
 public:
  FailoverCaller(RpcClientPool& clients, std::vector<std::string> addresses, ChannelClass channel_class)
      : clients_(clients), addresses_(std::move(addresses)), channel_class_(channel_class) {}

  Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) override;
  // The client that the next call uses. There must be an address.
  RpcClient& get_current_client() { return clients_.get_client(addresses_.at(address_index_), channel_class_); }

 private:
  RpcClientPool& clients_;
  std::vector<std::string> addresses_;
  ChannelClass channel_class_;
  size_t address_index_ = 0;
};

}  // namespace tidemark
