#include "io/network/socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>

#include "io/execution/event_loop.h"
#include "io/files/io_vector.h"
#include "io/network/address.h"
#include "io/network/name_resolver.h"

namespace tidemark {

namespace asio = boost::asio;
using asio::ip::tcp;

// The system calls are made by the waiting coroutine, so that its cancellation leaves no operation in progress.
class PolledDescriptor {
 public:
  PolledDescriptor(EventLoop& loop, FileDescriptor descriptor)
      : descriptor_(std::move(descriptor)), watch_(loop, descriptor_.get()) {}

  int get() const { return descriptor_.get(); }
  EventLoop::Watch& get_watch() { return watch_; }
  FileDescriptor release() {
    watch_.unregister_events(EPOLLIN | EPOLLOUT);
    return std::move(descriptor_);
  }

 private:
  FileDescriptor descriptor_;
  EventLoop::Watch watch_;
};

namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kKeepaliveProbeCount = 6;
constexpr int kTcpRtoMinUsOption = 45;  // TCP_RTO_MIN_US, which Debian 12's headers lack.
constexpr mode_t kUnixSocketMode = 0660;

bool is_transient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

std::unexpected<Error> make_socket_error(std::string_view operation, std::string_view address, int error_number) {
  return make_error(ErrorCode::kUnavailable, "cannot {} address={}: {}", operation, address,
                    std::system_category().message(error_number));
}

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

bool select_congestion_control(int descriptor, std::string_view algorithm) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) == 0;
}

// Accepted sockets inherit the options of the listening one.
FileDescriptor open_tcp_socket(const tcp::endpoint& endpoint) {
  FileDescriptor descriptor(socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  if (!descriptor.is_valid()) return descriptor;
  set_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(descriptor.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  // Inside a site, BBR's pacing timers only cost CPU. The system's default stays if it does not permit cubic.
  select_congestion_control(descriptor.get(), "cubic");
  return descriptor;
}

Task<Result<FileDescriptor>> connect_endpoint(EventLoop& loop, tcp::endpoint endpoint, std::string address) {
  FileDescriptor descriptor = open_tcp_socket(endpoint);
  if (!descriptor.is_valid() ||
      (connect(descriptor.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
    co_return make_socket_error("connect to", address, errno);
  }
  PolledDescriptor polled(loop, std::move(descriptor));
  co_await polled.get_watch().wait_until_writable();
  int error_number = 0;
  socklen_t length = sizeof(error_number);
  getsockopt(polled.get(), SOL_SOCKET, SO_ERROR, &error_number, &length);
  if (error_number != 0) co_return make_socket_error("connect to", address, error_number);
  co_return polled.release();
}

Result<tcp::endpoint> resolve_address_blocking(const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort target, parse_host_and_port(address));
  ASSIGN_OR_RETURN(const TcpEndpoints endpoints, resolve_blocking(target));
  if (is_local_address(address)) return endpoints.front();
  // Debian's /etc/hosts maps the machine's own name to 127.0.1.1.
  const auto endpoint =
      std::ranges::find_if(endpoints, [](const tcp::endpoint& entry) { return !entry.address().is_loopback(); });
  if (endpoint != endpoints.end()) return *endpoint;
  return make_error(ErrorCode::kInvalidArgument,
                    "address={} resolves to the loopback address {} on this machine, where no other machine can "
                    "connect; use the machine's IP address, or correct /etc/hosts",
                    address, endpoints.front().address().to_string());
}

Result<FileDescriptor> bind_tcp_socket(const std::string& address) {
  ASSIGN_OR_RETURN(const tcp::endpoint endpoint, resolve_address_blocking(address));
  FileDescriptor descriptor = open_tcp_socket(endpoint);
  if (!descriptor.is_valid() || bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0) {
    return make_socket_error("listen on", address, errno);
  }
  return descriptor;
}

// A socket file that refuses connections was left behind by a killed process.
void remove_stale_socket(const asio::local::stream_protocol::endpoint& endpoint) {
  struct stat status{};
  if (lstat(endpoint.path().c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return;
  const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
  if (connect(probe.get(), endpoint.data(), endpoint.size()) != 0 && errno == ECONNREFUSED) {
    unlink(endpoint.path().c_str());
  }
}

Result<asio::local::stream_protocol::endpoint> create_unix_endpoint(const std::string& path) {
  constexpr size_t kMaximumPathBytes = sizeof(sockaddr_un::sun_path) - 1;
  if (path.empty() || path.size() > kMaximumPathBytes) {
    return make_error(ErrorCode::kInvalidArgument, "Unix socket path=\"{}\" must have 1 to {} bytes", path,
                      kMaximumPathBytes);
  }
  return asio::local::stream_protocol::endpoint(path);
}

// It never waits: a full backlog is an error.
Result<FileDescriptor> connect_unix_socket(const std::string& path) {
  ASSIGN_OR_RETURN(const auto endpoint, create_unix_endpoint(path));
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
  if (descriptor.is_valid() && connect(descriptor.get(), endpoint.data(), endpoint.size()) == 0) return descriptor;
  return make_socket_error("connect to", path, errno);
}

Result<FileDescriptor> bind_unix_socket(const std::string& path) {
  ASSIGN_OR_RETURN(const auto endpoint, create_unix_endpoint(path));
  remove_stale_socket(endpoint);
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
  // Nobody can connect before listen, so the initial mode is harmless.
  if (!descriptor.is_valid() || bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0 ||
      chmod(path.c_str(), kUnixSocketMode) != 0) {
    return make_socket_error("listen on", path, errno);
  }
  return descriptor;
}

}  // namespace

Task<Result<std::unique_ptr<Socket>>> Socket::connect(EventLoop& loop, std::string address) {
  if (const std::optional<std::string> path = get_unix_socket_path(address)) {
    CO_ASSIGN_OR_RETURN(FileDescriptor descriptor, connect_unix_socket(*path));
    co_return std::make_unique<Socket>(loop, std::move(descriptor), address);
  }
  CO_ASSIGN_OR_RETURN(const auto endpoints, co_await resolve_address(loop, address));
  Error last_error;
  for (const tcp::endpoint& endpoint : endpoints) {
    Result<FileDescriptor> descriptor = co_await connect_endpoint(loop, endpoint, address);
    if (descriptor) co_return std::make_unique<Socket>(loop, std::move(*descriptor), address);
    last_error = descriptor.error();
  }
  co_return std::unexpected(last_error);
}

Socket::Socket(EventLoop& loop, FileDescriptor descriptor, std::string peer_address)
    : descriptor_(std::make_unique<PolledDescriptor>(loop, std::move(descriptor))),
      peer_address_(std::move(peer_address)) {}

Socket::~Socket() = default;

Task<Result<size_t>> Socket::read_some(MutableByteSpan destination) {
  while (true) {
    co_await wait_until_readable();
    if (Result<size_t> byte_count = try_read(destination); !byte_count || *byte_count > 0) co_return byte_count;
  }
}

Signal::Awaiter Socket::wait_until_readable() { return descriptor_->get_watch().wait_until_readable(); }

Result<size_t> Socket::try_read(MutableByteSpan destination) {
  const ssize_t count = recv(descriptor_->get(), destination.data(), destination.size(), 0);
  if (count > 0) return count;
  if (count == 0) return make_error(ErrorCode::kUnavailable, "connection with peer={} was closed", peer_address_);
  if (is_transient(errno)) return 0;
  return make_connection_error(errno);
}

std::unique_ptr<SocketReader> Socket::start_reader(SocketReader::Threshold threshold) {
  descriptor_->get_watch().unregister_events(EPOLLIN);
  return SocketReader::start(descriptor_->get_watch().get_loop(), descriptor_->get(), threshold);
}

Task<Status> Socket::write_all(std::span<const ByteSpan> parts) {
  IoVector remainder(parts);
  while (!remainder.is_empty()) {
    const std::span<iovec> elements = remainder.get_next_elements();
    const msghdr message{.msg_iov = elements.data(), .msg_iovlen = elements.size()};
    const ssize_t count = sendmsg(descriptor_->get(), &message, MSG_NOSIGNAL);
    if (count >= 0) {
      remainder.consume_bytes(count);
    } else if (is_transient(errno)) {
      co_await descriptor_->get_watch().wait_until_writable();
    } else {
      co_return make_connection_error(errno);
    }
  }
  co_return {};
}

void Socket::try_write(ByteSpan bytes) { send(descriptor_->get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); }

void Socket::shut_down() { shutdown(descriptor_->get(), SHUT_RDWR); }

bool Socket::is_readable() const {
  pollfd request{.fd = descriptor_->get(), .events = POLLIN};
  return poll(&request, 1, 0) != 0;
}

bool Socket::is_closed() const {
  pollfd request{.fd = descriptor_->get(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

int Socket::get_peer_process_id() const {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  return getsockopt(descriptor_->get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length) == 0 ? credentials.pid : 0;
}

void Socket::set_user_timeout(Duration timeout) {
  set_option(descriptor_->get(), IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

void Socket::set_minimum_retransmission_timeout(Duration timeout) {
  set_option(descriptor_->get(), IPPROTO_TCP, kTcpRtoMinUsOption, static_cast<int>(timeout / 1us));
}

Status Socket::set_congestion_control(std::string_view algorithm) {
  if (select_congestion_control(descriptor_->get(), algorithm)) return {};
  const int error_number = errno;
  return make_socket_error(fmt::format("select congestion_control={} for", algorithm), peer_address_, error_number);
}

void Socket::move_to_loop(EventLoop& loop) {
  descriptor_ = std::make_unique<PolledDescriptor>(loop, descriptor_->release());
}

int Socket::get_descriptor() const { return descriptor_->get(); }

FileDescriptor Socket::release_descriptor() { return descriptor_->release(); }

std::unexpected<Error> Socket::make_connection_error(int error_number) const {
  return make_error(ErrorCode::kUnavailable, "connection with peer={} failed: {}", peer_address_,
                    std::system_category().message(error_number));
}

Result<FileDescriptor> open_listener(const std::string& address) {
  const std::optional<std::string> path = get_unix_socket_path(address);
  ASSIGN_OR_RETURN(FileDescriptor descriptor, path ? bind_unix_socket(*path) : bind_tcp_socket(address));
  if (listen(descriptor.get(), SOMAXCONN) != 0) return make_socket_error("listen on", address, errno);
  return descriptor;
}

bool is_listening(const std::string& address) {
  asio::io_context context;
  boost::system::error_code error;
  if (const std::optional<std::string> path = get_unix_socket_path(address)) {
    return !asio::local::stream_protocol::socket(context).connect(*path, error);
  }
  const Result<tcp::endpoint> endpoint = resolve_address_blocking(address);
  return endpoint && !tcp::socket(context).connect(*endpoint, error);
}

Result<std::unique_ptr<ListeningSocket>> ListeningSocket::open(EventLoop& loop, const std::string& address) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, open_listener(address));
  return std::make_unique<ListeningSocket>(loop, std::move(descriptor), address);
}

ListeningSocket::ListeningSocket(EventLoop& loop, FileDescriptor descriptor, std::string address)
    : loop_(loop),
      descriptor_(std::make_unique<PolledDescriptor>(loop, std::move(descriptor))),
      address_(std::move(address)) {}

ListeningSocket::~ListeningSocket() {
  if (const std::optional<std::string> path = get_unix_socket_path(address_)) unlink(path->c_str());
}

Task<Result<std::unique_ptr<Socket>>> ListeningSocket::accept() {
  while (true) {
    co_await descriptor_->get_watch().wait_until_readable();
    tcp::endpoint peer;
    auto length = static_cast<socklen_t>(peer.capacity());
    FileDescriptor descriptor(accept4(descriptor_->get(), peer.data(), &length, kSocketFlags));
    if (descriptor.is_valid()) {
      std::string peer_address =
          peer.data()->sa_family == AF_UNIX ? address_ : fmt::format("{}:{}", peer.address().to_string(), peer.port());
      co_return std::make_unique<Socket>(loop_, std::move(descriptor), std::move(peer_address));
    }
    if (!is_transient(errno) && errno != ECONNABORTED) co_return make_socket_error("accept on", address_, errno);
  }
}

}  // namespace tidemark
