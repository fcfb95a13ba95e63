// An HTTP/1.1 server over TLS. Use it on the runtime's thread only.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "io/execution/system_runtime.h"
#include "io/http/http_message.h"

namespace tidemark {

// Handlers run concurrently and without a timeout. One finishes even if its client disconnects.
using HttpHandler = std::function<Task<HttpResponse>(HttpRequest)>;

struct HttpServerLimits {
  uint32_t header_bytes = 16 * kKibibyte;
  uint64_t body_bytes = kMebibyte;
  // At the limit, a new connection replaces the one that has waited longest for a handshake or a request.
  size_t connection_count = 256;
  Duration transfer_timeout = 15s;  // For the handshake, for reading a request and for writing a response.
  Duration idle_timeout = 60s;      // Between requests.
};

// Serves until the returned object is destroyed, which cancels running handlers. A client certificate is optional, but
// an invalid one is refused.
Result<std::unique_ptr<Listener>> start_http_server(SystemRuntime& runtime, const std::string& address,
                                                    HttpHandler handler, HttpServerLimits limits = {});

}  // namespace tidemark
