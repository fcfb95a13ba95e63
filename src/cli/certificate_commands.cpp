#include "cli/certificate_commands.h"

#include "certificates/authority.h"
#include "certificates/revocation.h"
#include "cli/table.h"
#include "deployment/withdrawn_rights.h"

namespace tidemark::cli {
namespace {

Parameter create_authority_parameter() {
  return {.name = "--authority-dir",
          .type = ValueType::kPath,
          .description = "The directory with the authority's certificate and key",
          .value_name = "DIR",
          .is_required = true};
}

Parameter create_validity_parameter(Duration default_validity) {
  return {"--validity", ValueType::kDuration, "How long the certificate is valid",
          fmt::format("{}d", default_validity / std::chrono::days(1))};
}

Result<Output> run_create_authority(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string path,
                   create_authority(arguments.get_text("--authority-dir"), arguments.get_duration("--validity")));
  const Json result = {{"authority", path}};
  return Output{result, format_object(result)};
}

Result<Output> run_issue(const Arguments& arguments) {
  const CertificateRequest request{
      .role = arguments.get_text("ROLE"),
      .name = arguments.get_text("NAME"),
      .hosts = arguments.get_list("--host"),
      .validity = arguments.get_duration("--validity"),
      .groups = arguments.get_list("--group"),
      .direction = arguments.get_text("--direction") == "reverse" ? Direction::kReverse : Direction::kForward};
  if (request.hosts.empty() && (request.role == "appliance" || request.role == "etcd")) {
    return make_error(ErrorCode::kInvalidArgument, "the {} role needs --host, because clients verify the server's name",
                      request.role);
  }
  ASSIGN_OR_RETURN(const TlsFiles files, issue_certificate(arguments.get_text("--authority-dir"), request,
                                                           arguments.get_text("--output-dir")));
  const Json result = {
      {"authority", files.authority_path}, {"certificate", files.certificate_path}, {"key", files.key_path}};
  return Output{result, format_object(result)};
}

Result<Output> run_revoke(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string path,
                   revoke_certificate(arguments.get_text("--authority-dir"), arguments.get_text("FILE")));
  RETURN_IF_ERROR(deployment::record_revocations(arguments.get_text("--authority-dir"), arguments.get_text("FILE")));
  return Output{{{"authority", path}},
                fmt::format("Revoked. It takes effect on each node that reloads a copy of {}.\n", path)};
}

}  // namespace

void add_certificate_commands(CommandList& commands) {
  commands.push_back(
      {.name = "certificate create-authority",
       .summary = "Create the certificate authority of a deployment",
       .description = "Whoever has its key can issue any role, so keep the directory off the nodes. An "
                      "existing authority is never replaced.",
       .parameters = {create_authority_parameter(), create_validity_parameter(kDefaultAuthorityValidity)},
       .examples = {"tidemark certificate create-authority --authority-dir authority"},
       .run = run_create_authority});
  commands.push_back(
      {.name = "certificate issue",
       .summary = "Issue or renew the certificate of a node or a person",
       .description = "Writes NAME.crt, NAME.key and authority.crt (for etcd, also etcd-authority.crt), replacing "
                      "earlier ones. A running daemon loads them "
                      "on SIGHUP. An admin can do everything, an operator can create bookmarks and run drills, a "
                      "viewer can only read the status, and an attacher can "
                      "only attach its groups' volumes at the recovery site.",
       .parameters = {{.name = "ROLE",
                       .description = "What the holder may do",
                       .choices = {kCertificateRoles.begin(), kCertificateRoles.end()},
                       .is_required = true},
                      {.name = "NAME",
                       .type = ValueType::kName,
                       .description = "The node's configured name, or the person's name in events",
                       .is_required = true},
                      create_authority_parameter(),
                      {"--output-dir", ValueType::kPath, "Where to write the files", ".", "DIR"},
                      {.name = "--host",
                       .description = "A DNS name or IP address at which clients reach the holder",
                       .value_name = "HOST",
                       .is_repeated = true},
                      {.name = "--group",
                       .type = ValueType::kName,
                       .description = "A group of an attacher or an operator; without any, an operator has all",
                       .value_name = "GROUP",
                       .is_repeated = true},
                      {"--direction",
                       ValueType::kText,
                       "The direction of a splitter or an appliance",
                       "forward",
                       "DIRECTION",
                       {"forward", "reverse"}},
                      create_validity_parameter(kDefaultCertificateValidity)},
       .examples = {"tidemark certificate issue splitter db1 --authority-dir authority --output-dir db1",
                    "tidemark certificate issue operator drills --group db --authority-dir authority",
                    "tidemark certificate issue attacher standby1 --group db --authority-dir authority",
                    "tidemark certificate issue appliance recovery0 --host dr0.example.com --authority-dir authority"},
       .run = run_issue});
  commands.push_back(
      {.name = "certificate revoke",
       .summary = "Revoke the certificate of a person, a splitter or an attacher",
       .description = "Adds it and its holder's earlier ones to the revocation list in the authority's authority.crt. "
                      "Copy that file to every node "
                      "and send SIGHUP, which ends the certificate's connections and dashboard sessions.",
       .parameters = {{.name = "FILE", .type = ValueType::kPath, .description = "The certificate", .is_required = true},
                      create_authority_parameter()},
       .examples = {"tidemark certificate revoke alice/alice.crt --authority-dir authority"},
       .run = run_revoke});
}

}  // namespace tidemark::cli
