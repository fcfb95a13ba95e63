#include "control/upgrade/version_list.h"

#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

Json describe_node_version(const ApplianceConfig& config, const std::string& name, const char* role,
                           const pb::NodeVersion& version) {
  Json node = describe_version(version);
  node["name"] = name;
  node["role"] = role;
  node["site"] = get_site_name(config.site);
  node["direction"] = get_direction_name(config.direction);
  node["maximum_cluster_version"] = version.release().empty() ? Json() : Json(version.maximum_cluster_version());
  return node;
}

}  // namespace

Json describe_version(const pb::NodeVersion& version) {
  if (version.release().empty()) return {{"version", nullptr}, {"cluster_version", nullptr}};
  return {{"version", version.release()}, {"cluster_version", version.cluster_version()}};
}

Task<Result<Json>> list_node_versions(ApplianceContext& context, AdminRequest /*request*/) {
  Json nodes = Json::array();
  for (const pb::ApplianceRecord& record : context.membership.list_appliances()) {
    nodes.push_back(describe_node_version(context.config, record.name(), "appliance", record.version()));
    nodes.back()["alive"] = context.membership.is_alive(record.name());
  }
  // After a loss of etcd, a host that is down has groups and no inventory.
  std::map<std::string, std::vector<std::string>> host_groups;
  if (context.config.site == Site::kSource) {
    for (const auto& inventory : context.mirror.list_values<pb::HostInventory>(kInventoryPrefix))
      host_groups.try_emplace(inventory->host());
    for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
      for (const std::string& host : list_active_hosts(*spec)) host_groups[host].push_back(spec->name());
    }
  }
  for (const auto& [host, groups] : host_groups) {
    const auto inventory = context.mirror.get_value<pb::HostInventory>(kInventoryPrefix + host);
    nodes.push_back(describe_node_version(context.config, host, "splitter", inventory->version()));
    nodes.back()["groups"] = groups;
  }
  co_return Json{{"cluster_version", context.runtime.get_cluster_version().get_message_version()}, {"nodes", nodes}};
}

}  // namespace tidemark
