// The authority's record of what it has issued: issued/NAME.crt, or a daemon's NAME@ROLE.crt, has each certificate of
// that holder, oldest first. So a revocation also reaches the certificates that a renewal has overwritten.
#pragma once

#include <vector>

#include "certificates/x509.h"

namespace tidemark {

inline constexpr const char* kIssuedDirectoryName = "issued";

// Returns the record's path. Does not change one that has `certificate` already.
Result<std::string> record_issued_certificate(const std::string& authority_directory, X509& certificate);

// Returns the holder's certificates that were recorded before `certificate`, or none if that one was not recorded.
Result<std::vector<Certificate>> list_earlier_certificates(const std::string& authority_directory, X509& certificate);

}  // namespace tidemark
