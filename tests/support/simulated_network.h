// The network between simulated processes: latency, bandwidth, partitions, resets and misdelivered messages.
#pragma once

#include <list>
#include <map>
#include <set>

#include "io/network/network.h"
#include "support/scheduler.h"

namespace tidemark {

struct NodeIdentity {
  // `pattern` is a node name, a site name or "*".
  bool matches_pattern(const std::string& pattern) const {
    return pattern == "*" || pattern == name || pattern == site;
  }

  std::string name;
  Role role = Role::kAppliance;
  std::string site = "source";
  Direction direction = Direction::kForward;
  const Release* release = &get_release();
  std::shared_ptr<const ClusterVersion> version;  // Set by SimulatedRuntime.
};

struct LinkConditions {
  Duration latency = 50us;  // One way.
  Duration jitter = 50us;
  uint64_t bytes_per_second = 1'000'000'000;      // Per channel and direction.
  std::optional<uint64_t> node_bytes_per_second;  // Shared by all channels of this kind that a node receives on.
  // The next three apply to each message, and add up to `maximum_extra_delay`.
  double stall_probability = 0;    // Later messages of the channel wait for it.
  double reorder_probability = 0;  // Later messages overtake it.
  double duplicate_probability = 0;
  Duration maximum_extra_delay = 200ms;
};

// Applies to everything that a node sends.
struct SenderFaults {
  Duration delay{};
  double loss_probability = 0;  // A lost message and its channel wait for TCP's retransmission.
};

// As with TCP, a partition holds messages back until it ends. Must outlive the processes that use it.
class SimulatedNetwork {
 public:
  struct InterceptedMessage {
    const NodeIdentity& sender;
    const NodeIdentity& receiver;
    uint64_t connection_id = 0;
    Buffer bytes;
    Callback transmit;  // Sends the message. It may be called later, or never.
  };

  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}
  SimulatedNetwork(const SimulatedNetwork&) = delete;

  // Returns the view of one process.
  std::unique_ptr<Network> attach_process(NodeIdentity identity, ProcessPointer process);

  void set_local_conditions(const LinkConditions& conditions) { local_conditions_ = conditions; }
  void set_wan_conditions(const LinkConditions& conditions) { wan_conditions_ = conditions; }
  // `sender` is a node name, a site name or "*".
  void set_sender_faults(const std::string& sender, const SenderFaults& faults) { sender_faults_[sender] = faults; }
  // The busy connections to the node `receiver` get equal shares of `bytes_per_second`, or all wait in one queue.
  void limit_reception(const std::string& receiver, uint64_t bytes_per_second, bool has_single_queue = false) {
    reception_limits_[receiver] = {bytes_per_second, has_single_queue};
  }
  void remove_reception_limit(const std::string& receiver) { reception_limits_.erase(receiver); }

  // While one is set, it decides when each message is sent.
  void set_interceptor(std::function<void(InterceptedMessage)> interceptor) { interceptor_ = std::move(interceptor); }

  // `sender` and `receiver` are each a node name, a site name or "*". Each call needs its own unblock_traffic.
  void block_traffic(const std::string& sender, const std::string& receiver);
  void unblock_traffic(const std::string& sender, const std::string& receiver);
  bool is_blocked(const NodeIdentity& sender, const NodeIdentity& receiver) const;

  // Closes each channel between the two patterns with `probability`, and drops its undelivered messages.
  void reset_channels(const std::string& first, const std::string& second, double probability = 1);
  // Drops the undelivered messages of `node`. Its peers learn of the closure only when they send, as after a power
  // loss.
  void abandon_channels(const std::string& node);

 private:
  struct Endpoint;
  struct ListenerEntry {
    NodeIdentity identity;
    ProcessPointer process;
    std::function<void(std::unique_ptr<Channel>)> on_accept;
  };
  struct ReceptionLimit {
    uint64_t bytes_per_second = 0;
    bool has_single_queue = false;
    std::map<uint64_t, Duration> end_times;  // By connection.
  };
  class SimulatedChannel;
  class SimulatedListener;
  class ProcessNetwork;
  using EndpointPointer = std::shared_ptr<Endpoint>;

  const LinkConditions& get_conditions(const NodeIdentity& sender, const NodeIdentity& receiver) const;
  Task<> wait_for_delay(ProcessPointer process, Duration delay);
  Task<Result<std::unique_ptr<Channel>>> connect(NodeIdentity identity, ProcessPointer process, std::string address);
  std::unique_ptr<Channel> create_connection(const NodeIdentity& identity, const ProcessPointer& process,
                                             const std::string& address);
  void send_message(const EndpointPointer& sender, const Buffer& message);
  void send_packet(const EndpointPointer& sender, std::optional<Buffer> message);
  void schedule_arrival(const EndpointPointer& receiver, Duration delay, std::optional<Buffer> message);
  void schedule_delivery(const EndpointPointer& receiver, Duration delay);
  void deliver_packets(const EndpointPointer& receiver);
  std::vector<EndpointPointer> list_endpoints();

  Scheduler& scheduler_;
  LinkConditions local_conditions_;
  LinkConditions wan_conditions_{.latency = 20ms, .jitter = 1ms};
  std::map<std::string, SenderFaults> sender_faults_;
  std::map<std::string, ReceptionLimit> reception_limits_;
  std::multiset<std::pair<std::string, std::string>> blocked_routes_;
  std::map<std::string, ListenerEntry> listeners_;
  std::map<std::string, NodeIdentity> address_owners_;                           // Kept after the listener has closed.
  std::map<std::pair<std::string, std::string>, Duration> reception_end_times_;  // By receiver and sender's site.
  std::list<std::weak_ptr<Endpoint>> endpoints_;
  uint64_t connection_count_ = 0;
  std::function<void(InterceptedMessage)> interceptor_;
};

}  // namespace tidemark
