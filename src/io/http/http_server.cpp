#include "io/http/http_server.h"

#include "base/task_scope.h"
#include "io/http/http_transport.h"
#include "io/network/stream_server.h"
#include "io/tls/tls_stream.h"

namespace tidemark {
namespace {

using RequestParser = http::request_parser<http::string_body>;

constexpr Duration kLingerTimeout = 1s;
constexpr Duration kDisconnectionCheckInterval = 500ms;

// The body has the form of the admin API's errors. Beast's messages need no escaping.
HttpResponse create_refusal(const Error& error, bool is_header_complete) {
  http::status status = http::status::bad_request;
  if (error.code == ErrorCode::kLimitExceeded) {
    status = is_header_complete ? http::status::payload_too_large : http::status::request_header_fields_too_large;
  }
  return {
      .status = static_cast<int>(status),
      .headers = {{"content-type", "application/json"}},
      .body = fmt::format(R"({{"error":{{"code":"{}","message":"{}"}}}})", get_error_name(error.code), error.message)};
}

Task<Result<HttpResponse>> call_handler(const HttpHandler& handler, HttpRequest request) {
  co_return co_await handler(std::move(request));
}

class ServerConnection {
 public:
  ServerConnection(Runtime& runtime, StreamServer& server, TaskScope& changes, std::unique_ptr<Socket> socket,
                   const HttpServerLimits& limits)
      : runtime_(runtime), server_(server), changes_(changes), limits_(limits), stream_(std::move(socket)) {}

  Task<Status> serve_requests(const TlsCredentials& credentials, const HttpHandler& handler) {
    CO_RETURN_IF_ERROR(co_await run_guarded(limits_.transfer_timeout,
                                            stream_.run_server_handshake(credentials, ClientCertificate::kOptional)));
    if (stream_.has_peer_certificate()) {
      CO_ASSIGN_OR_RETURN(peer_, stream_.get_peer_identity());
      peer_certificate_ = stream_.encode_peer_certificate();
    }
    while (true) {
      if (!transport_.has_buffered_input()) {
        CO_RETURN_IF_ERROR(co_await run_guarded(limits_.idle_timeout, transport_.receive_input()));
      }
      CO_ASSIGN_OR_RETURN(const bool keep_alive, co_await serve_request(handler));
      if (!keep_alive) co_return co_await run_guarded(kLingerTimeout, close_gracefully());
    }
  }

 private:
  Task<Status> run_guarded(Duration timeout, Task<Status> transfer) {
    const StreamServer::EvictionGuard guard(server_, stream_, timeout);
    co_return co_await std::move(transfer);
  }

  // Returns whether the connection stays open.
  Task<Result<bool>> serve_request(const HttpHandler& handler) {
    RequestParser parser;
    parser.header_limit(limits_.header_bytes);
    parser.body_limit(limits_.body_bytes);
    const Status status = co_await run_guarded(limits_.transfer_timeout, read_request(parser));
    if (has_error_code(status, ErrorCode::kUnavailable)) co_return std::unexpected(status.error());

    auto& message = parser.get();
    const bool is_change = message.method() != http::verb::get;
    // The request may have waited for a suspended process, while its client gave up and made later changes.
    if (status && is_change && stream_.get_socket().is_closed()) {
      co_return make_error(ErrorCode::kUnavailable, "the client has disconnected before its request was read");
    }
    HttpResponse response;
    if (status) {
      // A change can outlive this connection.
      const auto socket = std::make_shared<Socket*>(&stream_.get_socket());
      const auto is_client_connected = [weak_socket = std::weak_ptr(socket)] {
        return !weak_socket.expired() && !(*weak_socket.lock())->is_closed();
      };
      Task<Result<HttpResponse>> call = call_handler(handler, {.method = message.method_string(),
                                                               .target = message.target(),
                                                               .headers = read_http_headers(message),
                                                               .body = std::move(message.body()),
                                                               .peer = peer_,
                                                               .peer_certificate = peer_certificate_,
                                                               .is_client_connected = is_client_connected});
      // A change continues after its client has left, but without the connection, whose slot others need.
      if (is_change) call = wait_for_first(run_in_scope(changes_, std::move(call)), fail_on_disconnection());
      CO_ASSIGN_OR_RETURN(response, co_await std::move(call));
    } else {
      response = create_refusal(status.error(), parser.is_header_done() || message.has_content_length());
    }
    const bool keep_alive = status && message.keep_alive();
    CO_RETURN_IF_ERROR(co_await run_guarded(
        limits_.transfer_timeout, write_response(response, keep_alive, message.method() == http::verb::head)));
    co_return keep_alive;
  }

  Task<Result<HttpResponse>> fail_on_disconnection() {
    while (!stream_.get_socket().is_closed()) co_await sleep_for(runtime_, kDisconnectionCheckInterval);
    co_return make_error(ErrorCode::kUnavailable, "the client has disconnected during its request");
  }

  Task<Status> read_request(RequestParser& parser) {
    CO_RETURN_IF_ERROR(co_await transport_.parse_until(parser, [&parser] { return parser.is_header_done(); }));
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      CO_RETURN_IF_ERROR(co_await write_bytes(stream_, to_bytes("HTTP/1.1 100 Continue\r\n\r\n")));
    }
    co_return co_await transport_.parse_until(parser, [&parser] { return parser.is_done(); });
  }

  Task<Status> write_response(const HttpResponse& response, bool keep_alive, bool omit_body) {
    http::response_header<> header;
    header.result(response.status);
    for (const auto& [name, value] : response.headers) header.set(name, value);
    header.set(http::field::content_length, std::to_string(response.body.size()));
    header.set(http::field::connection, keep_alive ? "keep-alive" : "close");
    co_return co_await transport_.write_message(header, omit_body ? std::string_view() : response.body);
  }

  // Closing a socket with unread input resets the connection, and the client could lose the response.
  Task<Status> close_gracefully() {
    CO_RETURN_IF_ERROR(co_await stream_.send_close_notification());
    while (co_await transport_.receive_input()) transport_.discard_input();
    co_return {};
  }

  Runtime& runtime_;
  StreamServer& server_;
  TaskScope& changes_;
  const HttpServerLimits& limits_;
  TlsStream stream_;
  HttpTransport transport_{stream_};
  std::optional<PeerIdentity> peer_;
  std::string peer_certificate_;
};

class HttpServer final : public Listener {
 public:
  HttpServer(SystemRuntime& runtime, HttpHandler handler, HttpServerLimits limits)
      : runtime_(runtime), handler_(std::move(handler)), limits_(limits) {}

  Status listen(const std::string& address) {
    RETURN_IF_ERROR(runtime_.get_credentials().get_context());
    ASSIGN_OR_RETURN(server_, StreamServer::start(runtime_, address, limits_.connection_count,
                                                  std::bind_front(&HttpServer::serve_connection, this)));
    return {};
  }

 private:
  Task<> serve_connection(StreamServer& server, std::unique_ptr<Socket> socket) {
    ServerConnection connection(runtime_, server, changes_, std::move(socket), limits_);
    const Status status = co_await connection.serve_requests(runtime_.get_credentials(), handler_);
    if (!status) server.log_refusal(status.error());
  }

  SystemRuntime& runtime_;
  const HttpHandler handler_;
  const HttpServerLimits limits_;
  TaskScope changes_;
  std::unique_ptr<StreamServer> server_;
};

}  // namespace

Result<std::unique_ptr<Listener>> start_http_server(SystemRuntime& runtime, const std::string& address,
                                                    HttpHandler handler, HttpServerLimits limits) {
  auto server = std::make_unique<HttpServer>(runtime, std::move(handler), limits);
  RETURN_IF_ERROR(server->listen(address));
  return server;
}

}  // namespace tidemark
