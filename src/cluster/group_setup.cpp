#include "cluster/group_setup.h"

#include <set>

#include "api/admin_client.h"
#include "cluster/node_control.h"
#include "config/config_file.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kGroupSetupRequestTimeout = 30s;
// How long `up` lets the groups of restarted nodes resume. A cut link or a long resync must not make it fail.
constexpr Duration kResumptionTimeout = 5s;
// An attempt can also time out on a loaded machine.
constexpr int kArchiveAttemptCount = 3;

Result<Json> execute_operation(AdminClient& client, const std::string& operation, const Json& arguments) {
  SystemRuntime& runtime = client.get_runtime();
  return runtime.run_until_complete(
      run_with_timeout(runtime, kGroupSetupRequestTimeout, client.execute(operation, arguments)));
}

// Placement uses only the appliances that have registered.
Status check_appliances_are_registered(AdminClient& client, const Layout& layout) {
  for (const Site site : kSites) {
    ASSIGN_OR_RETURN(const Json list, execute_operation(client, "appliance.list", {{"site", get_site_name(site)}}));
    const size_t alive_count = std::ranges::count_if(list.value("appliances", Json::array()),
                                                     [](const Json& entry) { return entry.value("alive", false); });
    if (alive_count < layout.select_nodes(NodeRole::kAppliance, site).size()) {
      return make_error(ErrorCode::kUnavailable, "only {} {} appliances have registered", alive_count,
                        get_site_name(site));
    }
  }
  return {};
}

std::set<std::string> list_group_hosts(const Layout& layout, const std::string& group) {
  std::set<std::string> hosts;
  for (const Volume& volume : layout.get_volumes()) {
    if (volume.group == group && volume.direction == Direction::kForward) hosts.insert(volume.host);
  }
  return hosts;
}

Status prepare_group(AdminClient& client, const Layout& layout, const std::string& group, Json arguments) {
  arguments.update({{"group", group}, {"volumes", list_group_hosts(layout, group)}});
  RETURN_IF_ERROR(execute_operation(client, kPreparationOperation, arguments));
  return {};
}

// The hosts of `group` have registered, so a refusal concerns the archive, which no further wait repairs.
Status prepare_archive(AdminClient& client, const Layout& layout, const std::string& group, const Json& url) {
  Status status;
  for (int attempt = 0; attempt < kArchiveAttemptCount; ++attempt) {
    status = prepare_group(client, layout, group, {{"archive", url}});
    if (!has_error_code(status, ErrorCode::kFailedPrecondition)) return status;
  }
  return make_error(ErrorCode::kInvalidArgument, "{}; the nodes keep running, so correct that and repeat the command",
                    status.error().message);
}

Status create_group(AdminClient& client, const Layout& layout, const std::string& group, Json arguments) {
  arguments.update({{"group", group}, {"volumes", list_group_hosts(layout, group)}});
  const Result<Json> result = execute_operation(client, "group.create", arguments);
  if (has_error_code(result, ErrorCode::kAlreadyExists)) return {};
  RETURN_IF_ERROR(result);
  return {};
}

Status add_standbys(AdminClient& client, const Layout& layout, size_t group_index) {
  const std::string group = layout.get_group_names().at(group_index);
  ASSIGN_OR_RETURN(const Json status, execute_operation(client, "group.status", {{"group", group}}));
  if (status.contains("standby")) return {};
  const Manifest& manifest = layout.get_manifest();
  std::vector<std::string> hosts;
  for (size_t index = group_index; index < manifest.host_count; index += manifest.group_count)
    hosts.push_back(format_host_name(index, Direction::kForward) + '=' + format_host_name(index, Direction::kReverse));
  RETURN_IF_ERROR(execute_operation(client, "standby.add", {{"group", group}, {"hosts", hosts}}));
  return {};
}

enum class Readiness : uint8_t {
  kOffersPoint,  // In any state that the operator or a fault has put the group in.
  kCurrent,      // And neither site reports lag.
  kHealthy,      // And it replicates to every copy.
  kSwitchable,   // And its standby hosts could take over.
};

bool is_group_ready(const Json& status, Readiness readiness) {
  const Json state = status.value("state", Json());
  if (status.value("latest_point", Json()).is_null()) return false;
  if (status.value("mode", Json()) == "sync_pending" && state != "failed_over") return false;
  if (readiness >= Readiness::kCurrent && status.value("lagging", Json()) != false) return false;
  if (readiness == Readiness::kSwitchable && status.value("switchover_ready", Json()) != true) return false;
  return readiness < Readiness::kHealthy || (state == "replicating" && status.value("degraded", Json()) == false);
}

Status check_groups_are_ready(AdminClient& client, const Layout& layout, size_t new_group_count, Readiness readiness) {
  for (const Site site : kSites) {
    // After a failover, the production site may know nothing of a group.
    if (site == Site::kSource && readiness == Readiness::kOffersPoint && !layout.get_manifest().has_standbys) continue;
    ASSIGN_OR_RETURN(const Json list, execute_operation(client, "group.list", {{"site", get_site_name(site)}}));
    const Json groups = list.value("groups", Json::array());
    if (groups.size() < new_group_count) {
      return make_error(ErrorCode::kUnavailable, "the {} site knows only {} groups", get_site_name(site),
                        groups.size());
    }
    for (const Json& status : groups) {
      if (readiness == Readiness::kOffersPoint && status.value("production_site", "") == get_site_name(site)) continue;
      if (is_group_ready(status, readiness)) continue;
      return make_error(ErrorCode::kUnavailable, "a group is not ready at the {} site: {}", get_site_name(site),
                        serialize_json(status));
    }
  }
  return {};
}

}  // namespace

Result<std::string> set_up_groups(Layout& layout, const Json& settings,
                                  std::chrono::steady_clock::time_point deadline) {
  ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(layout.get_client_config_path()));
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  const auto wait_for = [&](const std::function<Status()>& check) {
    return wait_for_check(layout, layout.get_nodes(), deadline, check);
  };
  const std::vector<std::string> new_groups =
      layout.get_manifest().has_groups ? std::vector<std::string>() : layout.get_group_names();
  if (!new_groups.empty()) {
    RETURN_IF_ERROR(wait_for([&] { return check_appliances_are_registered(*client, layout); }));
    if (settings.contains("archive")) {
      RETURN_IF_ERROR(wait_for([&] { return prepare_group(*client, layout, new_groups.front(), Json::object()); }));
      RETURN_IF_ERROR(
          wait_for([&] { return prepare_archive(*client, layout, new_groups.front(), settings.at("archive")); }));
    }
    for (const std::string& group : new_groups) {
      RETURN_IF_ERROR(wait_for([&] { return create_group(*client, layout, group, settings); }));
    }
    if (layout.get_manifest().has_standbys) {
      RETURN_IF_ERROR(
          wait_for([&] { return check_groups_are_ready(*client, layout, new_groups.size(), Readiness::kHealthy); }));
      for (size_t index = 0; index < new_groups.size(); ++index)
        RETURN_IF_ERROR(wait_for([&] { return add_standbys(*client, layout, index); }));
    }
    RETURN_IF_ERROR(layout.record_group_creation());
  }
  const Readiness initial_readiness = layout.get_manifest().has_standbys ? Readiness::kSwitchable : Readiness::kHealthy;
  const Readiness readiness = new_groups.empty() ? Readiness::kOffersPoint : initial_readiness;
  RETURN_IF_ERROR(wait_for([&] { return check_groups_are_ready(*client, layout, new_groups.size(), readiness); }));
  if (new_groups.empty()) {
    const auto resumption_deadline = std::min(deadline, std::chrono::steady_clock::now() + kResumptionTimeout);
    std::ignore = wait_for_check(layout, {}, resumption_deadline,
                                 [&] { return check_groups_are_ready(*client, layout, 0, Readiness::kCurrent); });
  }
  ASSIGN_OR_RETURN(const Json link, client->get_runtime().run_until_complete(
                                        client->create_dashboard_link(Site::kRecovery, /*is_read_only=*/false)));
  return link.value("url", "");
}

}  // namespace tidemark::cluster
