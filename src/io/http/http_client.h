// An HTTP/1.1 client over mutual TLS. Use it on the runtime's thread only.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/execution/system_runtime.h"
#include "io/http/http_message.h"

namespace tidemark {

// What the server's certificate must prove, besides being issued by the authority.
enum class ServerVerification : uint8_t { kApplianceRole, kHostName };

// One connection, for one request at a time. It is unusable after an error or a cancelled call. No call has a timeout;
// wrap them in run_with_timeout. A lost connection is kUnavailable, and a TLS failure kPermissionDenied.
class HttpConnection {
 public:
  virtual ~HttpConnection() = default;

  virtual Task<Result<HttpResponse>> send_request(HttpRequest request) = 0;
  // Returns the response without its body, which read_body_part then delivers.
  virtual Task<Result<HttpResponse>> start_streaming_request(HttpRequest request) = 0;
  // Returns an empty string at the end of the body. Unlike the other calls, it may be cancelled and repeated.
  virtual Task<Result<std::string>> read_body_part() = 0;
  // True if the last response is complete and the server has not closed the connection.
  virtual bool is_reusable() = 0;
};

// A pool of keep-alive connections to one server. It must outlive its calls.
class HttpClient {
 public:
  // `address` is "HOST:PORT".
  HttpClient(SystemRuntime& runtime, std::string address,
             ServerVerification verification = ServerVerification::kApplianceRole);

  // Calls may run concurrently. A request is sent at most once. There is no timeout; wrap it in run_with_timeout.
  Task<Result<HttpResponse>> send_request(HttpRequest request);

  // Waits for as long as the system's resolver takes. After a success, lookups delay connections by at most 200 ms.
  Task<Status> resolve_server_name();
  // Returns an idle or a new connection. After a failure, no request has been sent.
  Task<Result<std::unique_ptr<HttpConnection>>> acquire_connection();
  void release_connection(std::unique_ptr<HttpConnection> connection);

  const std::string& get_address() const { return address_; }

 private:
  struct IdleConnection {
    std::unique_ptr<HttpConnection> connection;
    MonotonicTime release_time;
  };

  SystemRuntime& runtime_;
  std::string address_;
  ServerVerification verification_;
  std::vector<IdleConnection> idle_connections_;
};

}  // namespace tidemark
