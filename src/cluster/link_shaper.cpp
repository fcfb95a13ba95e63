#include "cluster/link_shaper.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "io/network/address.h"
#include "io/network/socket.h"

namespace tidemark::cluster {
namespace {

constexpr size_t kShardCount = 4;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr auto kMaximumSleep = std::chrono::hours(1);

// What waits in the receive buffer is queueing delay that a real link would not add, so it is not left to autotuning.
constexpr int kReceiveBufferBytes = 256 << 10;

void configure_socket(const FileDescriptor& socket) {
  const int enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof(kReceiveBufferBytes));
  // Loopback has no congestion. Reno is always available, and does not spend CPU on pacing as BBR does.
  constexpr std::string_view kAlgorithm = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

Result<sockaddr_in> parse_ipv4_address(const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort parts, parse_host_and_port(address));
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(parts.port)};
  if (inet_pton(AF_INET, parts.host.c_str(), &result.sin_addr) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "address=\"{}\" is not of the form A.B.C.D:PORT", address);
  }
  return result;
}

FileDescriptor create_event() {
  FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  TIDEMARK_CHECK(event.is_valid(), "eventfd failed with errno={}", errno);
  return event;
}

}  // namespace

struct LinkShaper::Connection {
  Connection(FileDescriptor accepted_socket, const Route& accepted_route, BlockPool& pool)
      : route(accepted_route),
        client_descriptor(std::move(accepted_socket)),
        client{.descriptor = client_descriptor.get()},
        to_target(client, target, route.to_target, pool),
        to_client(target, client, route.to_client, pool) {}

  const Route& route;
  FileDescriptor client_descriptor;
  FileDescriptor target_descriptor;  // Invalid until the link is up.
  LinkSocket client;
  LinkSocket target;
  LinkFlow to_target;
  LinkFlow to_client;
};

// One thread and its connections.
class LinkShaper::Shard {
 public:
  Shard() : epoll_(epoll_create1(EPOLL_CLOEXEC)), wake_event_(create_event()) {
    TIDEMARK_CHECK(epoll_.is_valid(), "epoll_create1 failed with errno={}", errno);
    watch_socket(wake_socket_);
    thread_ = std::thread([this] { run_loop(); });
  }

  ~Shard() {
    modify_state([&] { is_stopping_ = true; });
    thread_.join();
  }

  void add_connection(FileDescriptor socket, const Route& route) {
    configure_socket(socket);
    modify_state([&] { watch_socket(connections_.emplace_back(std::move(socket), route, pool_).client); });
  }

  void set_link_state(bool is_up) {
    modify_state([&] {
      is_up_ = is_up;
      for (Connection& connection : connections_) {
        connection.to_target.reset_turn();
        connection.to_client.reset_turn();
      }
    });
  }

 private:
  void modify_state(const auto& modify) {
    const std::lock_guard lock(mutex_);
    modify();
    eventfd_write(wake_event_.get(), 1);
  }

  void watch_socket(LinkSocket& socket) {
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &socket}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.descriptor, &event) != 0) mark_events(socket, EPOLLERR);
  }

  static void mark_events(LinkSocket& socket, uint32_t events) {
    const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
    socket.has_hung_up |= has_failed || (events & EPOLLRDHUP) != 0;
    socket.is_readable |= socket.has_hung_up || (events & EPOLLIN) != 0;
    socket.is_writable |= has_failed || (events & EPOLLOUT) != 0;
  }

  // A failure surfaces as an error on the target socket.
  void connect_target(Connection& connection) {
    connection.target_descriptor = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    connection.target.descriptor = connection.target_descriptor.get();
    configure_socket(connection.target_descriptor);
    const sockaddr_in& address = connection.route.target;
    if (connect(connection.target.descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
        errno != EINPROGRESS) {
      mark_events(connection.target, EPOLLERR);
    }
    watch_socket(connection.target);
  }

  // Returns the time of the next action that does not wait for a socket event.
  LinkClock::time_point advance_connections() {
    const auto now = LinkClock::now();
    auto deadline = now + kMaximumSleep;
    if (!is_up_) {
      // A client that gave up during the outage was never seen by its target.
      connections_.remove_if([](const Connection& connection) {
        return !connection.target_descriptor.is_valid() && connection.client.has_hung_up;
      });
      return deadline;
    }
    for (Connection& connection : connections_) {
      if (!connection.target_descriptor.is_valid()) connect_target(connection);
      deadline = std::min({deadline, connection.to_target.advance_flow(now), connection.to_client.advance_flow(now)});
    }
    connections_.remove_if([](const Connection& connection) {
      return connection.to_target.is_finished() && connection.to_client.is_finished();
    });
    return deadline;
  }

  void run_loop() {
    prctl(PR_SET_TIMERSLACK, 1000);  // The default slack of 50 us would lengthen every delay.
    std::array<epoll_event, 256> events{};
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      const auto deadline = advance_connections();
      const int64_t timeout_ns = std::max(deadline - LinkClock::now(), LinkClock::duration()).count();
      const timespec timeout{.tv_sec = timeout_ns / std::nano::den, .tv_nsec = timeout_ns % std::nano::den};
      lock.unlock();
      const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
      TIDEMARK_CHECK(event_count >= 0 || errno == EINTR, "epoll_pwait2 failed with errno={}", errno);
      lock.lock();
      for (int index = 0; index < event_count; ++index) {
        mark_events(*static_cast<LinkSocket*>(events[index].data.ptr), events[index].events);
      }
    }
  }

  FileDescriptor epoll_;
  FileDescriptor wake_event_;  // Never read: under EPOLLET, every write raises an event.
  LinkSocket wake_socket_{.descriptor = wake_event_.get()};
  std::mutex mutex_;  // Guards the members below. The thread holds it except while it waits for events.
  bool is_up_ = false;
  bool is_stopping_ = false;
  BlockPool pool_;
  std::list<Connection> connections_;
  std::thread thread_;
};

LinkShaper::LinkShaper() : stop_event_(create_event()) {
  while (shards_.size() < kShardCount) shards_.push_back(std::make_unique<Shard>());
}

Result<std::unique_ptr<LinkShaper>> LinkShaper::start_shaper(const std::vector<LinkRoute>& routes,
                                                             const LinkSettings& settings) {
  std::unique_ptr<LinkShaper> shaper(new LinkShaper());
  for (const LinkRoute& route : routes) {
    ASSIGN_OR_RETURN(FileDescriptor listener, open_listener(route.listen_address));
    ASSIGN_OR_RETURN(const sockaddr_in target, parse_ipv4_address(route.target_address));
    const bool is_outbound = route.is_target_at_recovery_site;
    shaper->routes_.push_back({std::move(listener), target, is_outbound ? shaper->to_recovery_ : shaper->to_source_,
                               is_outbound ? shaper->to_source_ : shaper->to_recovery_});
  }
  shaper->apply_settings(settings);
  shaper->accept_thread_ = std::thread(&LinkShaper::accept_connections, shaper.get());
  return shaper;
}

LinkShaper::~LinkShaper() {
  eventfd_write(stop_event_.get(), 1);
  if (accept_thread_.joinable()) accept_thread_.join();
}

void LinkShaper::apply_settings(const LinkSettings& settings) {
  // No shard transmits between the old settings and the new ones.
  for (const auto& shard : shards_) shard->set_link_state(false);
  to_recovery_.apply_settings(settings);
  to_source_.apply_settings(settings);
  for (const auto& shard : shards_) shard->set_link_state(settings.is_up);
}

LinkTraffic LinkShaper::get_traffic() const {
  return {to_recovery_.get_transmitted_bytes(), to_source_.get_transmitted_bytes()};
}

void LinkShaper::accept_connections() {
  std::vector<pollfd> requests = {{.fd = stop_event_.get(), .events = POLLIN}};
  for (const Route& route : routes_) requests.push_back({.fd = route.listener.get(), .events = POLLIN});
  size_t accepted_count = 0;
  while (poll(requests.data(), requests.size(), -1) < 0 || requests.front().revents == 0) {
    for (const Route& route : routes_) {
      FileDescriptor socket(accept4(route.listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_valid()) {
        shards_[accepted_count++ % kShardCount]->add_connection(std::move(socket), route);
      } else if (errno != EAGAIN) {
        spdlog::warn("link_accept_failed errno={}", errno);
        std::this_thread::sleep_for(kAcceptRetryDelay);
      }
    }
  }
}

}  // namespace tidemark::cluster
