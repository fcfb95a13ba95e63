#include "io/http/http_client.h"

#include "base/units.h"
#include "io/http/http_transport.h"
#include "io/network/address.h"
#include "io/network/name_resolver.h"
#include "io/tls/tls_stream.h"

namespace tidemark {
namespace {

constexpr uint64_t kMaximumResponseBytes = kGibibyte;
constexpr size_t kMaximumIdleConnectionCount = 64;
// Below HttpServerLimits::idle_timeout, so that a request does not race with the server's close.
constexpr Duration kMaximumIdleTime = 30s;

class ClientConnection final : public HttpConnection {
 public:
  explicit ClientConnection(std::unique_ptr<TlsStream> stream) : stream_(std::move(stream)) {}

  Task<Result<HttpResponse>> send_request(HttpRequest request) override {
    CO_ASSIGN_OR_RETURN(HttpResponse response, co_await exchange_headers(std::move(request), kMaximumResponseBytes));
    CO_RETURN_IF_ERROR(co_await transport_.parse_until(*parser_, [this] { return parser_->is_done(); }));
    response.body = std::move(parser_->get().body());
    co_return response;
  }

  Task<Result<HttpResponse>> start_streaming_request(HttpRequest request) override {
    return exchange_headers(std::move(request), UINT64_MAX);
  }

  Task<Result<std::string>> read_body_part() override {
    std::string& body = parser_->get().body();
    CO_RETURN_IF_ERROR(co_await transport_.parse_until(*parser_, [&] { return parser_->is_done() || !body.empty(); }));
    co_return std::exchange(body, {});
  }

  bool is_reusable() override {
    return parser_ && parser_->is_done() && parser_->keep_alive() && !stream_->get_socket().is_readable();
  }

 private:
  Task<Result<HttpResponse>> exchange_headers(HttpRequest request, uint64_t body_limit_bytes) {
    http::request_header<> header;
    header.method_string(request.method);
    header.target(request.target);
    for (const auto& [name, value] : request.headers) header.set(name, value);
    header.set(http::field::host, stream_->get_socket().get_peer_address());
    header.set(http::field::content_length, std::to_string(request.body.size()));

    parser_.emplace();
    parser_->body_limit(body_limit_bytes);
    parser_->skip(header.method() == http::verb::head);
    // The result of the write is ignored: if it fails, the read returns the server's refusal or the same error.
    std::ignore = co_await transport_.write_message(header, request.body);
    CO_RETURN_IF_ERROR(co_await transport_.parse_until(*parser_, [this] { return parser_->is_header_done(); }));
    co_return HttpResponse{.status = static_cast<int>(parser_->get().result_int()),
                           .headers = read_http_headers(parser_->get())};
  }

  std::unique_ptr<TlsStream> stream_;
  HttpTransport transport_{*stream_};
  std::optional<http::response_parser<http::string_body>> parser_;
};

}  // namespace

HttpClient::HttpClient(SystemRuntime& runtime, std::string address, ServerVerification verification)
    : runtime_(runtime), address_(std::move(address)), verification_(verification) {}

Task<Result<HttpResponse>> HttpClient::send_request(HttpRequest request) {
  CO_ASSIGN_OR_RETURN(auto connection, co_await acquire_connection());
  Result<HttpResponse> response = co_await connection->send_request(std::move(request));
  if (response) release_connection(std::move(connection));
  co_return response;
}

Task<Status> HttpClient::resolve_server_name() {
  CO_RETURN_IF_ERROR(co_await resolve_address(runtime_.get_event_loop(), address_));
  co_return Status();
}

Task<Result<std::unique_ptr<HttpConnection>>> HttpClient::acquire_connection() {
  while (!idle_connections_.empty()) {
    IdleConnection idle = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    if (runtime_.get_monotonic_time() - idle.release_time < kMaximumIdleTime && idle.connection->is_reusable()) {
      co_return std::move(idle.connection);
    }
  }
  CO_ASSIGN_OR_RETURN(const HostAndPort target, parse_host_and_port(address_));
  CO_ASSIGN_OR_RETURN(auto socket, co_await Socket::connect(runtime_.get_event_loop(), address_));
  auto stream = std::make_unique<TlsStream>(std::move(socket));
  const bool verifies_host = verification_ == ServerVerification::kHostName;
  CO_RETURN_IF_ERROR(co_await stream->run_client_handshake(runtime_.get_credentials(),
                                                           verifies_host ? std::optional(target.host) : std::nullopt));
  if (!verifies_host) CO_RETURN_IF_ERROR(stream->verify_peer_is_appliance());
  co_return std::make_unique<ClientConnection>(std::move(stream));
}

void HttpClient::release_connection(std::unique_ptr<HttpConnection> connection) {
  if (idle_connections_.size() >= kMaximumIdleConnectionCount) idle_connections_.erase(idle_connections_.begin());
  idle_connections_.push_back({std::move(connection), runtime_.get_monotonic_time()});
}

}  // namespace tidemark
