#include "cluster/layout.h"

#include <sys/un.h>

#include <algorithm>

#include "nbd/nbd_uri.h"

namespace tidemark::cluster {
namespace {

constexpr const char* kManifestFileName = "cluster.json";
constexpr int kEtcdMemberCount = 3;

std::string format_group_name(uint32_t index) { return fmt::format("group{}", index); }

}  // namespace

std::string_view get_node_role_name(NodeRole role) {
  constexpr std::array<std::string_view, 4> kNames = {"etcd", "link", "appliance", "splitter"};
  return kNames[std::to_underlying(role)];
}

std::string format_host_name(uint32_t host_index, Direction direction) {
  return fmt::format("{}{}", direction == Direction::kForward ? "host" : "standby", host_index);
}

Layout::Layout(Path directory, Manifest manifest)
    : directory_(std::move(directory)), manifest_(std::move(manifest)), next_port_(manifest_.first_port) {
  add_hosts(Direction::kForward);
  for (const Site site : kSites) add_site(site);
  if (manifest_.has_standbys) {
    add_hosts(Direction::kReverse);
    for (const Site site : kSites) add_appliances(site, Direction::kReverse);
  }
  nodes_.push_back({.name = "link", .role = NodeRole::kLink});
}

Result<Layout> Layout::load_layout(const Path& directory) {
  const Result<Manifest> manifest = read_json_file<Manifest>(directory / kManifestFileName);
  if (has_error_code(manifest, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster; create one with `tidemark cluster up --dir {}`",
                      directory.native(), directory.native());
  }
  RETURN_IF_ERROR(manifest);
  if (manifest->group_count == 0) {
    return make_error(ErrorCode::kCorruption, "{} has no group_count", (directory / kManifestFileName).native());
  }
  return Layout(directory, *manifest);
}

Status Layout::check_directory_is_original() const {
  std::error_code ignored_error;
  if (manifest_.directory.empty() || std::filesystem::equivalent(manifest_.directory, directory_, ignored_error))
    return {};
  return make_error(ErrorCode::kFailedPrecondition, "{} was moved or copied from {}, and its nodes can run only there",
                    directory_.native(), manifest_.directory);
}

Status Layout::save_manifest() const { return write_json_file(directory_ / kManifestFileName, manifest_); }

Status Layout::record_group_creation() {
  manifest_.has_groups = true;
  return save_manifest();
}

// A standby host's volumes have the names of the volumes that they follow.
void Layout::add_hosts(Direction direction) {
  for (uint32_t host_index = 0; host_index < manifest_.host_count; ++host_index) {
    const std::string host = format_host_name(host_index, direction);
    nodes_.push_back({.name = host,
                      .role = NodeRole::kSplitter,
                      .site = get_location(direction, Site::kSource),
                      .nbd_address = allocate_nbd_address(host),
                      .direction = direction});
    for (uint32_t index = 0; index < manifest_.volumes_per_host; ++index) {
      const std::string name = fmt::format("{}-vol{}", format_host_name(host_index, Direction::kForward), index);
      volumes_.push_back({.name = name,
                          .group = format_group_name(host_index % manifest_.group_count),
                          .host = host,
                          .path = directory_ / "volumes" / fmt::format("{}-vol{}.raw", host, index),
                          .nbd_uri = format_nbd_uri(nodes_.back().nbd_address, name),
                          .direction = direction});
    }
  }
}

void Layout::add_appliances(Site location, Direction direction) {
  const bool has_journal = get_site_role(direction, location) == Site::kRecovery;
  for (uint32_t index = 0; index < manifest_.appliance_count; ++index) {
    const std::string name = fmt::format("{}{}{}", get_site_name(location), index, get_name_suffix(direction));
    nodes_.push_back({.name = name,
                      .role = NodeRole::kAppliance,
                      .site = location,
                      .peer_address = allocate_address(),
                      .api_address = allocate_address(),
                      .wan_address = allocate_address(),
                      .nbd_address = has_journal ? allocate_nbd_address(name) : "",
                      .direction = direction});
  }
}

void Layout::add_site(Site site) {
  add_appliances(site, Direction::kForward);
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    nodes_.push_back({.name = fmt::format("{}-etcd{}", get_site_name(site), index),
                      .role = NodeRole::kEtcd,
                      .site = site,
                      .peer_address = allocate_address(),
                      .api_address = allocate_address()});
  }
}

std::string Layout::allocate_address() { return fmt::format("{}:{}", manifest_.loopback_address, next_port_++); }

// A Unix socket is faster, but its path must fit in a socket address.
std::string Layout::allocate_nbd_address(const std::string& node_name) {
  const std::string path = get_run_path(node_name + ".sock");
  if (path.size() < sizeof(sockaddr_un::sun_path)) return "unix:" + path;
  if (manifest_.socket_directory_id == 0) return allocate_address();
  return fmt::format("unix:{}/{}.sock", get_socket_directory().native(), node_name);
}

std::vector<std::string> Layout::get_group_names() const {
  std::vector<std::string> names;
  while (names.size() < manifest_.group_count) names.push_back(format_group_name(names.size()));
  return names;
}

Result<Node> Layout::find_node(const std::string& name) const {
  const auto node = std::ranges::find(nodes_, name, &Node::name);
  if (node != nodes_.end()) return *node;
  return make_error(ErrorCode::kNotFound, "there is no node named \"{}\"; `tidemark cluster status` lists the nodes",
                    name);
}

std::vector<Node> Layout::select_nodes(NodeRole role, std::optional<Site> site) const {
  std::vector<Node> nodes;
  std::ranges::copy_if(nodes_, std::back_inserter(nodes),
                       [&](const Node& node) { return node.role == role && site.value_or(node.site) == node.site; });
  return nodes;
}

std::vector<std::string> Layout::select_addresses(NodeRole role, Site site, std::string Node::* address,
                                                  Direction direction) const {
  std::vector<std::string> addresses;
  for (const Node& node : select_nodes(role, site)) {
    if (node.direction == direction) addresses.push_back(node.*address);
  }
  return addresses;
}

std::vector<Path> Layout::get_subdirectories() const {
  return {directory_ / "config", directory_ / "data", directory_ / "logs", directory_ / "run", directory_ / "volumes"};
}

Path Layout::get_config_path(const Node& node) const {
  const bool is_daemon = node.role == NodeRole::kAppliance || node.role == NodeRole::kSplitter;
  return directory_ / "config" / (node.name + (is_daemon ? ".toml" : ".json"));
}

}  // namespace tidemark::cluster
