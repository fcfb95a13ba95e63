#include "deployment/generator.h"

#include <random>
#include <set>

#include "certificates/authority.h"
#include "certificates/authority_file.h"
#include "config/config_file.h"
#include "deployment/etcd_settings.h"
#include "deployment/withdrawn_rights.h"

namespace tidemark::deployment {
namespace {

constexpr uint16_t kNodePort = 7400;
constexpr uint16_t kApiPort = 7443;
constexpr uint16_t kNbdPort = 10809;
constexpr const char* kEtcdSettingsName = "etcd/settings";

// Status warns about a certificate for as long.
constexpr Duration kRenewalPeriod = std::chrono::days(30);

constexpr std::string_view kInstallPreamble = R"sh(#!/bin/sh
# Installs this machine's files, and starts or reloads its services. Run it as root. It keeps the revocations, renewed
# certificates, volumes and settings that were added on the machine.
set -eu
cd "$(dirname "$0")"
merged=$(mktemp -d)
trap 'rm -rf "$merged"' EXIT
tidemark deployment merge . /etc/tidemark "$merged"
tidemark deployment merge tls /etc/tidemark/tls "$merged/tls"
[ ! -d etcd ] || tidemark deployment merge etcd /etc/etcd/tls "$merged/etcd"
install -d -o tidemark -g tidemark -m 700 /etc/tidemark/tls
install -o tidemark -g tidemark -m 600 "$merged"/tls/* /etc/tidemark/tls
install -m 644 "$merged"/*.toml "$merged"/*.toml.generated /etc/tidemark
)sh";

// etcd reads its certificate for each connection, but its authority only at its start, and its initial
// settings only at its first.
constexpr std::string_view kInstallEtcd = R"sh(needs_restart=false
[ "$(grep -v ^ETCD_INITIAL_CLUSTER etcd/settings)" = "$(grep -sv ^ETCD_INITIAL_CLUSTER /etc/default/etcd)" ] ||
  needs_restart=true
if grep -q STATE=existing etcd/settings && [ ! -d "$(sed -n 's/^ETCD_DATA_DIR=//p' etcd/settings)/member/wal" ]; then
  echo 'This etcd member can only join a running cluster. To start a new one, run `deployment generate --new-etcd`.' >&2
  cmp -s etcd/settings /etc/default/etcd || needs_restart=true
fi
cmp -s "$merged/etcd/etcd-authority.crt" /etc/etcd/tls/etcd-authority.crt || needs_restart=true
install -d -o etcd -g etcd -m 700 /etc/etcd/tls
install -o etcd -g etcd -m 600 "$merged"/etcd/* /etc/etcd/tls
install -m 644 etcd/settings /etc/default/etcd
if $needs_restart; then systemctl restart --no-block etcd; fi
)sh";

// In a unit, % begins a specifier, and a backslash an escape sequence.
constexpr std::string_view kInstallAppliance = R"sh({}{}data_directory=$(cat "$merged/data_directory")
install -d -o tidemark -g tidemark -m 700 "$data_directory"
install -d /etc/systemd/system/tidemark-appliance.service.d
escaped=$(printf %s "$data_directory" | sed 's/[\\"]/\\&/g; s/%/%%/g')
printf '[Unit]\nRequiresMountsFor="%s"\n[Service]\nReadWritePaths="%s"\n' "$escaped" "$escaped" \
  >/etc/systemd/system/tidemark-appliance.service.d/data.conf
systemctl daemon-reload
systemctl try-reload-or-restart tidemark-appliance
systemctl enable --now tidemark-appliance
)sh";

// The udev rules give the backing devices in splitter.toml to the splitter.
constexpr std::string_view kInstallHost = R"sh({}udevadm control --reload
udevadm trigger --settle --subsystem-match=block
systemctl try-reload-or-restart tidemark-splitter
systemctl enable --now tidemark-splitter tidemark-attach
)sh";

// The directory of one machine or person.
class OutputDirectory {
 public:
  explicit OutputDirectory(Path path) : path_(std::move(path)), is_new_(!is_existing_path(path_)) {}

  Status write_file(const Path& name, const std::string& text) {
    if (read_file(name) == text) return {};
    is_changed_ = true;
    return write_text_file(path_ / name, text);
  }

  std::string read_file(const Path& name) const { return read_text_file(path_ / name).value_or(""); }

  // Also gives the directory the authority's current revocation list.
  Status ensure_certificate(const Path& authority_directory, const CertificateRequest& request, const Path& name) {
    const Path authority_name = get_certificate_paths(name, kAuthorityName).certificate_path;
    ASSIGN_OR_RETURN(const std::string authority,
                     read_text_file(get_certificate_paths(authority_directory, kAuthorityName).certificate_path));
    const Result<std::string> merged_authority = merge_authority_files(authority, read_file(authority_name));
    if (!merged_authority) {
      return make_error(merged_authority.error().code, "cannot replace path={}: {}", (path_ / authority_name).native(),
                        merged_authority.error().message);
    }
    const std::string subject = fmt::format("{} {} {}{}\n", request.role, request.name, fmt::join(request.hosts, " "),
                                            fmt::join(request.groups, " "));
    const Path certificate_name = get_certificate_paths(name, request.name).certificate_path;
    const std::string certificate = read_file(certificate_name);
    const CertificateState state = inspect_certificate(certificate, authority).value_or(CertificateState());
    const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
    const bool has_subject = read_file(name / "subject") == subject;
    // Only the directory's own file still has a revocation by an authority that was replaced.
    const bool was_revoked =
        inspect_certificate(certificate, read_file(authority_name)).value_or(CertificateState()).is_revoked;
    if ((state.is_revoked || was_revoked) && has_subject) {
      warnings_.push_back(
          fmt::format("{} is revoked; remove {} from the inventory, or delete that file to get a new one",
                      (path_ / certificate_name).native(), request.name));
      if (!state.is_issued_by_authority) return {};
    } else if (!has_subject || !state.is_issued_by_authority || state.expiry_time < now + kRenewalPeriod) {
      RETURN_IF_ERROR(issue_certificate(authority_directory, request, path_ / name));
      is_changed_ = true;
      RETURN_IF_ERROR(write_file(name / "subject", subject));
    }
    return write_file(authority_name, *merged_authority);
  }

  void add_to_report(GenerationReport& report) const {
    if (is_changed_) (is_new_ ? report.new_names : report.changed_names).push_back(path_.filename());
    report.warnings.insert(report.warnings.end(), warnings_.begin(), warnings_.end());
  }

 private:
  Path path_;
  bool is_new_;
  bool is_changed_ = false;
  std::vector<std::string> warnings_;
};

class Generator {
 public:
  Generator(const Inventory& inventory, const Path& root, std::optional<Site> new_etcd_site)
      : inventory_(inventory), root_(root), authority_directory_(root / "authority"), new_etcd_site_(new_etcd_site) {}

  Result<GenerationReport> generate_files() {
    for (const Site site : {Site::kSource, Site::kRecovery}) RETURN_IF_ERROR(plan_etcd_growth(site));
    RETURN_IF_ERROR(ensure_authority());
    if (new_etcd_site_) RETURN_IF_ERROR(delete_former_etcd_settings());
    ASSIGN_OR_RETURN(report_.warnings, revoke_withdrawn_rights(inventory_, root_, authority_directory_));
    for (const Appliance& appliance : inventory_.appliances) RETURN_IF_ERROR(write_appliance(appliance));
    for (const Host& host : inventory_.hosts) RETURN_IF_ERROR(write_host(host));
    for (const Attacher& attacher : inventory_.attachers) RETURN_IF_ERROR(write_attacher(attacher));
    for (const std::string& name : inventory_.admins) RETURN_IF_ERROR(write_person("admin", name));
    for (const std::string& name : inventory_.viewers) RETURN_IF_ERROR(write_person("viewer", name));
    return report_;
  }

 private:
  Path get_machine_directory(const std::string& name) const { return root_ / "machines" / name; }

  Status ensure_authority() const {
    if (is_existing_path(get_certificate_paths(authority_directory_, kAuthorityName).certificate_path)) return {};
    if (is_existing_path(root_ / "machines")) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "authority_directory={} of the existing machines is missing; put it back",
                        authority_directory_.native());
    }
    RETURN_IF_ERROR(create_authority(authority_directory_));
    return {};
  }

  // A former member that returns to the inventory must join the new cluster.
  Status delete_former_etcd_settings() const {
    if (!is_existing_path(root_ / "machines")) return {};
    ASSIGN_OR_RETURN(const std::vector<std::string> names, PosixFileSystem().list_directory(root_ / "machines"));
    for (const std::string& name : names) {
      const auto is_member = [&](const Appliance& appliance) {
        return appliance.is_etcd_member && appliance.name == name;
      };
      const Path path = get_machine_directory(name) / kEtcdSettingsName;
      if (is_existing_path(path) && std::ranges::none_of(inventory_.appliances, is_member))
        RETURN_IF_ERROR(PosixFileSystem().remove_path(path));
    }
    return {};
  }

  Status plan_etcd_growth(Site site) {
    if (site == new_etcd_site_) return {};
    std::vector<Appliance> members = inventory_.list_etcd_members(site);
    const auto new_members = std::ranges::partition(members, [this](const Appliance& member) {
      return is_existing_path(get_machine_directory(member.name) / kEtcdSettingsName);
    });
    if (new_members.empty() || new_members.size() == members.size()) return {};
    if (new_members.size() > 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "site={} has new_etcd_member_count={}, but etcd admits one member at a time",
                        get_site_name(site), new_members.size());
    }
    joining_member_names_.insert(new_members.front().name);
    report_.manual_steps.push_back(fmt::format("On {}, as root: {}", members.front().name,
                                               format_member_add_command(new_members.front(), members.front())));
    return {};
  }

  ApplianceConfig create_appliance_config(const Appliance& appliance) const {
    const Site remote_site = appliance.site == Site::kSource ? Site::kRecovery : Site::kSource;
    ApplianceConfig config{
        .name = appliance.name,
        .site = appliance.site,
        .data_directory = appliance.data_directory,
        .listen_address = format_endpoint(appliance.listen_address, kNodePort),
        .address = format_endpoint(appliance.address, kNodePort),
        .wan_address = format_endpoint(appliance.wan_address, kNodePort),
        .api_address = format_endpoint(appliance.listen_address, kApiPort),
        .nbd_address = appliance.site == Site::kRecovery ? format_endpoint(appliance.address, kNbdPort) : "",
        .remote_appliances = inventory_.list_endpoints(remote_site, &Appliance::wan_address, kNodePort),
        .tls = get_certificate_paths("tls", appliance.name)};
    for (const Appliance& member : inventory_.list_etcd_members(appliance.site)) {
      config.etcd_endpoints.push_back(format_endpoint(member.address, kEtcdClientPort));
    }
    return config;
  }

  Status write_etcd_member(const Appliance& member, OutputDirectory& directory) const {
    // The JSON gateway reaches its own member through the loopback address.
    RETURN_IF_ERROR(directory.ensure_certificate(
        authority_directory_, {.role = "etcd", .name = member.name, .hosts = {member.address, "127.0.0.1"}}, "etcd"));
    const std::vector<Appliance> members = inventory_.list_etcd_members(member.site);
    const std::string settings = read_etcd_settings(member, directory);
    if (!settings.empty())
      return directory.write_file(kEtcdSettingsName, prevent_outdated_bootstrap(settings, members));
    // A joining machine may still have the data directory of an earlier member.
    const bool is_joining = joining_member_names_.contains(member.name);
    const std::string token = is_joining || member.site == new_etcd_site_ ? new_etcd_token_ : "";
    return directory.write_file(kEtcdSettingsName, format_etcd_settings(member, members, is_joining, token));
  }

  std::string read_etcd_settings(const Appliance& member, const OutputDirectory& directory) const {
    return member.site == new_etcd_site_ ? "" : directory.read_file(kEtcdSettingsName);
  }

  Status write_appliance(const Appliance& appliance) {
    OutputDirectory directory(get_machine_directory(appliance.name));
    const std::string etcd_settings = read_etcd_settings(appliance, directory);
    if (appliance.is_etcd_member && !etcd_settings.empty() &&
        !etcd_settings.contains("//" + format_endpoint(appliance.address, kEtcdClientPort))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "etcd member={} cannot move to address={}; remove it with etcdctl, and add it under a new name",
                        appliance.name, appliance.address);
    }
    RETURN_IF_ERROR(directory.ensure_certificate(
        authority_directory_,
        {.role = "appliance", .name = appliance.name, .hosts = {appliance.address, appliance.wan_address}}, "tls"));
    RETURN_IF_ERROR(
        directory.write_file("appliance.toml", format_appliance_config(create_appliance_config(appliance))));
    if (appliance.is_etcd_member) RETURN_IF_ERROR(write_etcd_member(appliance, directory));
    RETURN_IF_ERROR(directory.write_file(
        "install.sh", fmt::format(kInstallAppliance, kInstallPreamble, appliance.is_etcd_member ? kInstallEtcd : "")));
    directory.add_to_report(report_);
    return {};
  }

  Status write_host(const Host& host) {
    OutputDirectory directory(get_machine_directory(host.name));
    RETURN_IF_ERROR(directory.ensure_certificate(authority_directory_, {.role = "splitter", .name = host.name}, "tls"));
    const SplitterConfig config{.name = host.name,
                                .data_directory = "/var/lib/tidemark/splitter",
                                .nbd_address = "unix:/run/tidemark-splitter/nbd.sock",
                                .appliances = inventory_.list_endpoints(Site::kSource, &Appliance::address, kNodePort),
                                .tls = get_certificate_paths("tls", host.name),
                                .volumes = host.volumes,
                                .buffer_bytes = host.buffer_bytes};
    RETURN_IF_ERROR(directory.write_file("splitter.toml", format_splitter_config(config)));
    RETURN_IF_ERROR(directory.write_file("install.sh", fmt::format(kInstallHost, kInstallPreamble)));
    directory.add_to_report(report_);
    return {};
  }

  Status write_client_files(const CertificateRequest& request, OutputDirectory& directory) const {
    RETURN_IF_ERROR(directory.ensure_certificate(authority_directory_, request, "tls"));
    const ClientConfig config{
        .source_endpoints = inventory_.list_endpoints(Site::kSource, &Appliance::address, kApiPort),
        .recovery_endpoints = inventory_.list_endpoints(Site::kRecovery, &Appliance::address, kApiPort),
        .tls = get_certificate_paths("tls", request.name)};
    return directory.write_file("client.toml", format_client_config(config));
  }

  Status write_attacher(const Attacher& attacher) {
    OutputDirectory directory(get_machine_directory(attacher.name));
    RETURN_IF_ERROR(
        write_client_files({.role = "attacher", .name = attacher.name, .groups = attacher.groups}, directory));
    RETURN_IF_ERROR(directory.write_file("install.sh",
                                         fmt::format("{}systemctl enable --now tidemark-attach\n", kInstallPreamble)));
    directory.add_to_report(report_);
    return {};
  }

  Status write_person(const std::string& role, const std::string& name) {
    OutputDirectory directory(root_ / "people" / name);
    RETURN_IF_ERROR(write_client_files({.role = role, .name = name}, directory));
    directory.add_to_report(report_);
    return {};
  }

  const Inventory& inventory_;
  Path root_;
  Path authority_directory_;
  std::optional<Site> new_etcd_site_;
  std::string new_etcd_token_ = fmt::format("tidemark-{:08x}", std::random_device()());
  std::set<std::string> joining_member_names_;
  GenerationReport report_;
};

}  // namespace

Result<GenerationReport> generate_deployment(const Inventory& inventory, const Path& output_directory,
                                             std::optional<Site> new_etcd_site) {
  return Generator(inventory, output_directory, new_etcd_site).generate_files();
}

}  // namespace tidemark::deployment
