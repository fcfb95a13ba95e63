// The names, addresses and paths of a deployment on one machine. They are a pure function of its manifest.
//
//   cluster.json   the manifest             client.toml    the admin client's configuration
//   config/        one file per node        credentials/   the authority and all certificates
//   data/NODE/     data directories         volumes/       the hosts' volume files
//   logs/          one file per node        run/           pid files, sockets and locks
#pragma once

#include <string>
#include <vector>

#include "config/node_config.h"
#include "io/files/json_file.h"

namespace tidemark::cluster {

// The options of `cluster up` that fix the layout, and the addresses that were chosen for it.
struct Manifest {
  uint64_t host_count = 0;
  uint64_t volumes_per_host = 0;
  uint64_t volume_size_bytes = 0;
  uint64_t group_count = 0;
  uint64_t appliance_count = 0;  // Per site.
  std::string loopback_address;
  uint32_t first_port = 0;
  bool has_groups = false;  // Set once `cluster up` has created all groups.
  std::string directory;    // Where it was created. Empty in a manifest of version 0.1.0.
  // For NBD sockets whose path in `directory` would be too long. 0 before version 0.4.0, which used TCP instead.
  uint64_t socket_directory_id = 0;
  bool has_standbys = false;  // Each host has a standby host, and each appliance a process of the reverse direction.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Manifest, host_count, volumes_per_host, volume_size_bytes, group_count,
                                                appliance_count, loopback_address, first_port, has_groups, directory,
                                                socket_directory_id, has_standbys)

enum class NodeRole : uint8_t { kEtcd, kLink, kAppliance, kSplitter };

std::string_view get_node_role_name(NodeRole role);
std::string format_host_name(uint32_t host_index, Direction direction);

// Addresses that a role does not have are empty.
struct Node {
  std::string name;
  NodeRole role = NodeRole::kLink;
  Site site = Site::kSource;  // Its location. Meaningless for the link.
  std::string peer_address;   // Where nodes of its site reach it.
  std::string api_address;    // The admin API, or etcd's client API.
  std::string wan_address;    // The link shaper's route to `peer_address`.
  std::string nbd_address;
  Direction direction = Direction::kForward;  // etcd and the link serve both.
};

struct Volume {
  std::string name;
  std::string group;
  std::string host;
  Path path;
  std::string nbd_uri;
  Direction direction = Direction::kForward;
};

class Layout {
 public:
  // `directory` must be absolute.
  Layout(Path directory, Manifest manifest);

  // kNotFound if `directory` holds no cluster.
  static Result<Layout> load_layout(const Path& directory);
  // The configuration files hold absolute paths, so the nodes of a copied directory would use the original's volumes.
  Status check_directory_is_original() const;
  Status save_manifest() const;
  Status record_group_creation();

  const Manifest& get_manifest() const { return manifest_; }
  const std::vector<Node>& get_nodes() const { return nodes_; }
  const std::vector<Volume>& get_volumes() const { return volumes_; }
  std::vector<std::string> get_group_names() const;
  // One more than the highest port in use.
  uint32_t get_end_port() const { return next_port_; }

  const Node& get_link_node() const { return nodes_.back(); }
  Result<Node> find_node(const std::string& name) const;
  std::vector<Node> select_nodes(NodeRole role, std::optional<Site> site = std::nullopt) const;
  // The `address` member of the selected nodes.
  std::vector<std::string> select_addresses(NodeRole role, Site site, std::string Node::* address,
                                            Direction direction = Direction::kForward) const;

  const Path& get_directory() const { return directory_; }
  std::vector<Path> get_subdirectories() const;
  Path get_client_config_path() const { return directory_ / "client.toml"; }
  Path get_credentials_directory() const { return directory_ / "credentials"; }
  Path get_data_directory(const Node& node) const { return directory_ / "data" / node.name; }
  Path get_log_path(const Node& node) const { return directory_ / "logs" / (node.name + ".log"); }
  Path get_socket_directory() const { return fmt::format("/tmp/tidemark-sockets-{:x}", manifest_.socket_directory_id); }
  Path get_run_path(const std::string& file_name) const { return directory_ / "run" / file_name; }
  Path get_config_path(const Node& node) const;

 private:
  void add_site(Site site);
  void add_appliances(Site location, Direction direction);
  void add_hosts(Direction direction);
  std::string allocate_address();
  std::string allocate_nbd_address(const std::string& node_name);

  Path directory_;
  Manifest manifest_;
  uint32_t next_port_;
  std::vector<Node> nodes_;
  std::vector<Volume> volumes_;
};

inline constexpr std::array<Site, 2> kSites = {Site::kSource, Site::kRecovery};

}  // namespace tidemark::cluster
