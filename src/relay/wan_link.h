// Distributes requests over the connections from one relay to one recovery appliance.
#pragma once

#include <array>
#include <string>

#include "control/peers/router.h"
#include "rpc/connection_balancer.h"

namespace tidemark {

// Each class has connections of its own, so it does not queue behind the others. See LinkUsage for the first two.
enum class BatchClass : uint8_t { kHeavy, kLight, kSynchronous };

// It queues nothing: the streams' credits bound what is in flight, and TCP paces it. See
// docs/internals/flow-control.md.
class WanLink {
 public:
  WanLink(Runtime& runtime, Router& router, std::string appliance, uint32_t connection_count);

  // Sends an AppendBatch request. Small batches have connections of their own.
  Task<Result<IncomingMessage>> send_batch(BatchClass batch_class, OutgoingMessage request);
  // Sends any other request. A large one has a large payload or reply.
  Task<Result<IncomingMessage>> send_request(MethodId method_id, OutgoingMessage request, bool is_large);
  // Whether the appliance has just answered a ping. Concurrent callers share one.
  Task<bool> confirm_reachability();

 private:
  struct ConnectionSet {
    uint32_t first_index = 0;
    ConnectionBalancer balancer;
    bool is_open = false;
  };

  RpcCaller& get_route(ChannelClass channel_class, uint32_t connection_index);
  Task<Result<IncomingMessage>> call_route(RpcCaller& route, MethodId method_id, OutgoingMessage request);
  Task<Result<IncomingMessage>> probe_connection(RpcCaller& route);
  Task<> open_connection(uint32_t connection_index);

  Runtime& runtime_;
  Router& router_;
  std::string appliance_;
  uint32_t connection_count_;
  std::array<ConnectionSet, 3> batch_connections_;  // By BatchClass.
  uint32_t large_request_count_ = 0;
  bool has_sent_synchronous_batch_ = false;  // A small one, which opens the connection for the first large one.
  Duration call_timeout_;
  Semaphore ping_mutex_;
  MonotonicTime next_ping_time_;
  bool is_reachable_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
