#include "certificates/authority.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/units.h"
#include "certificates/issued_certificates.h"
#include "certificates/x509.h"
#include "io/files/local_files.h"

namespace tidemark {
namespace {

constexpr int kSerialNumberBits = 127;
constexpr Duration kMaximumValidity = std::chrono::days(1000 * 365);  // X.509 has four-digit years.
constexpr std::chrono::seconds kBackdating = std::chrono::days(1);

// An X.509 extension or subject field: its OpenSSL identifier and its textual value.
using Fields = std::vector<std::pair<int, std::string>>;

bool set_subject(X509* certificate, const Fields& subject) {
  return std::ranges::all_of(subject, [&](const auto& field) {
    const auto* value = reinterpret_cast<const unsigned char*>(field.second.c_str());
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field.first, MBSTRING_UTF8, value, -1, -1, 0);
  });
}

bool set_random_serial_number(X509* certificate) {
  const std::unique_ptr<BIGNUM, Deleter<BN_free>> number(BN_new());
  return BN_rand(number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(number.get(), X509_get_serialNumber(certificate)) != nullptr;
}

bool add_extensions(X509* certificate, X509* issuer, const Fields& extensions) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& field) {
    const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, field.first, field.second.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  });
}

// Creates a key and its certificate, which is self-signed if `authority` is null.
Result<Credentials> create_credentials(const Fields& subject, Fields extensions, Duration validity,
                                       const Credentials* authority) {
  if (validity < 1s || validity > kMaximumValidity) {
    return make_error(ErrorCode::kInvalidArgument, "validity={} is not between 1s and {}", format_duration(validity),
                      format_duration(kMaximumValidity));
  }
  Credentials credentials{Certificate(X509_new()), Key(EVP_EC_gen("P-256"))};
  const Credentials& issuer = authority != nullptr ? *authority : credentials;
  X509* certificate = credentials.certificate.get();
  extensions.insert(extensions.end(), {{NID_subject_key_identifier, "hash"}, {NID_authority_key_identifier, "keyid"}});
  const bool is_signed =
      credentials.key && X509_set_version(certificate, X509_VERSION_3) == 1 && set_random_serial_number(certificate) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdating.count()) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), validity / 1s) != nullptr &&
      X509_set_pubkey(certificate, credentials.key.get()) == 1 && set_subject(certificate, subject) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      add_extensions(certificate, issuer.certificate.get(), extensions) &&
      X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
  if (!is_signed) return make_openssl_error("create the certificate");
  return credentials;
}

Status write_pem_file(const std::string& path, const PemEncoder& encoder) {
  ASSIGN_OR_RETURN(const std::string text, encode_pem(encoder));
  return write_text_file(path, text);
}

// The certificate of `intermediate`, if there is one, follows the holder's own, so that peers can build the chain.
Status write_credentials(const TlsFiles& paths, const Credentials& credentials,
                         const Credentials* intermediate = nullptr) {
  RETURN_IF_ERROR(write_pem_file(paths.key_path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, credentials.key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1;
  }));
  return write_pem_file(paths.certificate_path, [&](BIO* output) {
    return PEM_write_bio_X509(output, credentials.certificate.get()) == 1 &&
           (intermediate == nullptr || PEM_write_bio_X509(output, intermediate->certificate.get()) == 1);
  });
}

Status copy_authority_certificate(const std::string& name, const std::string& authority_directory,
                                  const std::string& output_directory) {
  const TlsFiles source = get_certificate_paths(authority_directory, name);
  const TlsFiles destination = get_certificate_paths(output_directory, name);
  ASSIGN_OR_RETURN(const std::string text, read_text_file(source.certificate_path));
  if (read_text_file(destination.certificate_path).value_or("") == text) return {};
  if (is_existing_path(destination.key_path)) {
    return make_error(ErrorCode::kAlreadyExists, "{} holds another authority; choose another output directory",
                      output_directory);
  }
  return write_text_file(destination.certificate_path, text);
}

Result<std::string> format_alternative_name(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  const auto is_name_character = [](unsigned char value) {
    return std::isalnum(value) != 0 || std::string_view("._-*").contains(static_cast<char>(value));
  };
  if (host.empty() || !std::ranges::all_of(host, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument, "host=\"{}\" is neither an IP address nor a DNS name", host);
  }
  return "DNS:" + host;
}

Result<Fields> create_leaf_extensions(const CertificateRequest& request) {
  std::vector<std::string> names;
  for (const std::string& host : request.hosts) {
    ASSIGN_OR_RETURN(names.emplace_back(), format_alternative_name(host));
  }
  Fields extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                       {NID_key_usage, "critical,digitalSignature"},
                       {NID_ext_key_usage, "serverAuth,clientAuth"}};
  if (!names.empty()) extensions.emplace_back(NID_subject_alt_name, fmt::format("{}", fmt::join(names, ",")));
  return extensions;
}

Result<Fields> create_leaf_subject(const CertificateRequest& request) {
  if (request.role != "operator" && request.groups.empty() == (request.role == "attacher")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the attacher role needs at least one group, and only the operator role takes groups too; got "
                      "role={} group_count={}",
                      request.role, request.groups.size());
  }
  Fields subject = {{NID_organizationalUnitName, request.role}, {NID_commonName, request.name}};
  for (const std::string& group : request.groups) {
    RETURN_IF_ERROR(validate_name("group", group));
    subject.emplace_back(NID_organizationName, group);
  }
  if (request.direction == Direction::kForward) return subject;
  if (request.role != "splitter" && request.role != "appliance") {
    return make_error(ErrorCode::kInvalidArgument, "role={} applies to both directions, and takes no direction",
                      request.role);
  }
  subject.emplace_back(NID_localityName, get_direction_name(request.direction));
  return subject;
}

}  // namespace

Result<std::string> create_authority(const std::string& directory, Duration validity) {
  const TlsFiles paths = get_certificate_paths(directory, kAuthorityName);
  if (is_existing_path(paths.certificate_path)) {
    return make_error(ErrorCode::kAlreadyExists, "{} already exists; choose another directory", paths.certificate_path);
  }
  RETURN_IF_ERROR(create_private_directory(directory));
  const Fields extensions = {{NID_basic_constraints, "critical,CA:TRUE"},
                             {NID_key_usage, "critical,keyCertSign,cRLSign"}};
  ASSIGN_OR_RETURN(const Credentials authority,
                   create_credentials({{NID_commonName, "Tidemark authority"}}, extensions, validity, nullptr));
  ASSIGN_OR_RETURN(const Credentials etcd_authority,
                   create_credentials({{NID_commonName, "Tidemark etcd authority"}}, extensions, validity, &authority));
  RETURN_IF_ERROR(write_credentials(get_certificate_paths(directory, kEtcdAuthorityName), etcd_authority));
  RETURN_IF_ERROR(write_credentials(paths, authority));
  return paths.certificate_path;
}

TlsFiles get_certificate_paths(const std::string& output_directory, const std::string& name) {
  const std::string stem = Path(output_directory) / name;
  return {.authority_path = Path(output_directory) / fmt::format("{}.crt", kAuthorityName),
          .certificate_path = stem + ".crt",
          .key_path = stem + ".key"};
}

Result<TlsFiles> issue_certificate(const std::string& authority_directory, const CertificateRequest& request,
                                   const std::string& output_directory) {
  if (std::ranges::find(kCertificateRoles, request.role) == kCertificateRoles.end()) {
    return make_error(ErrorCode::kInvalidArgument, "role=\"{}\" is not one of {}", request.role,
                      fmt::join(kCertificateRoles, ", "));
  }
  RETURN_IF_ERROR(validate_name("certificate", request.name));
  if (request.name == kAuthorityName || request.name == kEtcdAuthorityName) {
    return make_error(ErrorCode::kInvalidArgument, "name=\"{}\" is reserved for the authority's files", request.name);
  }
  ASSIGN_OR_RETURN(const Fields extensions, create_leaf_extensions(request));
  const bool has_etcd_access = request.role == "appliance" || request.role == "etcd";
  const char* issuer_name = has_etcd_access ? kEtcdAuthorityName : kAuthorityName;
  ASSIGN_OR_RETURN(const Credentials authority,
                   read_credentials(get_certificate_paths(authority_directory, issuer_name)));
  ASSIGN_OR_RETURN(const Fields subject, create_leaf_subject(request));
  ASSIGN_OR_RETURN(const Credentials credentials,
                   create_credentials(subject, extensions, request.validity, &authority));
  TlsFiles paths = get_certificate_paths(output_directory, request.name);
  RETURN_IF_ERROR(create_private_directory(output_directory));
  RETURN_IF_ERROR(copy_authority_certificate(kAuthorityName, authority_directory, output_directory));
  if (request.role == "etcd") {
    RETURN_IF_ERROR(copy_authority_certificate(kEtcdAuthorityName, authority_directory, output_directory));
  }
  // Versions before 0.5.0 recorded nothing.
  if (const Result<Certificate> replaced = read_certificate(paths.certificate_path))
    RETURN_IF_ERROR(record_issued_certificate(authority_directory, **replaced));
  RETURN_IF_ERROR(record_issued_certificate(authority_directory, *credentials.certificate));
  RETURN_IF_ERROR(write_credentials(paths, credentials, has_etcd_access ? &authority : nullptr));
  return paths;
}

}  // namespace tidemark
