#include "certificates/revocation.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"
#include "certificates/authority.h"
#include "certificates/authority_file.h"
#include "certificates/issued_certificates.h"
#include "io/files/local_files.h"

namespace tidemark {
namespace {

// The list is valid from the authority's start and never expires, so that no clock skew makes a node refuse everyone.
RevocationList create_empty_list(const X509* authority) {
  RevocationList list(X509_CRL_new());
  const bool is_complete = list && X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                           X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority)) == 1 &&
                           X509_CRL_set1_lastUpdate(list.get(), X509_get0_notBefore(authority)) == 1;
  return is_complete ? std::move(list) : nullptr;
}

// All authorities have the same name. Without the identifier, a node that trusts two of them during a rotation would
// check the other's certificates against this list, and refuse them all for its signature.
bool set_authority_key_identifier(X509_CRL* list, X509* authority) {
  const std::unique_ptr<AUTHORITY_KEYID, Deleter<AUTHORITY_KEYID_free>> identifier(AUTHORITY_KEYID_new());
  if (!identifier) return false;
  identifier->keyid = ASN1_OCTET_STRING_dup(X509_get0_subject_key_id(authority));
  return X509_CRL_add1_ext_i2d(list, NID_authority_key_identifier, identifier.get(), 0, X509V3_ADD_REPLACE) == 1;
}

bool add_entry(X509_CRL* list, X509* certificate) {
  if (X509_CRL_get0_by_cert(list, nullptr, certificate) != 0) return true;
  std::unique_ptr<X509_REVOKED, Deleter<X509_REVOKED_free>> entry(X509_REVOKED_new());
  const std::unique_ptr<ASN1_TIME, Deleter<ASN1_TIME_free>> now(X509_gmtime_adj(nullptr, 0));
  return entry && now && X509_REVOKED_set_serialNumber(entry.get(), X509_get_serialNumber(certificate)) == 1 &&
         X509_REVOKED_set_revocationDate(entry.get(), now.get()) == 1 &&
         X509_CRL_add0_revoked(list, entry.release()) == 1;
}

Status add_to_revocation_list(const TlsFiles& paths, const Credentials& authority,
                              const std::vector<Certificate>& certificates) {
  // Concurrent calls must not lose an entry. The key file is never replaced, so it can carry the lock.
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(paths.key_path));
  ASSIGN_OR_RETURN(const std::string text, read_text_file(paths.certificate_path));
  std::vector<Authority> authorities = read_authorities(text);
  TIDEMARK_CHECK(!authorities.empty(), "path={} has lost its certificate", paths.certificate_path);
  RevocationList& list = authorities.front().list;
  if (!list) list = create_empty_list(authority.certificate.get());
  const auto revoke = [&](const Certificate& each) {
    return X509_verify(each.get(), authority.key.get()) != 1 || add_entry(list.get(), each.get());
  };
  if (!list || !std::ranges::all_of(certificates, revoke) ||
      !set_authority_key_identifier(list.get(), authority.certificate.get()) ||
      X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) <= 0) {
    return make_openssl_error("update the revocation list in path=" + paths.certificate_path);
  }
  ASSIGN_OR_RETURN(const std::string new_text, encode_authorities(authorities));
  return write_text_file(paths.certificate_path, new_text);
}

}  // namespace

Result<std::string> revoke_certificate(const std::string& authority_directory, const std::string& certificate_path) {
  const TlsFiles paths = get_certificate_paths(authority_directory, kAuthorityName);
  ASSIGN_OR_RETURN(const Credentials authority, read_credentials(paths));
  ASSIGN_OR_RETURN(const std::string text, read_text_file(certificate_path));
  std::vector<Certificate> chain = read_pem_objects<Certificate>(text, PEM_read_bio_X509);
  Certificate certificate = chain.empty() ? nullptr : std::move(chain.back());
  if (!certificate || X509_verify(certificate.get(), authority.key.get()) != 1 ||
      X509_check_ca(certificate.get()) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "path={} is not a splitter, admin, operator, viewer or attacher certificate of {}; only a new "
                      "authority invalidates "
                      "an appliance or etcd certificate",
                      certificate_path, paths.certificate_path);
  }
  ASSIGN_OR_RETURN(std::vector<Certificate> certificates, list_earlier_certificates(authority_directory, *certificate));
  certificates.push_back(std::move(certificate));
  RETURN_IF_ERROR(add_to_revocation_list(paths, authority, certificates));
  return paths.certificate_path;
}

Status revoke_certificates(const std::string& authority_directory, const std::vector<Certificate>& certificates) {
  const TlsFiles paths = get_certificate_paths(authority_directory, kAuthorityName);
  ASSIGN_OR_RETURN(const Credentials authority, read_credentials(paths));
  return add_to_revocation_list(paths, authority, certificates);
}

}  // namespace tidemark
