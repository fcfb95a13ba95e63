#include "deployment/generator.h"

#include <boost/algorithm/string/trim.hpp>
#include <random>
#include <set>

#include "base/release.h"
#include "certificates/authority.h"
#include "certificates/authority_file.h"
#include "config/config_file.h"
#include "deployment/archive_files.h"
#include "deployment/etcd_records.h"
#include "deployment/etcd_settings.h"
#include "deployment/withdrawn_rights.h"

namespace tidemark::deployment {
namespace {

constexpr uint16_t kNbdPort = 10809;  // Only one process of a machine has a journal.

constexpr uint16_t get_node_port(Direction direction) { return direction == Direction::kForward ? 7400 : 7401; }
constexpr uint16_t get_api_port(Direction direction) { return direction == Direction::kForward ? 7443 : 7444; }

constexpr const char* kInitialVersionName = "initial-cluster-version";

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

// In a unit, % begins a specifier, and a backslash an escape sequence. {0} is the suffix of the direction.
constexpr std::string_view kInstallAppliance = R"sh(data_directory=$(cat "$merged/data_directory{0}")
install -d -o tidemark -g tidemark -m 700 "$data_directory"
install -d /etc/systemd/system/tidemark-appliance{0}.service.d
escaped=$(printf %s "$data_directory" | sed 's/[\\"]/\\&/g; s/%/%%/g')
printf '[Unit]\nRequiresMountsFor="%s"\n[Service]\nReadWritePaths="%s"\n' "$escaped" "$escaped" \
  >/etc/systemd/system/tidemark-appliance{0}.service.d/data.conf
systemctl daemon-reload
systemctl try-reload-or-restart tidemark-appliance{0}
systemctl enable --now tidemark-appliance{0}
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
    RETURN_IF_ERROR(create_private_directory((path_ / name).parent_path()));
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
    const std::string suffix = get_name_suffix(request.direction);
    const std::string subject = fmt::format("{} {} {}{}{}\n", request.role, request.name, fmt::join(request.hosts, " "),
                                            fmt::join(request.groups, " "), suffix);
    // An appliance machine has a certificate per direction.
    const Path subject_name = name / ("subject" + (request.role == "appliance" ? suffix : ""));
    const Path certificate_name = get_certificate_paths(name, request.name).certificate_path;
    const std::string certificate = read_file(certificate_name);
    const CertificateState state = inspect_certificate(certificate, authority).value_or(CertificateState());
    const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
    const bool has_subject = read_file(subject_name) == subject;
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
      RETURN_IF_ERROR(write_file(subject_name, subject));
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
    ASSIGN_OR_RETURN(initial_cluster_version_, read_initial_cluster_version());
    if (inventory_.has_archive) {
      ASSIGN_OR_RETURN(archive_files_, ensure_archive_files(root_, report_.manual_steps));
    }
    RETURN_IF_ERROR(delete_former_etcd_records(root_, inventory_, new_etcd_site_.has_value()));
    ASSIGN_OR_RETURN(report_.warnings, revoke_withdrawn_rights(inventory_, root_, authority_directory_));
    for (const Appliance& appliance : inventory_.appliances) RETURN_IF_ERROR(write_appliance(appliance));
    for (const Host& host : inventory_.hosts) RETURN_IF_ERROR(write_host(host));
    for (const GroupClient& attacher : inventory_.attachers) RETURN_IF_ERROR(write_attacher(attacher));
    for (const std::string& name : inventory_.admins) RETURN_IF_ERROR(write_person("admin", name));
    for (const auto& [name, groups] : inventory_.operators) RETURN_IF_ERROR(write_person("operator", name, groups));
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
    // No node of an earlier release can have a certificate of a new authority.
    return write_text_file(root_ / kInitialVersionName, std::to_string(get_release().maximum_cluster_version));
  }

  Result<uint32_t> read_initial_cluster_version() const {
    const Path path = root_ / kInitialVersionName;
    if (!is_existing_path(path)) return 0;
    ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
    const Result<uint64_t> version = parse_count(boost::trim_copy(text));
    if (!version) return make_error(version.error().code, "path={}: {}", path.native(), version.error().message);
    return static_cast<uint32_t>(*version);
  }

  Status plan_etcd_growth(Site site) {
    if (site == new_etcd_site_) return {};
    std::vector<Appliance> members = inventory_.list_etcd_members(site);
    const auto new_members = std::ranges::partition(
        members, [this](const Appliance& member) { return !read_etcd_settings(member).empty(); });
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

  std::vector<std::string> list_paired_appliances(Site location, Direction direction) const {
    if (!inventory_.has_both_directions()) return {};
    return inventory_.list_endpoints(location, &Appliance::address, get_node_port(get_opposite(direction)));
  }

  ApplianceConfig create_appliance_config(const Appliance& appliance, Direction direction) const {
    const std::string name = appliance.name + get_name_suffix(direction);
    const Site role = get_site_role(direction, appliance.site);
    const uint16_t node_port = get_node_port(direction);
    ApplianceConfig config{.name = name,
                           .site = role,
                           .data_directory = direction == Direction::kForward ? appliance.data_directory
                                                                              : appliance.reverse_data_directory,
                           .runtime_directory = ApplianceConfig().runtime_directory + get_name_suffix(direction),
                           .listen_address = format_endpoint(appliance.listen_address, node_port),
                           .address = format_endpoint(appliance.address, node_port),
                           .wan_address = format_endpoint(appliance.wan_address, node_port),
                           .api_address = format_endpoint(appliance.listen_address, get_api_port(direction)),
                           .nbd_address = role == Site::kRecovery ? format_endpoint(appliance.address, kNbdPort) : "",
                           .remote_appliances = inventory_.list_endpoints(get_opposite(appliance.site),
                                                                          &Appliance::wan_address, node_port),
                           .tls = get_certificate_paths("tls", name),
                           .direction = direction,
                           .paired_appliances = list_paired_appliances(appliance.site, direction),
                           .initial_cluster_version = initial_cluster_version_};
    for (const Appliance& member : inventory_.list_etcd_members(appliance.site)) {
      config.etcd_endpoints.push_back(format_endpoint(member.address, kEtcdClientPort));
    }
    if (inventory_.has_archive && role == Site::kRecovery) {
      config.archive_key_path = kArchiveKeyName;
      config.s3_settings_path = kS3SettingsName;
    }
    return config;
  }

  Status write_etcd_member(const Appliance& member, OutputDirectory& directory) const {
    // The JSON gateway reaches its own member through the loopback address.
    RETURN_IF_ERROR(directory.ensure_certificate(
        authority_directory_, {.role = "etcd", .name = member.name, .hosts = {member.address, "127.0.0.1"}}, "etcd"));
    const std::vector<Appliance> members = inventory_.list_etcd_members(member.site);
    std::string settings = prevent_outdated_bootstrap(update_listen_urls(read_etcd_settings(member), member), members);
    if (settings.empty()) {
      // A joining machine may still have the data directory of an earlier member.
      const bool is_joining = joining_member_names_.contains(member.name);
      const std::string token = is_joining || member.site == new_etcd_site_ ? new_etcd_token_ : "";
      settings = format_etcd_settings(member, members, is_joining, token);
    }
    RETURN_IF_ERROR(write_etcd_record(root_, member.name, settings));
    return directory.write_file(kEtcdSettingsName, settings);
  }

  std::string read_etcd_settings(const Appliance& member) const {
    return member.site == new_etcd_site_ ? "" : read_etcd_record(root_, member.name);
  }

  Status write_appliance(const Appliance& appliance) {
    OutputDirectory directory(get_machine_directory(appliance.name));
    const std::string etcd_settings = read_etcd_settings(appliance);
    if (appliance.is_etcd_member && !etcd_settings.empty() &&
        !etcd_settings.contains("//" + format_endpoint(appliance.address, kEtcdClientPort))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "etcd member={} cannot move to address={}; remove it with etcdctl, and add it under a new name",
                        appliance.name, appliance.address);
    }
    std::string script = fmt::format("{}{}", kInstallPreamble, appliance.is_etcd_member ? kInstallEtcd : "");
    for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
      if (direction == Direction::kReverse && !inventory_.has_both_directions()) break;
      const ApplianceConfig config = create_appliance_config(appliance, direction);
      const CertificateRequest request{.role = "appliance",
                                       .name = config.name,
                                       .hosts = {appliance.address, appliance.wan_address},
                                       .direction = direction};
      RETURN_IF_ERROR(directory.ensure_certificate(authority_directory_, request, "tls"));
      const std::string suffix = get_name_suffix(direction);
      RETURN_IF_ERROR(directory.write_file(fmt::format("appliance{}.toml", suffix), format_appliance_config(config)));
      if (!config.archive_key_path.empty()) {
        for (const auto& [name, text] : archive_files_)
          RETURN_IF_ERROR(directory.write_file(Path("archive") / name, text));
        script += kInstallArchive;
      }
      script += fmt::format(kInstallAppliance, suffix);
    }
    if (appliance.is_etcd_member) RETURN_IF_ERROR(write_etcd_member(appliance, directory));
    RETURN_IF_ERROR(directory.write_file("install.sh", script));
    directory.add_to_report(report_);
    return {};
  }

  Status write_host(const Host& host) {
    OutputDirectory directory(get_machine_directory(host.name));
    RETURN_IF_ERROR(directory.ensure_certificate(
        authority_directory_, {.role = "splitter", .name = host.name, .direction = host.direction}, "tls"));
    const Site location = get_location(host.direction, Site::kSource);
    const SplitterConfig config{
        .name = host.name,
        .data_directory = "/var/lib/tidemark/splitter",
        .nbd_address = "unix:/run/tidemark-splitter/nbd.sock",
        .appliances = inventory_.list_endpoints(location, &Appliance::address, get_node_port(host.direction)),
        .tls = get_certificate_paths("tls", host.name),
        .volumes = host.volumes,
        .buffer_bytes = host.buffer_bytes,
        .direction = host.direction,
        .paired_appliances = list_paired_appliances(location, host.direction)};
    RETURN_IF_ERROR(directory.write_file("splitter.toml", format_splitter_config(config)));
    RETURN_IF_ERROR(directory.write_file("install.sh", fmt::format(kInstallHost, kInstallPreamble)));
    directory.add_to_report(report_);
    return {};
  }

  Status write_client_files(const CertificateRequest& request, OutputDirectory& directory) const {
    RETURN_IF_ERROR(directory.ensure_certificate(authority_directory_, request, "tls"));
    const auto list_endpoints = [this](Site location, Direction direction) -> std::vector<std::string> {
      if (direction == Direction::kReverse && !inventory_.has_both_directions()) return {};
      return inventory_.list_endpoints(location, &Appliance::address, get_api_port(direction));
    };
    const ClientConfig config{.source_endpoints = list_endpoints(Site::kSource, Direction::kForward),
                              .recovery_endpoints = list_endpoints(Site::kRecovery, Direction::kForward),
                              .tls = get_certificate_paths("tls", request.name),
                              .reverse_source_endpoints = list_endpoints(Site::kSource, Direction::kReverse),
                              .reverse_recovery_endpoints = list_endpoints(Site::kRecovery, Direction::kReverse)};
    return directory.write_file("client.toml", format_client_config(config));
  }

  Status write_attacher(const GroupClient& attacher) {
    OutputDirectory directory(get_machine_directory(attacher.name));
    RETURN_IF_ERROR(
        write_client_files({.role = "attacher", .name = attacher.name, .groups = attacher.groups}, directory));
    RETURN_IF_ERROR(directory.write_file("install.sh",
                                         fmt::format("{}systemctl enable --now tidemark-attach\n", kInstallPreamble)));
    directory.add_to_report(report_);
    return {};
  }

  Status write_person(const std::string& role, const std::string& name, const std::vector<std::string>& groups = {}) {
    OutputDirectory directory(root_ / "people" / name);
    RETURN_IF_ERROR(write_client_files({.role = role, .name = name, .groups = groups}, directory));
    directory.add_to_report(report_);
    return {};
  }

  const Inventory& inventory_;
  Path root_;
  Path authority_directory_;
  std::optional<Site> new_etcd_site_;
  std::string new_etcd_token_ = fmt::format("tidemark-{:08x}", std::random_device()());
  uint32_t initial_cluster_version_ = 0;
  std::set<std::string> joining_member_names_;
  std::map<std::string, std::string> archive_files_;
  GenerationReport report_;
};

}  // namespace

Result<GenerationReport> generate_deployment(const Inventory& inventory, const Path& output_directory,
                                             std::optional<Site> new_etcd_site) {
  return Generator(inventory, output_directory, new_etcd_site).generate_files();
}

}  // namespace tidemark::deployment
