#include <gmock/gmock.h>

#include "io/http/http_client.h"
#include "io/http/http_server.h"
#include "io/tls/tls_stream.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

Task<HttpResponse> echo_request(HttpRequest request) {
  co_return HttpResponse{.status = 201,
                         .headers = {{"x-token", request.headers["x-token"]}, {"x-peer", request.peer->name}},
                         .body = fmt::format("{} {} {}", request.method, request.target, request.body)};
}

class HttpTest : public SystemRuntimeFixture {
 protected:
  void start_server(HttpServerLimits limits = {}) {
    server.reset();
    server = get_value(start_http_server(*runtime, address, echo_request, limits));
  }

  std::string exchange_text(std::string_view request) {
    TlsStream stream(connect_socket(address));
    get_value(run_task(stream.run_client_handshake(runtime->get_credentials(), "127.0.0.1")));
    get_value(run_task(write_bytes(stream, to_bytes(request))));
    return read_until_closed(stream);
  }

  const std::string address = find_free_address();
  std::unique_ptr<Listener> server;
};

TEST_F(HttpTest, PassesRequestsAndTheClientIdentityAcrossAServerRestart) {
  HttpClient client(*runtime, address);
  const std::string body(500'000, 'b');
  for (int index = 0; index < 4; ++index) {
    if (index % 2 == 0) start_server();
    HttpResponse response = get_value(run_task(
        client.send_request({.method = "POST", .target = "/a?b=c", .headers = {{"X-Token", "t"}}, .body = body})));
    EXPECT_EQ(response.status, 201);
    EXPECT_EQ(response.headers["x-token"], "t");
    EXPECT_EQ(response.headers["x-peer"], "node");
    EXPECT_TRUE(response.body == "POST /a?b=c " + body);
  }
}

TEST_F(HttpTest, HandshakeOnWorkerThreadsCanBeCancelledAtAnyTime) {
  start_server();
  for (Duration timeout = 1us;; timeout += timeout / 4 + 20us) {
    TlsStream stream(connect_socket(address), runtime.get());
    const Status status = run_task(
        run_with_timeout(*runtime, timeout, stream.run_client_handshake(runtime->get_credentials(), "127.0.0.1")));
    if (has_error_code(status, ErrorCode::kTimeout)) continue;
    ASSERT_TRUE(status) << status.error().message;
    get_value(run_task(write_bytes(stream, to_bytes("GET / HTTP/1.1\r\nConnection: close\r\n\r\n"))));
    EXPECT_THAT(read_until_closed(stream), StartsWith("HTTP/1.1 201"));
    break;
  }
}

TEST_F(HttpTest, ServesPipelinedChunkedAndHeadRequests) {
  start_server();
  const std::string text = exchange_text(
      "PUT /1 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
      "HEAD /2 HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(text, HasSubstr("PUT /1 abcHTTP/1.1 201"));
  EXPECT_THAT(text, EndsWith("\r\n\r\n"));
}

TEST_F(HttpTest, RefusesMalformedAndOversizedRequests) {
  start_server();
  EXPECT_THAT(exchange_text("\x01garbage\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange_text("POST / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(exchange_text("GET / HTTP/1.1\r\nA: " + std::string(100'000, 'a')), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpTest, ClosesASilentConnectionAfterTheTimeout) {
  start_server({.transfer_timeout = 50ms});
  EXPECT_EQ(read_until_closed(*connect_socket(address)), "");
}

TEST_F(HttpTest, SilentConnectionsDoNotLockOutOthers) {
  start_server({.connection_count = 4, .transfer_timeout = 1h});
  std::vector<std::unique_ptr<Socket>> sockets(20);
  for (auto& socket : sockets) socket = connect_socket(address);
  HttpClient client(*runtime, address);
  EXPECT_EQ(get_value(run_task(client.send_request({.target = "/"}))).status, 201);
  EXPECT_EQ(read_until_closed(*sockets.front()), "");
}

TEST_F(HttpTest, VerifiesTheHostName) {
  start_server();
  HttpClient client(*runtime, "localhost" + address.substr(address.find(':')), ServerVerification::kHostName);
  EXPECT_THAT(run_task(client.send_request({.target = "/"})).error().message, HasSubstr("hostname mismatch"));
}

}  // namespace
}  // namespace tidemark
