#include "nbd/nbd_server.h"

#include <set>

#include "io/network/address.h"
#include "io/network/stream_server.h"
#include "io/tls/tls_stream.h"
#include "nbd/nbd_transmission.h"
#include "nbd/restricted_catalog.h"

namespace tidemark {
namespace {

using nbd::NegotiatedExport;
using nbd::StreamConnection;
using nbd::TlsPolicy;

// A socket that STARTTLS can replace with a TLS stream.
class UpgradableStream final : public ByteStream {
 public:
  explicit UpgradableStream(std::unique_ptr<Socket> socket) : socket_(std::move(socket)) {}

  Task<Result<size_t>> read_some(MutableByteSpan destination) override { return get_stream().read_some(destination); }
  Task<Status> write_all(std::span<const ByteSpan> parts) override { return get_stream().write_all(parts); }
  void shut_down() override { get_stream().shut_down(); }

  Task<Result<PeerIdentity>> start_tls(SystemRuntime& runtime) {
    tls_stream_.emplace(std::move(socket_), &runtime);
    // The NBD specification requires TLS 1.2 of every server that has TLS.
    CO_RETURN_IF_ERROR(co_await tls_stream_->run_server_handshake(runtime.get_credentials(),
                                                                  ClientCertificate::kRequired, TlsVersions::kFrom12));
    CO_ASSIGN_OR_RETURN(const PeerIdentity peer, tls_stream_->get_peer_identity());
    if (peer.role == Role::kAdmin || peer.role == Role::kAppliance || is_restricted_role(peer.role)) co_return peer;
    co_return make_error(ErrorCode::kPermissionDenied,
                         "NBD requires the attacher, operator, admin or appliance role, but name={} has role={}",
                         peer.name, get_role_name(peer.role));
  }

  nbd::SocketReaderFactory get_reader_factory() {
    if (tls_stream_) return nullptr;
    return [this](SocketReader::Threshold threshold) { return socket_->start_reader(threshold); };
  }

  // GnuTLS clients report an error if the connection ends without close_notify.
  Task<Status> end_tls() {
    if (!tls_stream_) co_return {};
    co_return co_await tls_stream_->send_close_notification();
  }

 private:
  ByteStream& get_stream() { return tls_stream_ ? static_cast<ByteStream&>(*tls_stream_) : *socket_; }

  std::unique_ptr<Socket> socket_;
  std::optional<TlsStream> tls_stream_;
};

class SocketNbdServer final : public NbdServer {
 public:
  SocketNbdServer(SystemRuntime& runtime, ExportCatalog& catalog, const NbdServerLimits& limits)
      : runtime_(runtime), catalog_(catalog), context_(runtime, limits) {}

  Status listen(const std::string& address) {
    const bool has_credentials = runtime_.get_credentials().get_context().has_value();
    if (is_local_address(address)) {
      tls_policy_ = has_credentials ? TlsPolicy::kOptional : TlsPolicy::kUnsupported;
    } else if (!has_credentials) {
      return make_error(ErrorCode::kInvalidArgument, "NBD on non-loopback address={} requires TLS files", address);
    }
    ASSIGN_OR_RETURN(server_, StreamServer::start(runtime_, address, context_.limits.connection_count,
                                                  std::bind_front(&SocketNbdServer::serve_connection, this)));
    return {};
  }

  Task<> drain() override {
    context_.is_draining = true;
    context_.drain_started.notify_all();
    server_->stop_accepting();
    co_await server_->wait_until_connections_end();
  }

  void close_connections() override {
    for (StreamConnection* connection : connections_) connection->close();
  }

 private:
  Task<> serve_connection(StreamServer& server, std::unique_ptr<Socket> socket) {
    const Socket* const transport = socket.get();
    UpgradableStream stream(std::move(socket));
    StreamConnection connection(stream, transport);
    connections_.insert(&connection);
    const ScopeExit unregister([&] { connections_.erase(&connection); });
    if (const Status status = co_await serve_client(server, stream, connection); !status)
      server.log_refusal(status.error());
  }

  Task<Status> serve_client(StreamServer& server, UpgradableStream& stream, StreamConnection& connection) {
    CO_ASSIGN_OR_RETURN(NegotiatedExport session, co_await negotiate_export(server, stream, connection));
    CO_RETURN_IF_ERROR(
        co_await nbd::serve_requests(context_, stream, connection, std::move(session), stream.get_reader_factory()));
    co_return co_await run_with_timeout(runtime_, context_.limits.transfer_timeout, stream.end_tls());
  }

  Task<Result<NegotiatedExport>> negotiate_export(StreamServer& server, UpgradableStream& stream,
                                                  StreamConnection& connection) {
    const StreamServer::EvictionGuard guard(server, stream, context_.limits.negotiation_timeout);
    CO_ASSIGN_OR_RETURN(const uint32_t client_flags, co_await nbd::exchange_greeting(stream));
    std::optional<RestrictedCatalog> restricted_catalog;
    for (TlsPolicy policy = tls_policy_;; policy = TlsPolicy::kEstablished) {
      CO_ASSIGN_OR_RETURN(auto session, co_await nbd::negotiate_options(
                                            stream, connection, restricted_catalog ? *restricted_catalog : catalog_,
                                            client_flags, policy));
      if (session) co_return std::move(*session);
      CO_ASSIGN_OR_RETURN(const PeerIdentity peer, co_await stream.start_tls(runtime_));
      if (is_restricted_role(peer.role)) restricted_catalog.emplace(catalog_, peer);
    }
  }

  SystemRuntime& runtime_;
  ExportCatalog& catalog_;
  TlsPolicy tls_policy_ = TlsPolicy::kRequired;
  nbd::TransmissionContext context_;
  std::set<StreamConnection*> connections_;
  std::unique_ptr<StreamServer> server_;
};

}  // namespace

Result<std::unique_ptr<NbdServer>> NbdServer::start(SystemRuntime& runtime, const std::string& address,
                                                    ExportCatalog& catalog, NbdServerLimits limits) {
  auto server = std::make_unique<SocketNbdServer>(runtime, catalog, limits);
  RETURN_IF_ERROR(server->listen(address));
  return server;
}

}  // namespace tidemark
