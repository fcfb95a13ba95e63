#include "cluster/launcher.h"

#include "cluster/group_setup.h"
#include "cluster/node_control.h"

namespace tidemark::cluster {
namespace {

using Clock = std::chrono::steady_clock;

Result<FileDescriptor> lock_cluster(const Path& directory) { return lock_file(directory / "cluster.lock"); }

Json describe_node(const Layout& layout, const Node& node) {
  const Process process = find_node_process(layout, node);
  Json description = {{"name", node.name},
                      {"role", get_node_role_name(node.role)},
                      {"site", node.role == NodeRole::kLink ? "wan" : get_site_name(node.site)},
                      {"pid", process.get_pid() != 0 ? Json(process.get_pid()) : Json()},
                      {"running", process.is_running()},
                      {"data_directory", layout.get_data_directory(node)},
                      {"config", layout.get_config_path(node)},
                      {"log", layout.get_log_path(node)}};
  if (!node.peer_address.empty())
    description.update({{"address", node.peer_address}, {"api_address", node.api_address}});
  if (node.role == NodeRole::kAppliance || node.role == NodeRole::kSplitter)
    description["direction"] = get_direction_name(node.direction);
  return description;
}

Json describe_volume(const Volume& volume) {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(volume.path, error);  // The volume may have grown.
  return {{"name", volume.name}, {"group", volume.group},
          {"host", volume.host}, {"size_bytes", error ? 0 : size_bytes},
          {"path", volume.path}, {"nbd_uri", volume.nbd_uri}};
}

Json describe_cluster(const Layout& layout) {
  Json status = {{"config", layout.get_client_config_path()}};
  for (const Node& node : layout.get_nodes()) status["nodes"].push_back(describe_node(layout, node));
  for (const Volume& volume : layout.get_volumes())
    status[volume.direction == Direction::kForward ? "volumes" : "standby_volumes"].push_back(describe_volume(volume));
  return status;
}

Result<Layout> load_or_provision(const Path& directory, const ProvisioningOptions& options) {
  Result<Layout> layout = Layout::load_layout(directory);
  return has_error_code(layout, ErrorCode::kNotFound) ? provision_cluster(directory, options) : layout;
}

// The configuration files hold absolute paths, and TOML is UTF-8.
Status validate_directory(const Path& directory) {
  if (Json::parse(serialize_json(directory)) == directory.native()) return {};
  return make_error(ErrorCode::kInvalidArgument, "--dir {:?} is not valid UTF-8", directory.native());
}

// Starts the stopped nodes of `roles` together, and waits until they serve.
Status start_stage(const Layout& layout, std::initializer_list<NodeRole> roles, Clock::time_point deadline) {
  std::vector<Node> nodes;
  for (const NodeRole role : roles) std::ranges::copy(layout.select_nodes(role), std::back_inserter(nodes));
  ASSIGN_OR_RETURN(const std::vector<Node> started_nodes, start_stopped_nodes(layout, nodes));
  return wait_until_serving(layout, started_nodes, deadline);
}

}  // namespace

Result<Json> start_cluster(const Path& directory, const StartOptions& options) {
  const auto deadline = Clock::now() + options.timeout;
  RETURN_IF_ERROR(validate_directory(directory));
  RETURN_IF_ERROR(create_private_directory(directory));
  ASSIGN_OR_RETURN(FileDescriptor lock, lock_cluster(directory));
  ASSIGN_OR_RETURN(Layout layout, load_or_provision(directory, options.provisioning));
  RETURN_IF_ERROR(layout.check_directory_is_original());
  // Any order works, but this one spares the nodes their reconnection delays.
  RETURN_IF_ERROR(start_stage(layout, {NodeRole::kEtcd, NodeRole::kLink}, deadline));
  RETURN_IF_ERROR(start_stage(layout, {NodeRole::kAppliance}, deadline));
  RETURN_IF_ERROR(start_stage(layout, {NodeRole::kSplitter}, deadline));
  lock = FileDescriptor();  // The groups can take long, and `down` must be able to end the wait.
  ASSIGN_OR_RETURN(const std::string dashboard_url, set_up_groups(layout, options.group_settings, deadline));
  Json status = describe_cluster(layout);
  status["dashboard"] = dashboard_url;
  return status;
}

Result<Json> start_node(const Path& directory, const std::string& name, Duration timeout) {
  ASSIGN_OR_RETURN(const Layout layout, Layout::load_layout(directory));
  RETURN_IF_ERROR(layout.check_directory_is_original());
  ASSIGN_OR_RETURN(const Node node, layout.find_node(name));
  ASSIGN_OR_RETURN(FileDescriptor lock, lock_cluster(directory));
  ASSIGN_OR_RETURN(const std::vector<Node> started_nodes, start_stopped_nodes(layout, {node}));
  // change_link must not signal a shaper that is still starting. Other nodes may wait for later commands.
  if (node.role != NodeRole::kLink) lock = FileDescriptor();
  RETURN_IF_ERROR(wait_until_serving(layout, started_nodes, Clock::now() + timeout));
  return describe_node(layout, node);
}

Result<Json> get_cluster_status(const Path& directory) {
  ASSIGN_OR_RETURN(const Layout layout, Layout::load_layout(directory));
  return describe_cluster(layout);
}

Result<Json> change_link(const Path& directory, const LinkChange& change) {
  ASSIGN_OR_RETURN(const Layout layout, Layout::load_layout(directory));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster(directory));
  const Path config_path = layout.get_config_path(layout.get_link_node());
  ASSIGN_OR_RETURN(auto config, read_json_file<LinkConfig>(config_path));
  config.is_up = change.is_up.value_or(config.is_up);
  config.round_trip_us = change.round_trip.value_or(Duration(config.round_trip_us)).count();
  config.bytes_per_second = change.bytes_per_second.value_or(config.bytes_per_second);
  RETURN_IF_ERROR(validate_link_config(config));
  RETURN_IF_ERROR(write_json_file(config_path, config));
  const Process process = find_node_process(layout, layout.get_link_node());
  Json result = {{"up", config.is_up},
                 {"running", process.is_running()},
                 {"rtt_seconds", to_seconds(Duration(config.round_trip_us))},
                 {"bandwidth_bytes_per_second", config.bytes_per_second}};
  if (process.is_running()) {
    ASSIGN_OR_RETURN(const LinkTraffic traffic, reload_link_node(process, config_path));
    result.update(Json(traffic));
  }
  return result;
}

Result<Json> stop_cluster(const Path& directory) {
  ASSIGN_OR_RETURN(const Layout layout, Layout::load_layout(directory));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster(directory));
  RETURN_IF_ERROR(stop_all_nodes(layout));
  return describe_cluster(layout);
}

}  // namespace tidemark::cluster
