#include "io/network/stream_server.h"

#include "base/log.h"

namespace tidemark {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kLogInterval = 1s;

}  // namespace

StreamServer::EvictionGuard::EvictionGuard(StreamServer& server, ByteStream& stream, Duration timeout)
    : stream_(stream), timer_(server.runtime_.start_timer(timeout, [this] { evict_connection(); })) {
  server.guards_.push_back(*this);
}

void StreamServer::EvictionGuard::evict_connection() {
  unlink();
  stream_.shut_down();
}

Result<std::unique_ptr<StreamServer>> StreamServer::start(SystemRuntime& runtime, const std::string& address,
                                                          size_t connection_limit, Handler handler) {
  ASSIGN_OR_RETURN(auto listener, ListeningSocket::open(runtime.get_event_loop(), address));
  std::unique_ptr<StreamServer> server(new StreamServer(runtime, address, connection_limit, std::move(handler)));
  server->acceptor_.spawn(server->accept_connections(std::move(listener)));
  return server;
}

StreamServer::StreamServer(SystemRuntime& runtime, std::string address, size_t connection_limit, Handler handler)
    : runtime_(runtime),
      address_(std::move(address)),
      connection_limit_(connection_limit),
      handler_(std::move(handler)) {}

void StreamServer::stop_accepting() {
  acceptor_.cancel_all();
  while (!guards_.empty()) guards_.front().evict_connection();
}

void StreamServer::log_refusal(const Error& error) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (error.code == ErrorCode::kUnavailable || now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::warn("connection_refused address={} error=\"{}\"", address_, error.message);
}

Task<> StreamServer::accept_connections(std::unique_ptr<ListeningSocket> listener) {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener->accept();
    if (!socket) {
      log_refusal({ErrorCode::kLimitExceeded, socket.error().message});
      co_await sleep_for(runtime_, kAcceptRetryDelay);
      continue;
    }
    if (connection_count_ >= connection_limit_) {
      if (guards_.empty()) {
        log_refusal({ErrorCode::kLimitExceeded, fmt::format("connection_limit={} is reached", connection_limit_)});
        continue;
      }
      guards_.front().evict_connection();
    }
    connections_.spawn(serve_connection(std::move(*socket)));
  }
}

Task<> StreamServer::serve_connection(std::unique_ptr<Socket> socket) {
  ++connection_count_;
  co_await handler_(*this, std::move(socket));
  --connection_count_;
}

}  // namespace tidemark
