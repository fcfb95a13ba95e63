// An NBD server for the exports of a catalog. Use it on the runtime's thread only.
#pragma once

#include <memory>
#include <string>

#include "base/units.h"
#include "io/execution/system_runtime.h"
#include "nbd/block_device.h"

namespace tidemark {

struct NbdServerLimits {
  // At the limit, a new connection replaces the one that has been negotiating longest, or is refused.
  size_t connection_count = 4096;
  // Requests in progress and unsent replies. At either limit the server stops reading requests.
  uint64_t connection_bytes = 64 * kMebibyte;
  // Each export can have one more request, from a second budget of this size. Each group can have one outside both.
  uint64_t total_bytes = 512 * kMebibyte;
  // Busy connections that may have a SocketReader, each with a thread and 4 MiB of read-ahead.
  uint64_t reader_count = 8;
  Duration negotiation_timeout = 30s;
  // A client that takes longer to send a payload or to read its replies is disconnected if others wait for memory.
  Duration transfer_timeout = 10s;
};

// Destruction closes every connection and cancels the requests in progress.
class NbdServer {
 public:
  // `address` is "unix:PATH" or "HOST:PORT". A non-loopback address requires TLS and a client certificate with the
  // attacher, operator, admin or appliance role. `catalog` must outlive the server.
  static Result<std::unique_ptr<NbdServer>> start(SystemRuntime& runtime, const std::string& address,
                                                  ExportCatalog& catalog, NbdServerLimits limits = {});
  virtual ~NbdServer() = default;

  // Stops accepting connections and requests, and returns when the started requests are answered and every BlockDevice
  // is destroyed.
  virtual Task<> drain() = 0;
  // Closes every connection without answering the requests in progress, which continue. A client can resend them.
  virtual void close_connections() = 0;
};

}  // namespace tidemark
