// The loaded certificate, key and certificate authority of this process.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "io/network/network.h"
#include "io/tls/tls_files.h"

namespace tidemark {

// Returns the OU that stands for `role`.
std::string_view get_role_name(Role role);

// kPermissionDenied unless the subject has exactly one CN and one OU, and the OU is a role.
Result<PeerIdentity> read_certificate_identity(const X509& certificate);

// Not thread-safe. A default-constructed instance holds nothing and refuses to create sessions.
class TlsCredentials {
 public:
  static Result<TlsCredentials> load(const TlsFiles& files);

  // Reads the files again, for new connections. After a failure the previous credentials stay in use.
  Status reload();

  // Returns when the certificate or the authority expires, whichever is first.
  WallTime get_expiry_time() const { return expiry_time_; }
  // Returns the identity in this process's own certificate.
  Result<PeerIdentity> get_identity() const;
  Status check_direction(Direction expected_direction) const;

  // The context allows only TLS 1.3.
  Result<SSL_CTX*> get_context() const;

 private:
  TlsFiles files_;
  std::shared_ptr<SSL_CTX> context_;
  WallTime expiry_time_ = WallTime::max();
};

}  // namespace tidemark
