// The source appliances through which a host reaches the recovery site, and their health.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "rpc/client.h"
#include "rpc/connection_balancer.h"

namespace tidemark::splitter {

// One appliance's connections. A reply may take long on a congested link, so silence alone proves nothing: the
// relay is pinged then, and if that fails too, its calls fail with kUnavailable.
class RelayClient : public RpcCaller {
 public:
  RelayClient(Runtime& runtime, RpcClientPool& clients, std::string address);

  // A reply from the recovery site ends the suspicion; a retryable error raises it.
  Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) override;

  // Returns nullopt if the relay does not answer in time.
  Task<std::optional<uint64_t>> fetch_load();
  void close_idle_connections();
  // Returns the payload bytes of the requests and replies since the previous call.
  uint64_t take_transferred_bytes() { return std::exchange(transferred_bytes_, 0); }

  const std::string& get_address() const { return address_; }
  bool is_suspected() const { return is_suspected_; }
  void mark_unresponsive() { is_suspected_ = true; }
  // When a reply from the recovery site last arrived.
  MonotonicTime get_last_answer_time() const { return last_answer_time_; }

 private:
  Task<Result<IncomingMessage>> run_call(MethodId method_id, OutgoingMessage request, Duration timeout);
  Task<> monitor_liveness();

  Runtime& runtime_;
  std::string address_;
  RpcClientPool& clients_;
  ConnectionBalancer bulk_connections_;
  RpcClient& control_client_;
  bool is_suspected_ = false;
  uint64_t transferred_bytes_ = 0;
  MonotonicTime last_answer_time_;
  MonotonicTime last_reply_time_ = MonotonicTime::min();  // Also of a ping, or the start of the only call.
  TaskScope calls_;
  TaskScope monitor_;
};

// A host uses this many relays while they are fast.
inline constexpr size_t kPreferredRelayCount = 2;

// Relays live as long as the pool. Every few seconds, a busy host compares its preferred relays with a random other
// one, and replaces the more loaded of them if that evens out their loads.
class RelayPool {
 public:
  RelayPool(Runtime& runtime, RpcClientPool& clients);

  // An empty list is ignored.
  void set_addresses(const std::vector<std::string>& addresses);
  // In the order of preference, which differs between hosts.
  const std::vector<RelayClient*>& list_relays() const { return current_; }

  // Returns the preferred relays in turn. It avoids suspected ones and `avoided`, unless there is no other.
  RelayClient& select_relay(const RelayClient* avoided = nullptr);

  // Repeats an idempotent request, with growing timeouts, until it succeeds or fails with an error that is not
  // retryable. The relay extends a timeout while the request makes progress.
  template <typename Request>
  Task<Result<ReplyWithPayload<typename Request::Reply>>> call_until_answered(Request request, Duration timeout,
                                                                              BufferChain payload = {}) {
    const RelayClient* failed_relay = nullptr;
    for (Duration delay = kInitialRetryDelay;; delay = std::min(2 * delay, kMaximumRetryDelay)) {
      RelayClient& relay = select_relay(failed_relay);
      auto result = co_await relay.call_for_payload(request, timeout, payload);
      if (result || !is_retryable(result.error())) co_return result;
      if (result.error().code == ErrorCode::kTimeout) timeout = std::min(2 * timeout, kMaximumTimeout);
      failed_relay = &relay;
      co_await sleep_for(runtime_, delay);
    }
  }

 private:
  static constexpr Duration kInitialRetryDelay = 10ms;
  static constexpr Duration kMaximumRetryDelay = 250ms;
  static constexpr Duration kMaximumTimeout = 30s;

  Task<> maintain_relays();
  Task<> compare_loads(uint64_t host_bytes_per_second);

  Runtime& runtime_;
  RpcClientPool& clients_;
  std::map<std::string, RelayClient> relays_;
  std::vector<RelayClient*> current_;
  uint64_t next_index_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
