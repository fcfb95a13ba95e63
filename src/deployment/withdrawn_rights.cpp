#include "deployment/withdrawn_rights.h"

#include <openssl/pem.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "certificates/authority.h"
#include "certificates/authority_file.h"
#include "certificates/issued_certificates.h"
#include "certificates/revocation.h"
#include "io/tls/tls_credentials.h"

namespace tidemark::deployment {
namespace {

std::map<std::string, PeerIdentity> list_identities(const Inventory& inventory) {
  std::map<std::string, PeerIdentity> identities;
  for (const Appliance& appliance : inventory.appliances) identities[appliance.name] = {.role = Role::kAppliance};
  for (const Host& host : inventory.hosts)
    identities[host.name] = {.role = Role::kSplitter, .direction = host.direction};
  for (const std::string& name : inventory.admins) identities[name] = {.role = Role::kAdmin};
  for (const std::string& name : inventory.viewers) identities[name] = {.role = Role::kViewer};
  for (const GroupClient& attacher : inventory.attachers) {
    identities[attacher.name] = {.role = Role::kAttacher, .groups = {attacher.groups.begin(), attacher.groups.end()}};
  }
  for (const auto& [name, groups] : inventory.operators)
    identities[name] = {.role = Role::kOperator, .groups = {groups.begin(), groups.end()}};
  return identities;
}

Result<std::vector<Path>> list_generated_certificates(const Path& output_directory) {
  std::vector<Path> paths;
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

// Versions before 0.5.0 recorded nothing, so the generated files count too.
Result<std::vector<Path>> list_certificate_files(const Path& output_directory, const Path& authority_directory) {
  ASSIGN_OR_RETURN(std::vector<Path> paths, list_generated_certificates(output_directory));
  if (const Path issued_directory = authority_directory / kIssuedDirectoryName; is_existing_path(issued_directory)) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, PosixFileSystem().list_directory(issued_directory));
    for (const std::string& name : names) paths.push_back(issued_directory / name);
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
  const auto is_unlimited_operator = [](const PeerIdentity& identity) {
    return identity.role == Role::kOperator && identity.groups.empty();
  };
  if ((current.role == Role::kAdmin || is_unlimited_operator(current)) &&
      (issued.role == Role::kViewer || issued.role == Role::kOperator))
    return true;
  if (is_unlimited_operator(issued)) return false;
  return current.role == issued.role && current.direction == issued.direction &&
         std::ranges::includes(current.groups, issued.groups);
}

// Returns the nearest parent of `path` with the directories `machines` and `people`.
std::optional<Path> find_output_directory(const Path& path) {
  std::error_code error;
  for (Path parent = std::filesystem::absolute(path, error).lexically_normal(); parent.has_relative_path();) {
    parent = parent.parent_path();
    if (is_existing_path(parent / "machines") && is_existing_path(parent / "people")) return parent;
  }
  return std::nullopt;
}

Status record_revocation(const std::string& authority, const Path& certificate_path) {
  ASSIGN_OR_RETURN(const std::string certificate, read_text_file(certificate_path));
  if (!inspect_certificate(certificate, authority).value_or(CertificateState()).is_revoked) return {};
  const Path path = get_certificate_paths(certificate_path.parent_path(), kAuthorityName).certificate_path;
  ASSIGN_OR_RETURN(const std::string merged, merge_authority_files(authority, read_text_file(path).value_or("")));
  return write_text_file(path, merged);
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

Status record_revocations(const Path& authority_directory, const Path& certificate_path) {
  ASSIGN_OR_RETURN(const std::string authority,
                   read_text_file(get_certificate_paths(authority_directory, kAuthorityName).certificate_path));
  for (const auto& output_directory :
       std::set{find_output_directory(authority_directory), find_output_directory(certificate_path)}) {
    if (!output_directory) continue;
    ASSIGN_OR_RETURN(const std::vector<Path> paths, list_generated_certificates(*output_directory));
    for (const Path& path : paths) RETURN_IF_ERROR(record_revocation(authority, path));
  }
  return {};
}

}  // namespace tidemark::deployment
