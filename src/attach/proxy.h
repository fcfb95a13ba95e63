// Forwards a client's NBD requests to a changing server, so that the client sees one uninterrupted connection.
#pragma once

#include <functional>

#include "io/execution/runtime.h"
#include "io/network/byte_stream.h"

namespace tidemark::attach {

// Each timeout doubles, up to three times, while successive connections complete no request.
struct ProxyTimeouts {
  // A server that answers nothing, not even a heartbeat, is dead or suspended. An idle one gets one at this interval.
  Duration heartbeat_timeout = 1s;
  // A server that answers only heartbeats is cut off from the copies.
  Duration request_timeout = 5s;
};

// Returns a connection in the transmission phase that supersedes the earlier ones. An error is permanent.
using ServerConnector = std::function<Task<Result<std::unique_ptr<ByteStream>>>()>;

// Serves `client` through `server` and then through each result of `reconnect`, which receives every unanswered request
// again. Succeeds when the client disconnects. The server must make each write durable before it replies.
Task<Status> run_proxy(Runtime& runtime, std::unique_ptr<ByteStream> client, std::unique_ptr<ByteStream> server,
                       ServerConnector reconnect, ProxyTimeouts timeouts = {});

}  // namespace tidemark::attach
