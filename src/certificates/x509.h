// Owning pointers to OpenSSL's objects, and their PEM form.
#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/tls/tls_files.h"

namespace tidemark {

template <auto FreeFunction>
struct Deleter {
  void operator()(auto* object) const { FreeFunction(object); }
};
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using RevocationList = std::unique_ptr<X509_CRL, Deleter<X509_CRL_free>>;

struct Credentials {
  Certificate certificate;
  Key key;
};

// Takes the reason from this thread's OpenSSL error queue.
std::unexpected<Error> make_openssl_error(std::string_view operation);

// Writes PEM text into a BIO, and returns whether it succeeded.
using PemEncoder = std::function<bool(BIO*)>;
Result<std::string> encode_pem(const PemEncoder& encoder);

// `text` must outlive the result.
Bio open_pem_text(const std::string& text);

// Returns every object in `text` that `read_object`, such as PEM_read_bio_X509, accepts.
template <typename Object, typename Reader>
std::vector<Object> read_pem_objects(const std::string& text, Reader read_object) {
  const Bio input = open_pem_text(text);
  std::vector<Object> objects;
  while (Object object{read_object(input.get(), nullptr, nullptr, nullptr)}) objects.push_back(std::move(object));
  ERR_clear_error();
  return objects;
}

// Returns the first certificate in the file.
Result<Certificate> read_certificate(const std::string& path);
Result<Credentials> read_credentials(const TlsFiles& paths);

}  // namespace tidemark
