#include "io/system_network.h"

#include <list>
#include <thread>

#include "base/log.h"
#include "io/channel_framing.h"
#include "io/event_loop.h"
#include "io/stream_server.h"
#include "io/thread_priority.h"
#include "io/tls_channel.h"

namespace tidemark {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kUserTimeout = 30s;
// The loss of a batch's last packet delays every later commit by this. It exceeds the 40 ms of a delayed ACK.
constexpr Duration kMinimumRetransmissionTimeout = 50ms;
constexpr size_t kMaximumHandshakeCount = 1024;
constexpr long kMaximumChannelCount = 8192;
constexpr unsigned kMaximumIoThreadCount = 4;

// A copy of the pointer is held by each user, so that use_count counts them.
using UsageToken = std::shared_ptr<void>;

UsageToken create_usage_token() { return std::make_shared<bool>(); }

void configure_bulk_thread() { configure_background_thread("io"); }

void configure_grant_thread() {
  pthread_setname_np(pthread_self(), "grant");
  configure_foreground_thread();
}

enum class ChannelEnd : uint8_t { kConnecting, kAccepting };

// An event loop on its own thread. Destruction runs the callbacks that were posted before.
class IoThread {
 public:
  explicit IoThread(void (*configure_thread)())
      : thread_([this, configure_thread] {
          configure_thread();
          loop_.run_until(is_stopped_);
        }) {}
  ~IoThread() {
    loop_.post([this] { is_stopped_ = true; });
    thread_.join();
  }

  EventLoop& get_loop() { return loop_; }
  const UsageToken& get_usage_token() const { return usage_token_; }
  long get_channel_count() const { return usage_token_.use_count() - 1; }

 private:
  EventLoop loop_;
  UsageToken usage_token_ = create_usage_token();
  bool is_stopped_ = false;
  std::thread thread_;
};

class SystemNetwork final : public Network {
 public:
  explicit SystemNetwork(SystemRuntime& runtime) : runtime_(runtime) {}

  WallTime get_certificate_expiry_time() override { return runtime_.get_credentials().get_expiry_time(); }

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelClass channel_class) override {
    CO_ASSIGN_OR_RETURN(auto socket, co_await Socket::connect(runtime_.get_event_loop(), address));
    auto stream = std::make_unique<TlsStream>(std::move(socket));
    CO_RETURN_IF_ERROR(co_await stream->run_client_handshake(runtime_.get_credentials(), std::nullopt));
    CO_RETURN_IF_ERROR(stream->verify_peer_is_appliance());
    // If the write fails because the server refused the certificate, the read returns the server's alert.
    const Status write_status = co_await write_preamble(*stream, channel_class);
    CO_RETURN_IF_ERROR(co_await read_preamble(*stream));
    CO_RETURN_IF_ERROR(write_status);
    co_return create_channel(std::move(stream), channel_class, ChannelEnd::kConnecting);
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           std::function<void(std::unique_ptr<Channel>)> on_accept) override {
    RETURN_IF_ERROR(runtime_.get_credentials().get_context());
    return StreamServer::start(runtime_, address, kMaximumHandshakeCount,
                               [this, on_accept](StreamServer& server, std::unique_ptr<Socket> socket) {
                                 return serve_handshake(server, std::move(socket), on_accept);
                               });
  }

 private:
  Task<> serve_handshake(StreamServer& server, std::unique_ptr<Socket> socket,
                         std::function<void(std::unique_ptr<Channel>)> on_accept) {
    Result<std::unique_ptr<Channel>> channel = co_await accept_channel(server, std::move(socket));
    if (channel) {
      on_accept(std::move(*channel));
    } else {
      server.log_refusal(channel.error());
    }
  }

  Task<Result<std::unique_ptr<Channel>>> accept_channel(StreamServer& server, std::unique_ptr<Socket> socket) {
    if (count_channels() >= kMaximumChannelCount) {
      co_return make_error(ErrorCode::kLimitExceeded, "channel_limit={} is reached", kMaximumChannelCount);
    }
    auto stream = std::make_unique<TlsStream>(std::move(socket));
    const StreamServer::EvictionGuard guard(server, *stream, kHandshakeTimeout);
    CO_RETURN_IF_ERROR(co_await stream->run_server_handshake(runtime_.get_credentials(), ClientCertificate::kRequired));
    CO_RETURN_IF_ERROR(stream->get_peer_identity());
    const Result<ChannelClass> channel_class = co_await read_preamble(*stream);
    // An incompatible peer gets the preamble too, so that it can report both versions.
    const Status write_status = co_await write_preamble(*stream, channel_class.value_or(ChannelClass::kControl));
    CO_RETURN_IF_ERROR(channel_class);
    CO_RETURN_IF_ERROR(write_status);
    co_return create_channel(std::move(stream), *channel_class, ChannelEnd::kAccepting);
  }

  Result<std::unique_ptr<Channel>> create_channel(std::unique_ptr<TlsStream> stream, ChannelClass channel_class,
                                                  ChannelEnd end) {
    ASSIGN_OR_RETURN(PeerIdentity peer, stream->get_peer_identity());
    stream->get_socket().set_user_timeout(kUserTimeout);
    stream->get_socket().set_minimum_retransmission_timeout(kMinimumRetransmissionTimeout);
    if (channel_class == to_wan_class(channel_class)) select_wan_congestion_control(stream->get_socket());
    EventLoop& loop = runtime_.get_event_loop();
    if (channel_class == ChannelClass::kGrant && end == ChannelEnd::kAccepting) {
      if (!grant_thread_) grant_thread_.emplace(configure_grant_thread);
      return create_tls_channel(loop, grant_thread_->get_loop(), std::move(stream), std::move(peer),
                                control_usage_token_);
    }
    if (!is_bulk_class(channel_class)) {
      return create_tls_channel(loop, loop, std::move(stream), std::move(peer), control_usage_token_);
    }
    IoThread& thread = select_io_thread();
    return create_tls_channel(loop, thread.get_loop(), std::move(stream), std::move(peer), thread.get_usage_token());
  }

  // Cubic reduces its window after every loss: at 1% loss and 40 ms, a connection carries less than 1 MB/s.
  void select_wan_congestion_control(Socket& socket) {
    const Status status = socket.set_congestion_control("bbr");
    if (status || std::exchange(has_reported_missing_bbr_, true)) return;
    spdlog::warn(
        "bbr_unavailable error={}; run `modprobe tcp_bbr`, or packet loss between the sites stalls replication",
        status.error().message);
  }

  IoThread& select_io_thread() {
    const auto least_used = std::ranges::min_element(io_threads_, {}, &IoThread::get_channel_count);
    const bool is_unused = least_used != io_threads_.end() && least_used->get_channel_count() == 0;
    const unsigned thread_limit = std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaximumIoThreadCount);
    return is_unused || io_threads_.size() >= thread_limit ? *least_used
                                                           : io_threads_.emplace_back(configure_bulk_thread);
  }

  long count_channels() const {
    long channel_count = control_usage_token_.use_count() - 1;
    for (const IoThread& thread : io_threads_) channel_count += thread.get_channel_count();
    return channel_count;
  }

  SystemRuntime& runtime_;
  UsageToken control_usage_token_ = create_usage_token();
  std::list<IoThread> io_threads_;
  std::optional<IoThread> grant_thread_;
  bool has_reported_missing_bbr_ = false;
};

}  // namespace

std::unique_ptr<Network> create_system_network(SystemRuntime& runtime) {
  return std::make_unique<SystemNetwork>(runtime);
}

}  // namespace tidemark
