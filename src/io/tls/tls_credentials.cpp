#include "io/tls/tls_credentials.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "io/tls/gcm_provider.h"
#include "io/tls/tls_stream.h"

namespace tidemark {
namespace {

constexpr std::array kRoles = {Role::kSplitter, Role::kAppliance, Role::kAdmin,
                               Role::kViewer,   Role::kAttacher,  Role::kOperator};

// Returns nothing if a value is malformed.
std::vector<std::string> read_subject_fields(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  std::vector<std::string> values;
  for (int index = X509_NAME_get_index_by_NID(subject, field_id, -1); index >= 0;
       index = X509_NAME_get_index_by_NID(subject, field_id, index)) {
    unsigned char* text = nullptr;
    const int length = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
    if (length < 0) return {};
    values.emplace_back(text, text + length);
    OPENSSL_free(text);
  }
  return values;
}

WallTime read_expiry_time(const X509* certificate) {
  std::tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &fields);
  return WallTime(std::chrono::seconds(timegm(&fields)));
}

// During a rotation the file holds several authorities, and the last one to expire counts.
WallTime read_authority_expiry_time(const SSL_CTX* context) {
  WallTime expiry_time = WallTime::min();
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    expiry_time = std::max(expiry_time, read_expiry_time(sk_X509_value(authorities, index)));
  }
  sk_X509_pop_free(authorities, X509_free);
  return expiry_time;
}

std::unexpected<Error> make_load_error(std::string_view kind, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS {} from path={}: {}", kind, path,
                    take_tls_error_reason());
}

// An authority has no revocation list until it revokes a certificate.
int accept_missing_revocation_list(int is_valid, X509_STORE_CTX* verification) {
  if (X509_STORE_CTX_get_error(verification) != X509_V_ERR_UNABLE_TO_GET_CRL) return is_valid;
  X509_STORE_CTX_set_error(verification, X509_V_OK);
  return 1;
}

Status load_files(SSL_CTX* context, const TlsFiles& files) {
  if (SSL_CTX_load_verify_file(context, files.authority_path.c_str()) != 1) {
    return make_load_error("authority", files.authority_path);
  }
  // The authority's file also holds its revocation list.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_CRL_CHECK);
  X509_STORE_set_verify_cb(SSL_CTX_get_cert_store(context), accept_missing_revocation_list);
  // With this list, a browser offers only certificates of this authority.
  SSL_CTX_set_client_CA_list(context, SSL_load_client_CA_file(files.authority_path.c_str()));
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_path.c_str()) != 1) {
    return make_load_error("certificate", files.certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("key", files.key_path);
  }
  return {};
}

}  // namespace

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kSplitter:
      return "splitter";
    case Role::kAppliance:
      return "appliance";
    case Role::kAdmin:
      return "admin";
    case Role::kViewer:
      return "viewer";
    case Role::kAttacher:
      return "attacher";
    case Role::kOperator:
      return "operator";
  }
  std::unreachable();
}

Result<PeerIdentity> read_certificate_identity(const X509& certificate) {
  const std::vector<std::string> names = read_subject_fields(certificate, NID_commonName);
  const std::vector<std::string> units = read_subject_fields(certificate, NID_organizationalUnitName);
  const std::vector<std::string> groups = read_subject_fields(certificate, NID_organizationName);
  const bool is_reverse = std::ranges::count(read_subject_fields(certificate, NID_localityName),
                                             get_direction_name(Direction::kReverse)) != 0;
  for (const Role role : kRoles) {
    if (names.size() != 1 || units.size() != 1 || units.front() != get_role_name(role)) continue;
    return PeerIdentity{.role = role,
                        .name = names.front(),
                        .groups = {groups.begin(), groups.end()},
                        .direction = is_reverse ? Direction::kReverse : Direction::kForward};
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "the certificate's subject needs one CN and one OU of splitter, appliance, admin, operator, viewer or attacher");
}

Result<TlsCredentials> TlsCredentials::load(const TlsFiles& files) {
  ERR_clear_error();
  TlsCredentials credentials;
  credentials.files_ = files;
  credentials.context_.reset(SSL_CTX_new_ex(nullptr, load_gcm_provider(), TLS_method()), SSL_CTX_free);
  SSL_CTX* context = credentials.context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 || SSL_CTX_set_num_tickets(context, 0) != 1) {
    return make_error(ErrorCode::kInternal, "cannot configure TLS 1.3: {}", take_tls_error_reason());
  }
  // An encrypted key fails to load instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  RETURN_IF_ERROR(load_files(context, files));
  // Each handshake would otherwise build and verify the chain again, and send the root for the peer to parse.
  SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_UNTRUSTED | SSL_BUILD_CHAIN_FLAG_NO_ROOT |
                                        SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR | SSL_BUILD_CHAIN_FLAG_CLEAR_ERROR);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  credentials.expiry_time_ =
      std::min(read_expiry_time(SSL_CTX_get0_certificate(context)), read_authority_expiry_time(context));
  return credentials;
}

Status TlsCredentials::reload() {
  ASSIGN_OR_RETURN(const PeerIdentity identity, get_identity());
  ASSIGN_OR_RETURN(TlsCredentials loaded, load(files_));
  ASSIGN_OR_RETURN(const PeerIdentity loaded_identity, loaded.get_identity());
  if (loaded_identity.role != identity.role || loaded_identity.name != identity.name) {
    return make_error(ErrorCode::kPermissionDenied, "{} is the certificate of {} {:?}, but this is {} {:?}",
                      files_.certificate_path, get_role_name(loaded_identity.role), loaded_identity.name,
                      get_role_name(identity.role), identity.name);
  }
  RETURN_IF_ERROR(loaded.check_direction(identity.direction));
  *this = std::move(loaded);
  return {};
}

Result<PeerIdentity> TlsCredentials::get_identity() const {
  ASSIGN_OR_RETURN(const SSL_CTX* context, get_context());
  return read_certificate_identity(*SSL_CTX_get0_certificate(context));
}

Status TlsCredentials::check_direction(Direction expected_direction) const {
  ASSIGN_OR_RETURN(const PeerIdentity identity, get_identity());
  if (identity.direction == expected_direction) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{0} is a certificate for direction={1}, but this node has direction={2}; run `tidemark "
                    "certificate issue {3} {4} --direction {2}`",
                    files_.certificate_path, get_direction_name(identity.direction),
                    get_direction_name(expected_direction), get_role_name(identity.role), identity.name);
}

Result<SSL_CTX*> TlsCredentials::get_context() const {
  if (!context_) return make_error(ErrorCode::kFailedPrecondition, "no TLS files are configured");
  return context_.get();
}

}  // namespace tidemark
