#include "io/network/system_network.h"

#include <map>
#include <thread>

#include "base/log.h"
#include "io/execution/io_thread_pool.h"
#include "io/execution/thread_priority.h"
#include "io/network/channel_framing.h"
#include "io/network/cluster_version.h"
#include "io/network/stream_server.h"
#include "io/tls/tls_channel.h"

namespace tidemark {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kUserTimeout = 30s;
// The loss of a batch's last packet delays every later commit by this. Linux keeps ACK delays below it.
constexpr Duration kMinimumRetransmissionTimeout = 10ms;
constexpr size_t kMaximumHandshakeCount = 1024;
constexpr long kMaximumChannelCount = 8192;
constexpr unsigned kMaximumIoThreadCount = 16;
constexpr size_t kMaximumGrantThreadCount = 4;
// Bulk channels have unequal loads. A grant thread polls, so a further one costs a whole core.
constexpr double kBulkThreadUtilization = 0.3;
constexpr double kGrantThreadUtilization = 0.7;

void configure_bulk_thread() { configure_background_thread("io"); }

void configure_grant_thread() {
  pthread_setname_np(pthread_self(), "grant");
  configure_foreground_thread();
}

enum class ChannelEnd : uint8_t { kConnecting, kAccepting };

size_t get_io_thread_limit() { return std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaximumIoThreadCount); }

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
    const NodeVersion own_version = runtime_.get_cluster_version().describe_node();
    const Status write_status = co_await write_preamble(*stream, {channel_class, own_version});
    CO_ASSIGN_OR_RETURN(const Preamble preamble, co_await read_peer_preamble(*stream, own_version));
    CO_RETURN_IF_ERROR(write_status);
    co_return create_channel(std::move(stream), channel_class, preamble.version, ChannelEnd::kConnecting);
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           std::function<void(std::unique_ptr<Channel>)> on_accept) override {
    RETURN_IF_ERROR(runtime_.get_credentials().get_context());
    return StreamServer::start(runtime_, address, kMaximumHandshakeCount,
                               [this, on_accept](StreamServer& server, std::unique_ptr<Socket> socket) {
                                 return serve_handshake(server, std::move(socket), on_accept);
                               });
  }

  std::vector<IncompatiblePeer> list_incompatible_peers() override {
    const MonotonicTime now = runtime_.get_monotonic_time();
    std::erase_if(version_refusals_, [now](const auto& entry) { return entry.second.expiry_time < now; });
    std::vector<IncompatiblePeer> peers;
    peers.reserve(version_refusals_.size());
    for (const auto& [name, refusal] : version_refusals_) peers.push_back(refusal.peer);
    return peers;
  }

 private:
  struct VersionRefusal {
    IncompatiblePeer peer;
    MonotonicTime expiry_time;
  };

  Task<Result<Preamble>> read_peer_preamble(TlsStream& stream, NodeVersion own_version) {
    // A running node connects again well within this time.
    constexpr Duration kRefusalLifetime = 10s;
    CO_ASSIGN_OR_RETURN(const Preamble preamble, co_await read_preamble(stream));
    CO_ASSIGN_OR_RETURN(const PeerIdentity peer, stream.get_peer_identity());
    CO_ASSIGN_OR_RETURN(const PeerIdentity own_identity, runtime_.get_credentials().get_identity());
    if (const Status status = check_peer_version(own_identity.role, own_version, peer.role, preamble.version);
        !status) {
      version_refusals_[peer.name] = {{peer, status.error().message}, runtime_.get_monotonic_time() + kRefusalLifetime};
      co_return std::unexpected(status.error());
    }
    version_refusals_.erase(peer.name);
    co_return preamble;
  }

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
    if (usage_token_.use_count() > kMaximumChannelCount) {
      co_return make_error(ErrorCode::kLimitExceeded, "channel_limit={} is reached", kMaximumChannelCount);
    }
    auto stream = std::make_unique<TlsStream>(std::move(socket), &runtime_);
    const StreamServer::EvictionGuard guard(server, *stream, kHandshakeTimeout);
    CO_RETURN_IF_ERROR(co_await stream->run_server_handshake(runtime_.get_credentials(), ClientCertificate::kRequired));
    CO_RETURN_IF_ERROR(stream->get_peer_identity());
    const NodeVersion own_version = runtime_.get_cluster_version().describe_node();
    const Result<Preamble> preamble = co_await read_peer_preamble(*stream, own_version);
    const ChannelClass channel_class = preamble ? preamble->channel_class : ChannelClass::kControl;
    // An incompatible peer gets the preamble too, so that it can report both versions.
    const Status write_status = co_await write_preamble(*stream, {channel_class, own_version});
    CO_RETURN_IF_ERROR(preamble);
    CO_RETURN_IF_ERROR(write_status);
    co_return create_channel(std::move(stream), channel_class, preamble->version, ChannelEnd::kAccepting);
  }

  Result<std::unique_ptr<Channel>> create_channel(std::unique_ptr<TlsStream> stream, ChannelClass channel_class,
                                                  const NodeVersion& peer_version, ChannelEnd end) {
    ASSIGN_OR_RETURN(PeerIdentity peer, stream->get_peer_identity());
    peer.version = peer_version;
    peer.address = stream->get_socket().get_peer_address();
    stream->get_socket().set_user_timeout(kUserTimeout);
    stream->get_socket().set_minimum_retransmission_timeout(kMinimumRetransmissionTimeout);
    if (channel_class == to_wan_class(channel_class)) select_wan_congestion_control(stream->get_socket());
    StreamPlacement placement;
    if (channel_class == ChannelClass::kGrant && end == ChannelEnd::kAccepting) {
      // A host uses one of its connections at a time.
      placement = {&grant_threads_, host_indexes_.try_emplace(peer.name, host_indexes_.size()).first->second};
    } else if (is_bulk_class(channel_class)) {
      placement = {&bulk_threads_, bulk_channel_count_++};
    }
    if (placement.threads != nullptr) RETURN_IF_ERROR(placement.threads->start_first_thread());
    return create_tls_channel(runtime_.get_event_loop(), placement, std::move(stream), std::move(peer), usage_token_);
  }

  // Cubic reduces its window after every loss: at 1% loss and 40 ms, a connection carries less than 1 MB/s.
  void select_wan_congestion_control(Socket& socket) {
    const Status status = socket.set_congestion_control("bbr");
    if (status || std::exchange(has_reported_missing_bbr_, true)) return;
    spdlog::warn(
        "bbr_unavailable error={}; run `modprobe tcp_bbr`, or packet loss between the sites stalls replication",
        status.error().message);
  }

  SystemRuntime& runtime_;
  std::shared_ptr<void> usage_token_ = std::make_shared<bool>();  // Each channel holds a copy.
  IoThreadPool bulk_threads_{get_io_thread_limit(), kBulkThreadUtilization, configure_bulk_thread};
  size_t bulk_channel_count_ = 0;
  IoThreadPool grant_threads_{std::min(get_io_thread_limit(), kMaximumGrantThreadCount), kGrantThreadUtilization,
                              configure_grant_thread};
  std::map<std::string, size_t> host_indexes_;
  std::map<std::string, VersionRefusal> version_refusals_;  // By the peer's name.
  bool has_reported_missing_bbr_ = false;
};

}  // namespace

std::unique_ptr<Network> create_system_network(SystemRuntime& runtime) {
  return std::make_unique<SystemNetwork>(runtime);
}

}  // namespace tidemark
