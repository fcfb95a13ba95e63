#include "certificates/issued_certificates.h"

#include <array>

#include "base/units.h"
#include "certificates/authority.h"
#include "io/files/local_files.h"
#include "io/tls/tls_credentials.h"

namespace tidemark {
namespace {

struct Record {
  Path path;
  std::string text;
  std::string entry;  // The PEM form of the certificate that it was read for.
};

Result<Record> read_record(const std::string& authority_directory, X509& certificate) {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(), name.size());
  RETURN_IF_ERROR(validate_name("certificate", name.data()));
  // A machine's daemons and a client on it can have certificates with one name.
  const Result<PeerIdentity> identity = read_certificate_identity(certificate);
  std::string holder = name.data();
  if (!identity || identity->role == Role::kSplitter || identity->role == Role::kAppliance)
    holder += fmt::format("@{}", identity ? get_role_name(identity->role) : "etcd");
  Record record{.path =
                    get_certificate_paths(Path(authority_directory) / kIssuedDirectoryName, holder).certificate_path};
  if (is_existing_path(record.path)) {
    ASSIGN_OR_RETURN(record.text, read_text_file(record.path));
  }
  ASSIGN_OR_RETURN(record.entry,
                   encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, &certificate) == 1; }));
  return record;
}

}  // namespace

Result<std::string> record_issued_certificate(const std::string& authority_directory, X509& certificate) {
  ASSIGN_OR_RETURN(const FileDescriptor lock,
                   lock_file(get_certificate_paths(authority_directory, kAuthorityName).key_path));
  ASSIGN_OR_RETURN(const Record record, read_record(authority_directory, certificate));
  if (record.text.contains(record.entry)) return record.path.native();
  RETURN_IF_ERROR(create_private_directory(record.path.parent_path()));
  RETURN_IF_ERROR(write_text_file(record.path, record.text + record.entry));
  return record.path.native();
}

Result<std::vector<Certificate>> list_earlier_certificates(const std::string& authority_directory, X509& certificate) {
  ASSIGN_OR_RETURN(const Record record, read_record(authority_directory, certificate));
  const size_t offset = record.text.find(record.entry);
  return read_pem_objects<Certificate>(offset == std::string::npos ? "" : record.text.substr(0, offset),
                                       PEM_read_bio_X509);
}

}  // namespace tidemark
