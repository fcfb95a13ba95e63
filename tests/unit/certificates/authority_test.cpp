#include "certificates/authority.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "io/tls/tls_credentials.h"
#include "support/temporary_directory.h"

namespace tidemark {
namespace {

class CertificatesTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    ASSERT_TRUE(create_authority(directory / "authority"));
  }

  Result<TlsFiles> issue_files(const CertificateRequest& request) {
    return issue_certificate(directory / "authority", request, directory / "issued");
  }

  bool is_signed_by_etcd_authority(const CertificateRequest& request) {
    const auto holder = TlsCredentials::load(issue_files(request).value()).value();
    const auto authority =
        TlsCredentials::load(get_certificate_paths(directory / "authority", kEtcdAuthorityName)).value();
    EVP_PKEY* key = SSL_CTX_get0_privatekey(authority.get_context().value());
    return X509_verify(SSL_CTX_get0_certificate(holder.get_context().value()), key) == 1;
  }
};

TEST_F(CertificatesTest, CertificateNamesItsRoleAndHolder) {
  const TlsFiles files = issue_files({"splitter", "host7", {"127.0.0.1", "::1", "host7.example"}, 48h}).value();
  const auto credentials = TlsCredentials::load(files).value();
  EXPECT_EQ(credentials.get_identity()->role, Role::kSplitter);
  EXPECT_EQ(credentials.get_identity()->name, "host7");
  EXPECT_NEAR(to_seconds(std::chrono::ceil<Duration>(credentials.get_expiry_time() - std::chrono::system_clock::now())),
              to_seconds(48h), 600);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(files.key_path).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(CertificatesTest, EtcdAuthoritySignsOnlyAppliancesAndEtcd) {
  for (const std::string_view role : kCertificateRoles) {
    CertificateRequest request{std::string(role), "node"};
    if (role == "attacher") request.groups = {"db"};
    EXPECT_EQ(is_signed_by_etcd_authority(request), role == "appliance" || role == "etcd") << role;
  }
}

TEST_F(CertificatesTest, InvalidRequestsAreRefused) {
  const std::vector<CertificateRequest> requests = {
      {"root", "node"},
      {"admin", "../node"},
      {"admin", "authority"},
      {"splitter", "node", {"a,DNS:b"}},
      {"admin", kEtcdAuthorityName},
      {"admin", "node", {}, 0s},
  };
  for (const auto& request : requests) EXPECT_TRUE(has_error_code(issue_files(request), ErrorCode::kInvalidArgument));
  EXPECT_FALSE(is_existing_path(directory / "issued"));
}

TEST_F(CertificatesTest, AuthorityIsNeverReplaced) {
  EXPECT_TRUE(has_error_code(create_authority(directory / "authority"), ErrorCode::kAlreadyExists));
}

TEST_F(CertificatesTest, ForeignAuthorityInTheOutputDirectoryIsKept) {
  const std::string path = create_authority(directory / "issued").value();
  const std::string text = read_text_file(path).value();
  EXPECT_TRUE(has_error_code(issue_files({"admin", "operator"}), ErrorCode::kAlreadyExists));
  EXPECT_EQ(read_text_file(path).value(), text);
}

}  // namespace
}  // namespace tidemark
