#include "certificates/revocation.h"

#include <openssl/ssl.h>

#include "certificates/x509.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using RevocationTest = SystemRuntimeFixture;

int verify_certificate(const TlsFiles& verifier, const TlsFiles& holder) {
  const TlsCredentials credentials = get_value(TlsCredentials::load(verifier));
  const Certificate certificate = get_value(read_certificate(holder.certificate_path));
  const std::unique_ptr<X509_STORE_CTX, Deleter<X509_STORE_CTX_free>> verification(X509_STORE_CTX_new());
  X509_STORE* store = SSL_CTX_get_cert_store(get_value(credentials.get_context()));
  X509_STORE_CTX_init(verification.get(), store, certificate.get(), nullptr);
  return X509_verify_cert(verification.get()) == 1 ? X509_V_OK : X509_STORE_CTX_get_error(verification.get());
}

TEST_F(RevocationTest, ListAppliesOnlyToItsOwnAuthorityDuringARotation) {
  const TlsFiles old_valid = issue_certificate("admin", "old-valid", 48h, "old");
  const TlsFiles old_revoked = issue_certificate("admin", "old-revoked", 48h, "old");
  const TlsFiles new_valid = issue_certificate("admin", "new-valid", 48h, "new");
  const TlsFiles new_revoked = issue_certificate("admin", "new-revoked", 48h, "new");
  TlsFiles verifier = old_valid;
  verifier.authority_path = directory / "both.crt";
  for (const auto& [authority, revoked] : {std::pair("old", old_revoked), std::pair("new", new_revoked)}) {
    get_value(revoke_certificate(directory / authority, revoked.certificate_path));
    get_value(write_text_file(verifier.authority_path, get_value(read_text_file(directory / "old/authority.crt")) +
                                                           get_value(read_text_file(directory / "new/authority.crt"))));
    EXPECT_EQ(verify_certificate(verifier, old_valid), X509_V_OK);
    EXPECT_EQ(verify_certificate(verifier, new_valid), X509_V_OK);
    EXPECT_EQ(verify_certificate(verifier, old_revoked), X509_V_ERR_CERT_REVOKED);
    EXPECT_EQ(verify_certificate(verifier, revoked), X509_V_ERR_CERT_REVOKED);
  }
}

}  // namespace
}  // namespace tidemark
