#include "certificates/x509.h"

#include <openssl/pem.h>

#include "io/files/local_files.h"
#include "io/tls/tls_stream.h"

namespace tidemark {

std::unexpected<Error> make_openssl_error(std::string_view operation) {
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", operation, take_tls_error_reason());
}

Result<std::string> encode_pem(const PemEncoder& encoder) {
  const Bio memory(BIO_new(BIO_s_mem()));
  if (!encoder(memory.get())) return make_openssl_error("encode PEM text");
  char* text = nullptr;
  const size_t length = BIO_get_mem_data(memory.get(), &text);
  return std::string(text, length);
}

Bio open_pem_text(const std::string& text) { return Bio(BIO_new_mem_buf(text.c_str(), -1)); }

Result<Certificate> read_certificate(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  Certificate certificate(PEM_read_bio_X509(open_pem_text(text).get(), nullptr, nullptr, nullptr));
  if (!certificate) return make_openssl_error("load a PEM certificate from path=" + path);
  return certificate;
}

Result<Credentials> read_credentials(const TlsFiles& paths) {
  ASSIGN_OR_RETURN(Certificate certificate, read_certificate(paths.certificate_path));
  ASSIGN_OR_RETURN(const std::string key_text, read_text_file(paths.key_path));
  Key key(PEM_read_bio_PrivateKey(open_pem_text(key_text).get(), nullptr, nullptr, nullptr));
  if (!key || X509_check_private_key(certificate.get(), key.get()) != 1) {
    return make_openssl_error("load the key from path=" + paths.key_path);
  }
  return Credentials{std::move(certificate), std::move(key)};
}

}  // namespace tidemark
