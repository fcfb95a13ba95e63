#include "io/tls/certificate_trust.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/buffer.h"

namespace tidemark {

bool is_certificate_trusted(const TlsCredentials& credentials, X509* certificate, STACK_OF(X509) * chain) {
  const Result<SSL_CTX*> context = credentials.get_context();
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> verification(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
  bool is_trusted = context && verification &&
                    X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(*context), certificate, chain) == 1;
  if (is_trusted) {
    X509_STORE_CTX_set_flags(verification.get(), X509_V_FLAG_NO_CHECK_TIME);
    is_trusted = X509_verify_cert(verification.get()) == 1;
  }
  ERR_clear_error();
  return is_trusted;
}

bool is_encoded_certificate_trusted(const TlsCredentials& credentials, const std::string& encoded) {
  const uint8_t* bytes = to_bytes(encoded).data();
  const std::unique_ptr<X509, void (*)(X509*)> certificate(d2i_X509(nullptr, &bytes, std::ssize(encoded)), X509_free);
  return certificate && is_certificate_trusted(credentials, certificate.get(), nullptr);
}

}  // namespace tidemark
