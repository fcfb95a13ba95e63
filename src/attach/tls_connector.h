// Starts the TLS sessions of all devices of a machine.
#pragma once

#include <map>

#include "base/synchronization.h"
#include "io/execution/runtime.h"
#include "io/network/socket.h"
#include "io/tls/tls_credentials.h"

namespace tidemark::attach {

class TlsConnector {
 public:
  explicit TlsConnector(Runtime& runtime) : runtime_(runtime) {}

  // `socket` has received the greeting of the NBD server at `address`.
  Task<Result<std::unique_ptr<ByteStream>>> start_session(std::unique_ptr<Socket> socket, std::string address,
                                                          TlsFiles files);

 private:
  struct CachedCredentials {
    std::string content;
    TlsCredentials credentials;
  };

  // Loads the files again if their content has changed. Loading costs several times as much as a handshake.
  Result<TlsCredentials> get_credentials(const TlsFiles& files);

  Runtime& runtime_;
  std::map<std::string, CachedCredentials> credentials_;  // By certificate path.
  std::map<std::string, Semaphore> handshake_slots_;      // By address, so that a suspended server delays no other.
};

}  // namespace tidemark::attach
