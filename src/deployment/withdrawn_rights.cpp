#include "deployment/withdrawn_rights.h"

#include <openssl/pem.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "certificates/authority.h"
#include "certificates/authority_file.h"
#include "certificates/issued_certificates.h"
#include "certificates/revocation.h"
#include "io/tls_credentials.h"

namespace tidemark::deployment {
namespace {

std::map<std::string, PeerIdentity> list_identities(const Inventory& inventory) {
  std::map<std::string, PeerIdentity> identities;
  for (const Appliance& appliance : inventory.appliances) identities[appliance.name] = {.role = Role::kAppliance};
  for (const Host& host : inventory.hosts) identities[host.name] = {.role = Role::kSplitter};
  for (const std::string& name : inventory.admins) identities[name] = {.role = Role::kAdmin};
  for (const std::string& name : inventory.viewers) identities[name] = {.role = Role::kViewer};
  for (const Attacher& attacher : inventory.attachers) {
    identities[attacher.name] = {.role = Role::kAttacher, .groups = {attacher.groups.begin(), attacher.groups.end()}};
  }
  return identities;
}

// Versions before 0.5.0 recorded nothing, so the generated files count too.
Result<std::vector<Path>> list_certificate_files(const Path& output_directory, const Path& authority_directory) {
  std::vector<Path> paths;
  if (const Path issued_directory = authority_directory / kIssuedDirectoryName; is_existing_path(issued_directory)) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, PosixFileSystem().list_directory(issued_directory));
    for (const std::string& name : names) paths.push_back(issued_directory / name);
  }
  for (const Path& parent : {output_directory / "machines", output_directory / "people"}) {
    if (!is_existing_path(parent)) continue;
    ASSIGN_OR_RETURN(const std::vector<std::string> names, PosixFileSystem().list_directory(parent));
    for (const std::string& name : names) {
      const Path path = get_certificate_paths(parent / name / "tls", name).certificate_path;
      if (is_existing_path(path)) paths.push_back(path);
    }
  }
  return paths;
}

bool is_valid(X509& certificate, const std::string& authority) {
  const Result<std::string> text =
      encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, &certificate) == 1; });
  const Result<CertificateState> state = inspect_certificate(text.value_or(""), authority);
  return state && state->is_issued_by_authority && !state->is_revoked &&
         X509_cmp_current_time(X509_get0_notAfter(&certificate)) > 0;
}

// A daemon and a client on its machine can have one name.
bool is_same_holder(const PeerIdentity& current, const PeerIdentity& issued) {
  const auto is_daemon = [](Role role) { return role == Role::kAppliance || role == Role::kSplitter; };
  return current.role == issued.role || (!is_daemon(current.role) && !is_daemon(issued.role));
}

bool has_every_right(const PeerIdentity& current, const PeerIdentity& issued) {
  if (current.role == Role::kAdmin && issued.role == Role::kViewer) return true;
  return current.role == issued.role && std::ranges::includes(current.groups, issued.groups);
}

}  // namespace

Result<std::vector<std::string>> revoke_withdrawn_rights(const Inventory& inventory, const Path& output_directory,
                                                         const Path& authority_directory) {
  const std::map<std::string, PeerIdentity> identities = list_identities(inventory);
  ASSIGN_OR_RETURN(const std::string authority,
                   read_text_file(get_certificate_paths(authority_directory, kAuthorityName).certificate_path));
  ASSIGN_OR_RETURN(const std::vector<Path> paths, list_certificate_files(output_directory, authority_directory));
  std::map<std::pair<std::string, Role>, std::string> warnings;  // By holder.
  std::vector<Certificate> withdrawn;
  for (const Path& path : paths) {
    ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
    for (Certificate& certificate : read_pem_objects<Certificate>(text, PEM_read_bio_X509)) {
      const Result<PeerIdentity> issued = read_certificate_identity(*certificate);
      if (!issued || issued->role == Role::kAppliance || !is_valid(*certificate, authority)) continue;
      const auto current = identities.find(issued->name);
      if (current == identities.end() || !is_same_holder(current->second, *issued)) {
        // The generated file may be about to get another certificate.
        ASSIGN_OR_RETURN(const std::string record_path, record_issued_certificate(authority_directory, *certificate));
        warnings.emplace(
            std::pair(issued->name, issued->role),
            fmt::format("{} {} is not in the inventory, and has a valid certificate; unless it should keep "
                        "that, run `tidemark certificate revoke {} --authority-dir {}`, and generate again",
                        get_role_name(issued->role), issued->name, record_path, authority_directory.native()));
      } else if (!has_every_right(current->second, *issued)) {
        withdrawn.push_back(std::move(certificate));
        warnings.emplace(std::pair(issued->name, issued->role),
                         fmt::format("the previous {} certificate of {} is revoked on each machine that is installed "
                                     "again; one of a previous authority stays valid until that is no longer trusted",
                                     get_role_name(issued->role), issued->name));
      }
    }
  }
  if (!withdrawn.empty()) RETURN_IF_ERROR(revoke_certificates(authority_directory, withdrawn));
  const auto texts = std::views::values(warnings);
  return std::vector(texts.begin(), texts.end());
}

}  // namespace tidemark::deployment
