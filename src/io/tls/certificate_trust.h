// Checks a peer's certificate again, after the authority's file has been reloaded.
#pragma once

#include <openssl/x509.h>

#include <string>

#include "io/tls/tls_credentials.h"

namespace tidemark {

// Whether an authority of `credentials` has issued `certificate`, directly or through `chain`, and has not revoked it.
// Its expiry does not count, since that ends no open connection.
bool is_certificate_trusted(const TlsCredentials& credentials, X509* certificate, STACK_OF(X509) * chain);
// For a certificate in DER form that an authority has issued directly.
bool is_encoded_certificate_trusted(const TlsCredentials& credentials, const std::string& encoded);

}  // namespace tidemark
