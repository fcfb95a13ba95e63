#include "deployment/withdrawn_rights.h"

#include <algorithm>
#include <map>

#include "certificates/authority.h"
#include "certificates/authority_file.h"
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

}  // namespace

Result<std::vector<std::string>> revoke_withdrawn_rights(const Inventory& inventory, const Path& output_directory,
                                                         const Path& authority_directory) {
  const std::map<std::string, PeerIdentity> identities = list_identities(inventory);
  ASSIGN_OR_RETURN(const std::string authority,
                   read_text_file(get_certificate_paths(authority_directory, kAuthorityName).certificate_path));
  ASSIGN_OR_RETURN(const std::vector<Path> paths, list_generated_certificates(output_directory));
  std::vector<std::string> warnings;
  for (const Path& path : paths) {
    const Result<CertificateState> state = inspect_certificate(read_text_file(path).value_or(""), authority);
    if (!state || !state->is_issued_by_authority || state->is_revoked) continue;
    ASSIGN_OR_RETURN(const Certificate certificate, read_certificate(path));
    const Result<PeerIdentity> issued = read_certificate_identity(*certificate);
    if (!issued || issued->role == Role::kAppliance) continue;
    const auto current = identities.find(issued->name);
    if (current == identities.end()) {
      warnings.push_back(fmt::format(
          "{} is not in the inventory, and its certificate is still valid; run `tidemark certificate revoke {} "
          "--authority-dir {}`, also for any later renewal, and generate again",
          issued->name, path.native(), authority_directory.native()));
    } else if (current->second.role != issued->role || !std::ranges::includes(current->second.groups, issued->groups)) {
      RETURN_IF_ERROR(revoke_certificate(authority_directory, path, LaterCertificates::kRevoke));
      warnings.push_back(
          fmt::format("the previous {} certificate of {} is revoked on each machine that is installed again",
                      get_role_name(issued->role), issued->name));
    }
  }
  return warnings;
}

}  // namespace tidemark::deployment
