// The authority's certificate revocation list. It follows the certificate in authority.crt, so every node that loads
// that file enforces it.
#pragma once

#include <string>

#include "base/result.h"

namespace tidemark {

enum class LaterCertificates : uint8_t { kKeep, kRevoke };

// Adds the splitter, admin, viewer or attacher certificate in the file `certificate_path` to the list, with every
// earlier one of the same holder, and returns the path of authority.crt. Other roles are refused, because etcd would
// still accept them.
Result<std::string> revoke_certificate(const std::string& authority_directory, const std::string& certificate_path,
                                       LaterCertificates later = LaterCertificates::kKeep);

}  // namespace tidemark
