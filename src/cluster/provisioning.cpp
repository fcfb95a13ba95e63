#include "cluster/provisioning.h"

#include <random>

#include "archive/key_file.h"
#include "base/release.h"
#include "certificates/authority.h"
#include "cluster/etcd_member.h"
#include "cluster/link_node.h"
#include "config/config_file.h"
#include "io/network/socket.h"

namespace tidemark::cluster {
namespace {

constexpr uint32_t kMaximumHostCount = 1000;
constexpr uint32_t kMaximumVolumesPerHost = 1000;
constexpr uint32_t kMaximumApplianceCount = 64;
constexpr uint64_t kSectorBytes = 512;
constexpr int kAddressAttemptCount = 20;
constexpr const char* kAdministratorName = "admin";

// Below the ephemeral range, and above the highest port on which browsers refuse to open a dashboard.
constexpr uint32_t kHighestBrowserBlockedPort = 10'080;
constexpr uint32_t kLowestFirstPort = kHighestBrowserBlockedPort + 1;
constexpr uint32_t kHighestFirstPort = 30'000;

Status validate_count(std::string_view option, uint64_t count, uint64_t maximum) {
  if (count >= 1 && count <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} {} is not between 1 and {}", option, count, maximum);
}

Status check_ports_are_free(const Layout& layout) {
  const Manifest& manifest = layout.get_manifest();
  for (uint32_t port = manifest.first_port; port < layout.get_end_port(); ++port) {
    RETURN_IF_ERROR(open_listener(fmt::format("{}:{}", manifest.loopback_address, port)));
  }
  return {};
}

Result<Layout> choose_addresses(const Path& directory, Manifest manifest) {
  manifest.directory = directory;
  std::random_device entropy;
  manifest.socket_directory_id = std::uniform_int_distribution<uint64_t>(1)(entropy);
  std::uniform_int_distribution<int> octet(1, 254);
  for (int attempt = 1;; ++attempt) {
    manifest.loopback_address = fmt::format("127.{}.{}.{}", octet(entropy), octet(entropy), octet(entropy));
    manifest.first_port = std::uniform_int_distribution(kLowestFirstPort, kHighestFirstPort)(entropy);
    Layout layout(directory, manifest);
    const Status status = check_ports_are_free(layout);
    if (status) return layout;
    if (attempt == kAddressAttemptCount) return std::unexpected(status.error());
  }
}

Path get_archive_key_path(const Layout& layout) { return layout.get_credentials_directory() / "archive.key"; }

Status create_credentials(const Layout& layout) {
  const Path directory = layout.get_credentials_directory();
  const auto authority = create_authority(directory);
  if (!has_error_code(authority, ErrorCode::kAlreadyExists)) RETURN_IF_ERROR(authority);
  const Status archive_key = archive::create_key_file(get_archive_key_path(layout));
  if (!has_error_code(archive_key, ErrorCode::kAlreadyExists)) RETURN_IF_ERROR(archive_key);
  // etcd checks a peer's certificate against the source address of its connection, which is 127.0.0.1.
  const std::vector<std::string> hosts = {layout.get_manifest().loopback_address, "127.0.0.1", "localhost"};
  for (const Node& node : layout.get_nodes()) {
    if (node.role == NodeRole::kLink) continue;
    const CertificateRequest request{.role = std::string(get_node_role_name(node.role)),
                                     .name = node.name,
                                     .hosts = hosts,
                                     .direction = node.direction};
    RETURN_IF_ERROR(issue_certificate(directory, request, directory));
  }
  RETURN_IF_ERROR(issue_certificate(directory, {.role = "admin", .name = kAdministratorName}, directory));
  return {};
}

Status create_volume_file(const Path& path, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const auto file, PosixFileSystem().open_file(path, OpenMode::kCreateIfMissing));
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  if (attributes.size_bytes > size_bytes) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists with size={}, which exceeds --volume-size {}",
                      path.native(), attributes.size_bytes, size_bytes);
  }
  return file->resize(size_bytes);
}

std::vector<std::string> list_local_appliances(const Layout& layout, const Node& node, Direction direction) {
  return layout.select_addresses(NodeRole::kAppliance, node.site, &Node::peer_address, direction);
}

SplitterConfig create_splitter_config(const Layout& layout, const Node& node, const ProvisioningOptions& options) {
  SplitterConfig config{.name = node.name,
                        .data_directory = layout.get_data_directory(node),
                        .nbd_address = node.nbd_address,
                        .appliances = list_local_appliances(layout, node, node.direction),
                        .tls = get_certificate_paths(layout.get_credentials_directory(), node.name),
                        .buffer_bytes = options.splitter_buffer_bytes,
                        .spill_bytes = options.splitter_spill_bytes,
                        .runtime_directory = layout.get_run_path(node.name),
                        .direction = node.direction,
                        .paired_appliances = list_local_appliances(layout, node, get_opposite(node.direction))};
  config.grant_timeout = options.grant_timeout;
  for (const Volume& volume : layout.get_volumes()) {
    if (volume.host == node.name) config.volumes.push_back({.name = volume.name, .path = volume.path});
  }
  return config;
}

ApplianceConfig create_appliance_config(const Layout& layout, const Node& node) {
  const Site role = get_site_role(node.direction, node.site);
  return {.name = node.name,
          .site = role,
          .data_directory = layout.get_data_directory(node),
          .runtime_directory = layout.get_run_path(node.name),
          .listen_address = node.peer_address,
          .address = node.peer_address,
          .wan_address = node.wan_address,
          .api_address = node.api_address,
          .nbd_address = node.nbd_address,
          .etcd_endpoints = layout.select_addresses(NodeRole::kEtcd, node.site, &Node::api_address),
          .remote_appliances = layout.select_addresses(NodeRole::kAppliance, get_opposite(node.site),
                                                       &Node::wan_address, node.direction),
          .tls = get_certificate_paths(layout.get_credentials_directory(), node.name),
          .archive_key_path = role == Site::kRecovery ? get_archive_key_path(layout) : "",
          .direction = node.direction,
          .paired_appliances = list_local_appliances(layout, node, get_opposite(node.direction)),
          .initial_cluster_version = get_release().maximum_cluster_version};
}

ClientConfig create_client_config(const Layout& layout) {
  const auto list_endpoints = [&layout](Site location, Direction direction) {
    return layout.select_addresses(NodeRole::kAppliance, location, &Node::api_address, direction);
  };
  return {.source_endpoints = list_endpoints(Site::kSource, Direction::kForward),
          .recovery_endpoints = list_endpoints(Site::kRecovery, Direction::kForward),
          .tls = get_certificate_paths(layout.get_credentials_directory(), kAdministratorName),
          .reverse_source_endpoints = list_endpoints(Site::kSource, Direction::kReverse),
          .reverse_recovery_endpoints = list_endpoints(Site::kRecovery, Direction::kReverse)};
}

LinkConfig create_link_config(const ProvisioningOptions& options, const std::vector<Node>& appliances) {
  LinkConfig config{.round_trip_us = options.round_trip.count(), .bytes_per_second = options.link_bytes_per_second};
  for (const Node& node : appliances) {
    config.routes.push_back({node.wan_address, node.peer_address, node.site == Site::kRecovery});
  }
  return config;
}

Status write_configuration(const Layout& layout, const ProvisioningOptions& options) {
  for (const Node& node : layout.select_nodes(NodeRole::kSplitter)) {
    const SplitterConfig config = create_splitter_config(layout, node, options);
    RETURN_IF_ERROR(write_text_file(layout.get_config_path(node), format_splitter_config(config)));
  }
  const std::vector<Node> appliances = layout.select_nodes(NodeRole::kAppliance);
  for (const Node& node : appliances) {
    const ApplianceConfig config = create_appliance_config(layout, node);
    RETURN_IF_ERROR(write_text_file(layout.get_config_path(node), format_appliance_config(config)));
  }
  for (const Site site : kSites) RETURN_IF_ERROR(initialize_etcd_site(layout, site));
  RETURN_IF_ERROR(
      write_json_file(layout.get_config_path(layout.get_link_node()), create_link_config(options, appliances)));
  return write_text_file(layout.get_client_config_path(), format_client_config(create_client_config(layout)));
}

}  // namespace

Status validate_provisioning_options(const ProvisioningOptions& options) {
  const Manifest& manifest = options.manifest;
  RETURN_IF_ERROR(validate_count("--hosts", manifest.host_count, kMaximumHostCount));
  RETURN_IF_ERROR(validate_count("--volumes-per-host", manifest.volumes_per_host, kMaximumVolumesPerHost));
  RETURN_IF_ERROR(validate_count("--appliances", manifest.appliance_count, kMaximumApplianceCount));
  RETURN_IF_ERROR(validate_count("--groups (each needs a host)", manifest.group_count, manifest.host_count));
  if (manifest.volume_size_bytes == 0 || manifest.volume_size_bytes % kSectorBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument, "--volume-size {} is not a positive multiple of {} bytes",
                      manifest.volume_size_bytes, kSectorBytes);
  }
  if (options.splitter_spill_bytes > kMaximumSpillBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--splitter-spill {} exceeds {}", *options.splitter_spill_bytes,
                      format_size(kMaximumSpillBytes));
  }
  if (options.splitter_buffer_bytes < kMinimumMemoryBytes || options.splitter_buffer_bytes > kMaximumMemoryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--splitter-buffer {} is not between {} and {}",
                      options.splitter_buffer_bytes, format_size(kMinimumMemoryBytes),
                      format_size(kMaximumMemoryBytes));
  }
  if (options.grant_timeout < kMinimumGrantTimeout || options.grant_timeout > kMaximumGrantTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "--grant-timeout {} is not between {} and {}",
                      format_duration(options.grant_timeout), format_duration(kMinimumGrantTimeout),
                      format_duration(kMaximumGrantTimeout));
  }
  return validate_link_config(create_link_config(options, {}));
}

Result<Layout> provision_cluster(const Path& directory, const ProvisioningOptions& options) {
  ASSIGN_OR_RETURN(Layout layout, choose_addresses(directory, options.manifest));
  for (const Path& subdirectory : layout.get_subdirectories()) RETURN_IF_ERROR(create_private_directory(subdirectory));
  for (const Volume& volume : layout.get_volumes()) {
    RETURN_IF_ERROR(create_volume_file(volume.path, options.manifest.volume_size_bytes));
  }
  RETURN_IF_ERROR(create_credentials(layout));
  RETURN_IF_ERROR(write_configuration(layout, options));
  RETURN_IF_ERROR(layout.save_manifest());
  return layout;
}

}  // namespace tidemark::cluster
