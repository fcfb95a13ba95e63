#include "support/simulated_network.h"

#include <algorithm>
#include <deque>

#include "io/network/cluster_version.h"

namespace tidemark {
namespace {

constexpr Duration kRetransmissionInterval = 200ms;
constexpr int kHandshakeRoundTrips = 3;
constexpr uint64_t kPacketBytes = 9000;

}  // namespace

// One end of a connection. A packet is a message, or nullopt for the closure.
struct SimulatedNetwork::Endpoint {
  NodeIdentity identity;
  NodeIdentity peer_identity;
  ProcessPointer process;
  std::weak_ptr<Endpoint> peer;
  uint64_t connection_id = 0;
  NodeVersion announced_version = identity.version->describe_node();
  // Shared, so that a callback survives the destruction of its channel.
  std::shared_ptr<std::function<void(Buffer)>> on_message;
  std::function<void(Error)> on_close;
  std::deque<std::optional<Buffer>> inbox;
  bool is_closed = false;
  bool is_abandoned = false;
  bool drops_messages = false;
  Duration transmission_end_time{};
  Duration last_arrival_time{};  // Of the packets that this end has sent.
};

class SimulatedNetwork::SimulatedChannel final : public Channel {
 public:
  SimulatedChannel(SimulatedNetwork& network, EndpointPointer endpoint, EndpointPointer peer)
      : network_(network),
        endpoint_(std::move(endpoint)),
        peer_(std::move(peer)),
        peer_identity_{.role = peer_->identity.role,
                       .name = peer_->identity.name,
                       .direction = peer_->identity.direction,
                       .version = peer_->announced_version} {}
  ~SimulatedChannel() override {
    if (!endpoint_->is_abandoned) network_.send_packet(endpoint_, std::nullopt);
    endpoint_->is_closed = true;
    endpoint_->on_message = nullptr;
    endpoint_->on_close = nullptr;
  }

  void set_responder(Responder responder) override { responder_ = std::move(responder); }

  void start(std::function<void(Buffer)> on_message, std::function<void(Error)> on_close) override {
    endpoint_->on_message = std::make_shared<std::function<void(Buffer)>>([this, on_message](Buffer message) {
      std::optional<BufferChain> reply = responder_ ? responder_(message) : std::nullopt;
      if (reply) return send(std::move(*reply));
      on_message(std::move(message));
    });
    endpoint_->on_close = std::move(on_close);
    network_.schedule_delivery(endpoint_, 0us);
  }

  void send(BufferChain message) override {
    TIDEMARK_CHECK(get_total_size(message) <= kMaximumMessageBytes, "message_bytes={}", get_total_size(message));
    if (endpoint_->is_closed || endpoint_->process->is_dead()) return;
    network_.send_message(endpoint_, concatenate_buffers(message));
  }

  const PeerIdentity& get_peer() const override { return peer_identity_; }

 private:
  SimulatedNetwork& network_;
  EndpointPointer endpoint_;
  EndpointPointer peer_;
  PeerIdentity peer_identity_;
  Responder responder_;
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, std::string address) : network_(network), address_(std::move(address)) {}
  ~SimulatedListener() override { network_.listeners_.erase(address_); }

 private:
  SimulatedNetwork& network_;
  std::string address_;
};

class SimulatedNetwork::ProcessNetwork final : public Network {
 public:
  ProcessNetwork(SimulatedNetwork& network, NodeIdentity identity, ProcessPointer process)
      : network_(network), identity_(std::move(identity)), process_(std::move(process)) {}

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelClass /*channel_class*/) override {
    return network_.connect(identity_, process_, std::move(address));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           std::function<void(std::unique_ptr<Channel>)> on_accept) override {
    if (!network_.listeners_.try_emplace(address, identity_, process_, std::move(on_accept)).second) {
      return make_error(ErrorCode::kAlreadyExists, "address={} is in use", address);
    }
    network_.address_owners_[address] = identity_;
    return std::make_unique<SimulatedListener>(network_, address);
  }

 private:
  SimulatedNetwork& network_;
  NodeIdentity identity_;
  ProcessPointer process_;
};

std::unique_ptr<Network> SimulatedNetwork::attach_process(NodeIdentity identity, ProcessPointer process) {
  return std::make_unique<ProcessNetwork>(*this, std::move(identity), std::move(process));
}

void SimulatedNetwork::block_traffic(const std::string& sender, const std::string& receiver) {
  blocked_routes_.emplace(sender, receiver);
}

void SimulatedNetwork::unblock_traffic(const std::string& sender, const std::string& receiver) {
  const bool was_blocked = !blocked_routes_.extract({sender, receiver}).empty();
  TIDEMARK_CHECK(was_blocked, "traffic from sender={} to receiver={} is not blocked", sender, receiver);
  for (const EndpointPointer& endpoint : list_endpoints()) {
    if (endpoint->inbox.empty()) continue;
    schedule_delivery(endpoint, scheduler_.get_random().draw_duration(0us, kRetransmissionInterval));
  }
}

bool SimulatedNetwork::is_blocked(const NodeIdentity& sender, const NodeIdentity& receiver) const {
  return sender.name != receiver.name && std::ranges::any_of(blocked_routes_, [&](const auto& route) {
           return sender.matches_pattern(route.first) && receiver.matches_pattern(route.second);
         });
}

void SimulatedNetwork::reset_channels(const std::string& first, const std::string& second, double probability) {
  for (const EndpointPointer& endpoint : list_endpoints()) {
    if (!endpoint->identity.matches_pattern(first) || !endpoint->peer_identity.matches_pattern(second) ||
        !scheduler_.get_random().draw_boolean(probability)) {
      continue;
    }
    for (const EndpointPointer& end : {endpoint, endpoint->peer.lock()}) {
      if (!end) continue;
      end->drops_messages = true;
      schedule_arrival(end, scheduler_.get_random().draw_duration(0us, 5ms), std::nullopt);
    }
  }
}

void SimulatedNetwork::abandon_channels(const std::string& node) {
  for (const EndpointPointer& endpoint : list_endpoints()) {
    if (endpoint->identity.name == node) endpoint->is_abandoned = true;
    if (endpoint->peer_identity.name == node) endpoint->drops_messages = true;
  }
}

const LinkConditions& SimulatedNetwork::get_conditions(const NodeIdentity& sender, const NodeIdentity& receiver) const {
  return sender.site == receiver.site ? local_conditions_ : wan_conditions_;
}

Task<> SimulatedNetwork::wait_for_delay(ProcessPointer process, Duration delay) {
  Signal expired;
  const auto timer = scheduler_.start_timer(delay, std::move(process), [&expired] { expired.notify_all(); });
  co_await expired.wait();
}

Task<Result<std::unique_ptr<Channel>>> SimulatedNetwork::connect(NodeIdentity identity, ProcessPointer process,
                                                                 std::string address) {
  for (int round_trip_count = 0; round_trip_count < kHandshakeRoundTrips;) {
    const auto owner = address_owners_.find(address);
    const NodeIdentity remote = owner == address_owners_.end() ? identity : owner->second;
    const LinkConditions& conditions = get_conditions(identity, remote);
    co_await wait_for_delay(process,
                            (2 * conditions.latency) + scheduler_.get_random().draw_duration(0us, conditions.jitter));
    const auto listener = listeners_.find(address);
    const bool is_listening = listener != listeners_.end() && !listener->second.process->is_dead();
    if (is_blocked(identity, remote) || is_blocked(remote, identity) ||
        (is_listening && listener->second.process->state == SimulatedProcess::State::kSuspended)) {
      co_await wait_for_delay(process, kRetransmissionInterval);
    } else if (is_listening) {
      ++round_trip_count;
    } else {
      co_return make_error(ErrorCode::kUnavailable, "connection to address={} refused", address);
    }
  }
  const NodeIdentity& server = listeners_.at(address).identity;
  CO_RETURN_IF_ERROR(check_peer_version(identity.role, identity.version->describe_node(), server.role,
                                        server.version->describe_node()));
  co_return create_connection(identity, process, address);
}

std::unique_ptr<Channel> SimulatedNetwork::create_connection(const NodeIdentity& identity,
                                                             const ProcessPointer& process,
                                                             const std::string& address) {
  const ListenerEntry& listener = listeners_.at(address);
  const auto client = std::make_shared<Endpoint>(identity, listener.identity, process);
  const auto server = std::make_shared<Endpoint>(listener.identity, identity, listener.process, client);
  client->peer = server;
  client->connection_id = server->connection_id = ++connection_count_;
  endpoints_.insert(endpoints_.end(), {client, server});
  scheduler_.schedule(0us, server->process, [this, address, client, server] {
    auto channel = std::make_unique<SimulatedChannel>(*this, server, client);
    const auto entry = listeners_.find(address);
    if (entry != listeners_.end()) entry->second.on_accept(std::move(channel));
  });
  return std::make_unique<SimulatedChannel>(*this, client, server);
}

void SimulatedNetwork::send_message(const EndpointPointer& sender, const Buffer& message) {
  if (!interceptor_) return send_packet(sender, message);
  interceptor_({sender->identity, sender->peer_identity, sender->connection_id, message,
                [this, sender, message] { send_packet(sender, message); }});
}

void SimulatedNetwork::send_packet(const EndpointPointer& sender, std::optional<Buffer> message) {
  const EndpointPointer receiver = sender->peer.lock();
  if (!receiver) return;
  SeededRandom& random = scheduler_.get_random();
  const LinkConditions& conditions = get_conditions(sender->identity, receiver->identity);
  const auto draw_extra_delay = [&] { return random.draw_duration(0us, conditions.maximum_extra_delay); };
  const Duration now = scheduler_.get_time();
  const uint64_t byte_count = message ? message->size() : 0;
  sender->transmission_end_time =
      std::max(now, sender->transmission_end_time) + Duration(byte_count * 1'000'000 / conditions.bytes_per_second);
  if (conditions.node_bytes_per_second && sender->identity.name != receiver->identity.name) {
    Duration& end_time = reception_end_times_[{receiver->identity.name, sender->identity.site}];
    end_time = std::max(now, end_time) + Duration(byte_count * 1'000'000 / *conditions.node_bytes_per_second);
    // TCP shares a link among connections, so a single packet does not wait for the queues of the others.
    if (byte_count > kPacketBytes) sender->transmission_end_time = std::max(sender->transmission_end_time, end_time);
  }
  if (const auto limit = reception_limits_.find(receiver->identity.name);
      limit != reception_limits_.end() && sender->identity.name != limit->first) {
    std::map<uint64_t, Duration>& end_times = limit->second.end_times;
    std::erase_if(end_times, [now](const auto& entry) { return entry.second <= now; });
    const uint64_t queue_id = limit->second.has_single_queue ? 0 : sender->connection_id;
    Duration& end_time = end_times.try_emplace(queue_id, now).first->second;
    end_time += Duration(byte_count * end_times.size() * 1'000'000 / limit->second.bytes_per_second);
    sender->transmission_end_time = std::max(sender->transmission_end_time, end_time);
  }
  Duration arrival_time =
      sender->transmission_end_time + conditions.latency + random.draw_duration(0us, conditions.jitter);
  for (const auto& [pattern, faults] : sender_faults_) {
    if (!sender->identity.matches_pattern(pattern)) continue;
    arrival_time += faults.delay + (random.draw_boolean(faults.loss_probability) ? kRetransmissionInterval : 0us);
  }
  if (random.draw_boolean(conditions.stall_probability)) arrival_time += draw_extra_delay();
  arrival_time = sender->last_arrival_time = std::max(arrival_time, sender->last_arrival_time);
  if (message && random.draw_boolean(conditions.duplicate_probability)) {
    schedule_arrival(receiver, arrival_time - now + draw_extra_delay(), message);
  }
  if (message && random.draw_boolean(conditions.reorder_probability)) arrival_time += draw_extra_delay();
  schedule_arrival(receiver, arrival_time - now, std::move(message));
}

void SimulatedNetwork::schedule_arrival(const EndpointPointer& receiver, Duration delay,
                                        std::optional<Buffer> message) {
  // A dead or closed receiver has no events of its own, but its host still answers with a reset.
  const bool is_reset = receiver->is_closed || receiver->process->is_dead();
  scheduler_.schedule(delay, is_reset ? nullptr : receiver->process, [this, receiver, message = std::move(message)] {
    const bool was_empty = receiver->inbox.empty();
    receiver->inbox.push_back(message);
    if (was_empty) deliver_packets(receiver);
  });
}

void SimulatedNetwork::schedule_delivery(const EndpointPointer& receiver, Duration delay) {
  scheduler_.schedule(delay, receiver->process->is_dead() ? nullptr : receiver->process,
                      [this, receiver] { deliver_packets(receiver); });
}

void SimulatedNetwork::deliver_packets(const EndpointPointer& receiver) {
  while (!receiver->inbox.empty() && !is_blocked(receiver->peer_identity, receiver->identity)) {
    const bool is_reset = receiver->is_closed || receiver->process->is_dead();
    if (!is_reset && !receiver->on_message) return;
    std::optional<Buffer> packet = std::move(receiver->inbox.front());
    receiver->inbox.pop_front();
    if (is_reset) {
      if (packet) send_packet(receiver, std::nullopt);
    } else if (!packet) {
      receiver->is_closed = true;
      std::exchange(receiver->on_close, nullptr)(Error{ErrorCode::kUnavailable, "the connection was closed"});
    } else if (!receiver->drops_messages) {
      const auto on_message = receiver->on_message;
      (*on_message)(std::move(*packet));
    }
  }
}

std::vector<SimulatedNetwork::EndpointPointer> SimulatedNetwork::list_endpoints() {
  endpoints_.remove_if([](const std::weak_ptr<Endpoint>& endpoint) { return endpoint.expired(); });
  return {endpoints_.begin(), endpoints_.end()};
}

}  // namespace tidemark
