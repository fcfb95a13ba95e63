// The authority's certificate revocation list. It follows the certificate in authority.crt, so every node that loads
// that file enforces it.
#pragma once

#include <string>
#include <vector>

#include "certificates/x509.h"

namespace tidemark {

// Adds the last splitter, admin, operator, viewer or attacher certificate in the file `certificate_path` to the list,
// with every earlier one of the same holder, and returns the path of authority.crt. Other roles are refused, because
// etcd would still accept them.
Result<std::string> revoke_certificate(const std::string& authority_directory, const std::string& certificate_path);
// Adds exactly these, except for those of another authority.
Status revoke_certificates(const std::string& authority_directory, const std::vector<Certificate>& certificates);

}  // namespace tidemark
