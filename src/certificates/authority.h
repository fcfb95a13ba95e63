// A certificate authority in a directory, and the certificates that it issues. All keys are ECDSA P-256, and all files
// are PEM with mode 0600.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/direction.h"
#include "base/result.h"
#include "base/time.h"
#include "io/tls/tls_files.h"

namespace tidemark {

// The values of a certificate's OU. Tidemark itself refuses "etcd" certificates.
inline constexpr std::array<std::string_view, 7> kCertificateRoles = {"splitter", "appliance", "admin", "operator",
                                                                      "viewer",   "attacher",  "etcd"};

inline constexpr const char* kAuthorityName = "authority";

// etcd accepts every certificate of the authority that it trusts, and its JSON gateway fails if it is told to require a
// name too. So etcd trusts only this intermediate authority, which signs appliance and etcd certificates and no others.
inline constexpr const char* kEtcdAuthorityName = "etcd-authority";

inline constexpr Duration kDefaultAuthorityValidity = std::chrono::days(20 * 365);
inline constexpr Duration kDefaultCertificateValidity = std::chrono::days(2 * 365);

struct CertificateRequest {
  std::string role;
  std::string name;                // The CN, and the stem of the file names.
  std::vector<std::string> hosts;  // The IP addresses and DNS names at which clients reach the holder.
  Duration validity = kDefaultCertificateValidity;
  std::vector<std::string> groups;            // Required for an attacher, and optional for an operator.
  Direction direction = Direction::kForward;  // Only a splitter or an appliance can have kReverse.
};

// Writes authority.{crt,key} and etcd-authority.{crt,key} into `directory`, which is created if it is missing. Returns
// the path of authority.crt, or kAlreadyExists rather than replace an authority.
Result<std::string> create_authority(const std::string& directory, Duration validity = kDefaultAuthorityValidity);

// The paths at which issue_certificate stores the files of `name`.
TlsFiles get_certificate_paths(const std::string& output_directory, const std::string& name);

// Writes NAME.crt, a new NAME.key and a copy of authority.crt (for the etcd role, also of etcd-authority.crt) into
// `output_directory`, replacing earlier ones. The certificate is valid for both ends of a connection, from one day ago
// so that it tolerates clock skew.
Result<TlsFiles> issue_certificate(const std::string& authority_directory, const CertificateRequest& request,
                                   const std::string& output_directory);

}  // namespace tidemark
